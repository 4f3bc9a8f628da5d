package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func newClaimsCommand() *cli.Command {
	var parent protocol.Hash
	return &cli.Command{
		Name:      "claims",
		Usage:     "list the pending claims, or show one claim",
		ArgsUsage: "[CLAIM_ID]",
		Flags: cliutil.NewClientFlags(
			cliutil.NewTextFlag(
				"parent",
				"list only the children of this `CLAIM_ID`",
				&parent,
			),
			newLimitFlag(),
			newCursorFlag(),
		),
		Action: cliutil.WithClient(func(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
			summary, err := arbiter.GetSummary(ctx)
			if err != nil {
				return err
			}
			if command.Args().Present() {
				return showClaim(ctx, command, arbiter, summary.NowMs)
			}
			getPage := arbiter.GetClaims
			if command.IsSet("parent") {
				getPage = func(
					ctx context.Context, cursor protocol.Uint64, limit int,
				) (protocol.Page[protocol.Claim], error) {
					return arbiter.GetChildClaims(ctx, parent, cursor, limit)
				}
			}
			header := []any{"EPOCH", "CLAIM", "ROOT", "BACKERS", "WINDOW LEFT"}
			return listPage(ctx, command, getPage, header, func(claim protocol.Claim) []any {
				root := "0x" + claim.Root.TerminalString()
				return []any{claim.Epoch, claim.ID, root, claim.BackerCount, describeWindow(&claim, summary.NowMs)}
			})
		}),
	}
}

func showClaim(ctx context.Context, command *cli.Command, arbiter *client.Client, nowMs protocol.Uint64) error {
	var id protocol.Hash
	parseErr := cliutil.ParseArgument(command, &id)
	if err := cmp.Or(parseErr, cliutil.RejectFlags(command, "CLAIM_ID", "parent", "cursor")); err != nil {
		return err
	}
	claim, err := arbiter.GetClaim(ctx, id)
	if err != nil {
		return err
	}
	if claim == nil {
		return fmt.Errorf("claim %s is unknown", id)
	}
	return cliutil.Print(command, claim, func(table *cliutil.Table) {
		table.AddRow("epoch", claim.Epoch)
		table.AddRow("status", claim.Status)
		table.AddRow("proven", claim.Proven)
		table.AddRow("endorsed", claim.Endorsed)
		table.AddRow("root", claim.Root)
		table.AddRow("parent", claim.Parent)
		if claim.Status == protocol.StatusPending {
			table.AddRow("window left", describeWindow(claim, nowMs))
			table.AddRow("backers", claim.BackerCount)
		}
		for _, backer := range claim.Backers {
			table.AddRow("", backer)
		}
	})
}

func describeWindow(claim *protocol.Claim, nowMs protocol.Uint64) string {
	if claim.NeedsEndorsement() {
		return fmt.Sprintf("%s, waits for an endorsement", getTimeLeft(claim.FallbackDeadlineMs, nowMs))
	}
	return getTimeLeft(claim.DeadlineMs, nowMs).String()
}

func getTimeLeft(deadlineMs, nowMs protocol.Uint64) time.Duration {
	return time.Duration(max(deadlineMs, nowMs)-nowMs) * time.Millisecond
}
