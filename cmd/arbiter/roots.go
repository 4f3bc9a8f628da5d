package main

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/audit"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func newRootsCommand() *cli.Command {
	return &cli.Command{
		Name:      "roots",
		Usage:     "show resolved roots, after verifying their certificates",
		ArgsUsage: "[EPOCH | latest]",
		Flags: cliutil.NewClientFlags(
			&cli.Uint64Flag{
				Name:        "from",
				Usage:       "first `EPOCH`",
				DefaultText: "so that the list ends with the latest root",
			},
			newLimitFlag(),
			&cli.BoolFlag{
				Name:    "follow",
				Aliases: []string{"f"},
				Usage:   "print each root as it resolves, until interrupted",
			},
			&cli.Uint64Flag{
				Name:        "block",
				Usage:       "show when the L2 block with this `NUMBER` is final",
				HideDefault: true,
			},
			cliutil.NewTrustFlag(),
		),
		Before: cliutil.RequireSigners,
		Action: func(ctx context.Context, command *cli.Command) error {
			action := listRoots
			switch {
			case command.Args().Present():
				action = showRoot
			case command.IsSet("block"):
				action = showEpochOfBlock
			case command.Bool("follow"):
				return followRoots(ctx, command)
			}
			return cliutil.WithClient(action)(ctx, command)
		},
	}
}

func listRoots(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	from, err := getFirstEpoch(ctx, command, arbiter, protocol.Uint64(command.Int("limit")))
	if err != nil {
		return err
	}
	if !command.IsSet("from") {
		status, _ := arbiter.GetStatus(ctx) // The zero value leaves from unchanged.
		from = audit.SelectCertifiedStart(ctx, arbiter.GetRoots, status.RootCheck, from, command.Int("limit"))
	}
	page, err := audit.CollectRoots(ctx, arbiter.GetRoots, from, command.Int("limit"))
	if err != nil {
		return err
	}
	return printPage(command, page, "from", []any{"EPOCH", "L2 BLOCK", "ROOT"}, func(root protocol.Root) []any {
		return []any{root.Epoch, root.L2BlockNumber, root.Root}
	})
}

// getFirstEpoch returns --from, or else the first of the latest rootCount epochs.
func getFirstEpoch(
	ctx context.Context, command *cli.Command, arbiter *client.Client, rootCount protocol.Uint64,
) (protocol.Uint64, error) {
	if command.IsSet("from") {
		return protocol.Uint64(command.Uint64("from")), nil
	}
	summary, err := arbiter.GetSummary(ctx)
	return max(summary.ResolvedEpoch+1, rootCount) - rootCount, err
}

func showRoot(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	if err := cliutil.RejectFlags(command, "EPOCH", "block", "follow", "from"); err != nil {
		return err
	}
	root, err := getRoot(ctx, command, arbiter)
	if err != nil {
		return err
	}
	return cliutil.Print(command, root, func(table *cliutil.Table) {
		table.AddRow("epoch", root.Epoch)
		table.AddRow("L2 block", root.L2BlockNumber)
		table.AddRow("root", root.Root)
		table.AddRow("claim", root.ClaimID)
		table.AddRow("signatures", len(root.Signatures))
	})
}

func getRoot(ctx context.Context, command *cli.Command, arbiter *client.Client) (*protocol.Root, error) {
	if command.NArg() == 1 && command.Args().First() == "latest" {
		root, err := arbiter.GetLatestRoot(ctx)
		return &root, err
	}
	var epoch math.HexOrDecimal64
	if err := cliutil.ParseArgument(command, &epoch); err != nil {
		return nil, err
	}
	root, err := arbiter.GetRoot(ctx, protocol.Uint64(epoch))
	if err == nil && root == nil {
		return nil, fmt.Errorf("epoch %d has not resolved", epoch)
	}
	return root, err
}

func showEpochOfBlock(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	if err := cliutil.RejectFlags(command, "--block", "follow", "from"); err != nil {
		return err
	}
	epoch, err := arbiter.GetRootForBlock(ctx, protocol.Uint64(command.Uint64("block")))
	if err == nil && epoch.State == protocol.EpochResolved {
		err = audit.CheckCertified(ctx, arbiter, epoch)
	}
	if err != nil {
		return err
	}
	return cliutil.Print(command, epoch, func(table *cliutil.Table) {
		table.AddRow("epoch", epoch.Epoch)
		table.AddRow("state", epoch.State)
		if epoch.Root != nil {
			table.AddRow("root", epoch.Root)
		} else {
			table.AddRow("pending claims", epoch.ClaimCount)
		}
		if epoch.TimeLeftMs != nil {
			table.AddRow("time left", time.Duration(*epoch.TimeLeftMs)*time.Millisecond)
		}
		if epoch.AwaitsEndorsement {
			table.AddRow("waits for", endorsementNotice)
		}
	})
}

func followRoots(ctx context.Context, command *cli.Command) error {
	arbiter, err := cliutil.Connect(ctx, command)
	if err != nil {
		return err
	}
	defer arbiter.Close()
	from, err := getFirstEpoch(ctx, command, arbiter, 1)
	if err != nil {
		return err
	}
	for root, err := range arbiter.StreamRoots(ctx, from) {
		if err == nil {
			err = cliutil.Print(command, root, func(table *cliutil.Table) {
				table.AddRow(
					fmt.Sprintf("epoch %d", root.Epoch),
					fmt.Sprintf("L2 block %d", root.L2BlockNumber),
					root.Root,
				)
			})
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
