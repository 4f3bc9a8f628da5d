package main

import (
	"context"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench/rollupbench"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/cliutil"
)

func newRollupCommand() *cli.Command {
	options := devnet.DefaultOptions()
	options.Executor.ProofCost = 0
	chain := &options.Rollup.Chain
	genesis := &options.Genesis
	return &cli.Command{
		Name:  "rollup",
		Usage: "measure the reference rollup and the re-execution of its segments, by default at full size",
		Flags: []cli.Flag{
			&cli.IntFlag{
				Name:        "accounts",
				Usage:       "`COUNT` of ledger accounts",
				Value:       4_000_000,
				Destination: &chain.Accounts,
			},
			&cli.IntFlag{
				Name:        "tx-per-block",
				Usage:       "`COUNT` of transfers per block",
				Value:       30_000,
				Destination: &chain.TransfersPerBlock,
			},
			&cli.Uint64Flag{
				Name:  "blocks",
				Usage: "`COUNT` of blocks; more than one epoch is rounded up to whole epochs",
				Value: 600,
			},
			&cli.Uint64Flag{
				Name:        "blocks-per-epoch",
				Usage:       "maximum `COUNT` of blocks per epoch",
				Value:       genesis.BlocksPerEpoch,
				Destination: &genesis.BlocksPerEpoch,
			},
			&cli.Uint64Flag{
				Name:        "blocks-per-segment",
				Usage:       "maximum `COUNT` of blocks per proof",
				Value:       genesis.BlocksPerSegment,
				Destination: &genesis.BlocksPerSegment,
			},
			&cli.Uint64Flag{
				Name:        "blocks-per-snapshot",
				Usage:       "`COUNT` of blocks between ledger snapshots",
				Value:       chain.BlocksPerSnapshot,
				Destination: &chain.BlocksPerSnapshot,
			},
			&cli.Uint64Flag{Name: "seed", Usage: "`SEED` of the traffic", Destination: &chain.Seed},
			&cli.IntFlag{
				Name:        "executor-slots",
				Usage:       "`COUNT` of concurrent proofs",
				Value:       2,
				Destination: &options.Executor.Slots,
			},
			cliutil.NewTextFlag(
				"proof-cost",
				"minimum CPU time of one proof, as a `DURATION`",
				&options.Executor.ProofCost,
			),
		},
		Action: withWorkspace(func(ctx context.Context, command *cli.Command, space workspace) error {
			report, err := rollupbench.Run(ctx, rollupbench.Options{
				Binary:     space.binary,
				Directory:  space.directory,
				Deployment: options,
				BlockCount: command.Uint64("blocks"),
				Logger:     space.logger,
			})
			if err != nil {
				return err
			}
			return writeReport(command, report)
		}),
	}
}
