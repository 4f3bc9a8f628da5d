package main

import (
	"context"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/internal/node/archive"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/cliutil"
)

// countFlags set the number of instances of a service. Their defaults depend on --hosts.
var countFlags = []struct {
	service                  deployment.Service
	name, usage, defaultText string
}{
	{deployment.Node, "replicas", "`COUNT` of replicas; 3 tolerate one failure, 5 two", "3, or one per host"},
	{deployment.Rollup, "rollup-nodes", "`COUNT` of rollup nodes", "one per host"},
	{deployment.Executor, "executors", "`COUNT` of executors", "one per host"},
	{deployment.Prover, "provers", "`COUNT` of provers", "1, or 2 with several hosts"},
	{deployment.Finalizer, "finalizers", "`COUNT` of finalizers, which need an L1", "0, or 1 on a devnet with an L1"},
}

func newUintFlag(name, usage string, target *uint64) cli.Flag {
	return &cli.Uint64Flag{Name: name, Usage: usage, Value: *target, Destination: target}
}

func newIntFlag(name, usage string, target *int) cli.Flag {
	return &cli.IntFlag{Name: name, Usage: usage, Value: *target, Destination: target}
}

// newDeploymentFlags returns the flags that init and devnet share. They write to options, which holds their defaults.
func newDeploymentFlags(options *deployment.Options) []cli.Flag {
	var flags []cli.Flag
	for _, flag := range countFlags {
		flags = append(flags, &cli.IntFlag{Name: flag.name, Usage: flag.usage, DefaultText: flag.defaultText})
	}
	genesis := &options.Genesis
	rollup := &options.Rollup
	return append(flags,
		newIntFlag("executor-slots",
			"`COUNT` of tasks that each executor computes at once; 0 is all cores but one", &options.Executor.Slots),
		&cli.BoolFlag{
			Name: "open-executors", Usage: "let any bonded identity use the executors' idle slots",
			Destination: &options.HasOpenExecutors,
		},
		cliutil.NewTextFlag("proof-cost", "CPU time of one proof, as a `DURATION`", &options.Executor.ProofCost),
		cliutil.NewTextFlag("proof-profile",
			"`PROFILE` that divides that time among a proof's tasks: default or expensive",
			&options.Executor.ProofProfile),
		&cli.BoolFlag{
			Name: "validity", Usage: "prove every epoch, so that an endorsed claim resolves at once",
			Destination: &options.Prover.Validity,
		},
		cliutil.NewTextFlag("window", "challenge window, as a `DURATION`", &genesis.Window),
		cliutil.NewTextFlag(
			"vanguards",
			"`ADDRESSES` whose backing endorses a claim, or none (default: the proposer and provers)",
			&options.Vanguards,
		),
		cliutil.NewTextFlag("fallback-window",
			"window of a claim that no vanguard endorses, as a `DURATION` (default: 7d)", &genesis.FallbackWindow),
		cliutil.NewTextFlag("notice-period",
			"`DURATION` before a parameter change takes effect (default: --window)", &genesis.NoticePeriod),
		cliutil.NewTextFlag("min-window",
			"shortest window that governors can set, as a `DURATION` (default: --window)", &genesis.MinWindow),
		cliutil.NewTextFlag("bond", "`AMOUNT` that an identity needs in order to propose", &genesis.Bond),
		newUintFlag("prover-share",
			"`PERCENT` of a forfeited balance that the prover receives", &genesis.ProverSharePercent),
		newUintFlag("max-extra-proposals",
			"`COUNT` of an identity's pending proposals beyond one per epoch", &genesis.MaxExtraProposals),
		newUintFlag("chain-id", "chain `ID` of the rollup", &genesis.ChainID),
		newUintFlag("blocks-per-epoch", "`COUNT` of L2 blocks per resolved root", &genesis.BlocksPerEpoch),
		newUintFlag("blocks-per-segment", "`COUNT` of L2 blocks per proof", &genesis.BlocksPerSegment),
		cliutil.NewTextFlag("epoch-interval",
			"`DURATION` in which the rollup produces an epoch; 0s is as fast as possible", &rollup.EpochInterval),
		newIntFlag("accounts", "`COUNT` of the rollup's accounts", &rollup.Chain.Accounts),
		newIntFlag("tx-per-block", "`COUNT` of generated transfers per L2 block", &rollup.Chain.TransfersPerBlock),
		newUintFlag("seed", "`SEED` of the generated traffic; keys are always random", &rollup.Chain.Seed),
		&cli.StringFlag{
			Name: "archive-url", Usage: "file:// or s3:// `URL` to which the voters copy their log continuously",
			Destination: &options.Node.ArchiveURL,
			// The error of a Validator quotes the value, which can have a secret.
			Action: func(_ context.Context, _ *cli.Command, text string) error {
				if err := archive.CheckURL(text); err != nil {
					return fmt.Errorf("--archive-url: %w", err)
				}
				return nil
			},
		},
		cliutil.NewTextFlag("hold",
			"`DURATION` for which the bridge holds a withdrawal after its root", &options.Bridge.Hold),
	)
}

func readCountFlags(command *cli.Command, options *deployment.Options) {
	for _, flag := range countFlags {
		if command.IsSet(flag.name) {
			options.Counts[flag.service] = command.Int(flag.name)
		}
	}
}
