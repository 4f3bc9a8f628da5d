package main

import (
	"cmp"
	"context"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func newInitCommand() *cli.Command {
	options := deployment.DefaultOptions()
	return &cli.Command{
		Name:  "init",
		Usage: "write the genesis, keys, certificates and configuration of a new deployment",
		Description: "Each process gets one self-contained directory under DIR/hosts/HOST. Move each host's directories to that host.\n" +
			"DIR/admin holds the secrets that no service needs: keep it off the hosts. No file is overwritten.",
		Flags: append([]cli.Flag{
			&cli.StringFlag{Name: "dir", Usage: "output `DIR`", Required: true, TakesFile: true},
			&cli.StringSliceFlag{
				Name: "hosts", Usage: "comma-separated DNS `NAMES` or IP addresses, assigned round-robin",
				Value: options.Hosts, Destination: &options.Hosts, Config: cli.StringConfig{TrimSpace: true},
			},
			&cli.StringFlag{Name: "add-node", Usage: "only add a further replica on `HOST` to the deployment in DIR"},
			&cli.IntFlag{Name: "base-port", Usage: "first `PORT` on each host", Value: options.BasePort, Destination: &options.BasePort},
			cliutil.NewTextFlag("custodian", "`ADDRESS` that reports deposits (default: a new key)", &options.Genesis.Custodian),
			cliutil.NewTextFlag("treasury", "`ADDRESS` that receives the rest of each forfeit (default: a new key)", &options.Genesis.Treasury),
			cliutil.NewTextFlag("reward-address", "`ADDRESS` that receives the provers' share (default: a new key)", &options.RewardAddress),
			cliutil.NewJSONFlag(),
		}, newDeploymentFlags(&options)...),
		Action: func(_ context.Context, command *cli.Command) error {
			if command.IsSet("add-node") {
				return addNode(command)
			}
			readCountFlags(command, &options)
			created, err := deployment.Create(command.String("dir"), options)
			if err != nil {
				return err
			}
			return printInstances(command, created.Instances...)
		},
	}
}

func addNode(command *cli.Command) error {
	loaded, err := deployment.Load(command.String("dir"))
	if err != nil {
		return err
	}
	instance, err := loaded.AddNode(command.String("add-node"))
	if err != nil {
		return err
	}
	return printInstances(command, instance)
}

func printInstances(command *cli.Command, instances ...*deployment.Instance) error {
	return cliutil.Print(command, instances, func(table *cliutil.Table) {
		table.AddRow("NAME", "HOST", "JSON-RPC", "MUTUAL TLS", "KEY ADDRESS")
		for _, instance := range instances {
			signer := "-"
			if instance.Signer != (protocol.Address{}) {
				signer = instance.Signer.Hex()
			}
			table.AddRow(instance.Name, instance.Host, cmp.Or(instance.RPCAddress, "-"), cmp.Or(instance.PeerAddress, "-"), signer)
		}
	})
}

// newDeploymentFlags returns the flags that init and devnet share. They write to options, whose values are the defaults.
func newDeploymentFlags(options *deployment.Options) []cli.Flag {
	newUintFlag := func(name, usage string, target *uint64) cli.Flag {
		return &cli.Uint64Flag{Name: name, Usage: usage, Value: *target, Destination: target}
	}
	newIntFlag := func(name, usage string, target *int) cli.Flag {
		return &cli.IntFlag{Name: name, Usage: usage, Value: *target, Destination: target}
	}
	genesis, rollup := &options.Genesis, &options.Rollup
	return []cli.Flag{
		&cli.IntFlag{Name: "replicas", Usage: "`COUNT` of replicas; 3 tolerate one failure, 5 two", Value: options.Counts[deployment.Node]},
		&cli.IntFlag{Name: "provers", Usage: "`COUNT` of provers", Value: options.Counts[deployment.Prover]},
		&cli.IntFlag{Name: "executors", Usage: "`COUNT` of executors", Value: options.Counts[deployment.Executor]},
		newIntFlag("executor-slots", "`COUNT` of proofs that each executor computes at once", &options.Executor.Slots),
		cliutil.NewTextFlag("proof-cost", "CPU time of one proof, as a `DURATION`", &options.Executor.ProofCost),
		&cli.BoolFlag{Name: "validity", Usage: "prove every epoch, so that it resolves before its window ends", Destination: &options.Prover.Validity},
		cliutil.NewTextFlag("window", "challenge window, as a `DURATION`", &genesis.Window),
		cliutil.NewTextFlag("bond", "`AMOUNT` that an identity needs in order to propose", &genesis.Bond),
		newUintFlag("prover-share", "`PERCENT` of a forfeited balance that the prover receives", &genesis.ProverSharePercent),
		newUintFlag("max-extra-proposals", "`COUNT` of an identity's pending proposals beyond one per epoch", &genesis.MaxExtraProposals),
		newUintFlag("chain-id", "chain `ID` of the rollup", &genesis.ChainID),
		newUintFlag("blocks-per-epoch", "`COUNT` of L2 blocks per resolved root", &genesis.BlocksPerEpoch),
		newUintFlag("blocks-per-segment", "`COUNT` of L2 blocks per proof", &genesis.BlocksPerSegment),
		cliutil.NewTextFlag("epoch-interval", "`DURATION` in which the rollup produces an epoch; 0s is as fast as possible", &rollup.EpochInterval),
		newIntFlag("accounts", "`COUNT` of the rollup's accounts", &rollup.Chain.Accounts),
		newIntFlag("tx-per-block", "`COUNT` of generated transfers per L2 block", &rollup.Chain.TransfersPerBlock),
		newUintFlag("seed", "`SEED` of the generated traffic; keys are always random", &rollup.Chain.Seed),
		cliutil.NewTextFlag("hold", "`DURATION` for which the bridge holds a withdrawal after its root", &options.Bridge.Hold),
	}
}

func readCountFlags(command *cli.Command, options *deployment.Options) {
	options.Counts[deployment.Node] = command.Int("replicas")
	options.Counts[deployment.Prover] = command.Int("provers")
	options.Counts[deployment.Executor] = command.Int("executors")
}
