package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/agent/proposer"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

func newProposeCommand() *cli.Command {
	var parent protocol.Hash
	return &cli.Command{
		Name:        "propose",
		Usage:       "back a claim with an account's bond",
		Description: "A claim with any wrong checkpoint forfeits the account's whole balance.",
		Flags: cliutil.NewClientFlags(cliutil.NewKeyFlags(
			cliutil.NewTextFlag("parent", "`CLAIM_ID` to extend (default: the last resolved claim)", &parent),
			&cli.StringFlag{
				Name: "checkpoints", Usage: "`FILE` with the root after each segment, one per line or as a JSON array",
				DefaultText: "read from the rollup node", TakesFile: true,
			},
			&cli.StringFlag{Name: "rollup-url", Usage: "`URL` of a rollup node that you trust; overrides --network"},
		)...),
		Action: cliutil.WithSigner(func(
			ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
		) error {
			summary, err := arbiter.GetSummary(ctx)
			if err != nil {
				return err
			}
			propose := protocol.Propose{Parent: summary.ResolvedClaimID}
			if command.IsSet("parent") {
				propose.Parent = parent
			}
			propose.Checkpoints, err = loadCheckpoints(ctx, command, arbiter, propose.Parent)
			if err != nil {
				return err
			}
			result, err := arbiter.Propose(ctx, signer, propose.Parent, propose.Checkpoints)
			if err != nil {
				return addRetryAdvice(err, "to retry for the same epoch, add --parent %s", propose.Parent)
			}
			windowLeft := getTimeLeft(result.DeadlineMs, result.TimeMs).String()
			// The proposal is saved, so a failure to read its endorsement must not fail the command.
			claim, err := arbiter.GetClaim(ctx, result.ClaimID)
			if err == nil && claim != nil && claim.Status == protocol.StatusPending {
				windowLeft = describeWindow(claim, result.TimeMs)
			}
			return cliutil.Print(command, result, func(table *cliutil.Table) {
				table.AddRow("epoch", result.Epoch)
				table.AddRow("claim", result.ClaimID)
				table.AddRow("root", propose.Checkpoints[len(propose.Checkpoints)-1])
				table.AddRow("window left", windowLeft)
			})
		}),
	}
}

func loadCheckpoints(
	ctx context.Context, command *cli.Command, arbiter *client.Client, parentID protocol.Hash,
) ([]protocol.Hash, error) {
	if command.IsSet("checkpoints") {
		checkpoints, err := config.ReadHashes(command.String("checkpoints"))
		if err != nil || len(checkpoints) == 0 || command.IsSet("parent") {
			return checkpoints, err
		}
		return checkpoints, proposer.CheckRootUnresolved(ctx, arbiter, checkpoints[len(checkpoints)-1])
	}
	network, networkError := cliutil.LoadNetwork(command)
	domain, domainError := arbiter.GetDomain(ctx)
	parent, parentError := arbiter.GetClaim(ctx, parentID)
	urls := network.GetRollupURLs()
	if url := command.String("rollup-url"); url != "" {
		urls = []string{url}
	}
	switch err := cmp.Or(networkError, domainError, parentError); {
	case err != nil:
		return nil, err
	case len(urls) == 0:
		return nil, errors.New("--checkpoints, --rollup-url or --network is required")
	case parent == nil:
		return nil, fmt.Errorf("parent claim %s is unknown", parentID)
	}
	rollup, err := connect.NewRollupClient(urls, network.ArbiterCA, &domain.Genesis)
	if err != nil {
		return nil, err
	}
	defer rollup.Close()
	return proposer.ReadCheckpoints(ctx, arbiter, rollup, parent)
}
