package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/urfave/cli/v3"

	"arbiter/internal/fleet/wire"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/opgeth"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
)

const maxDevnetWorkers = 1000

func newDevnetCommand() *cli.Command {
	options := devnet.DefaultOptions()
	return &cli.Command{
		Name:  "devnet",
		Usage: "run a whole deployment on this machine, under a small Sybil attack",
		Description: "Starts every service as its own process on free loopback ports, " +
			"and prints each elimination and resolved epoch.\n" +
			"DIR/devnet.json lists the processes once they are ready. A resumed DIR keeps its own parameters.",
		Flags: append([]cli.Flag{
			&cli.StringFlag{
				Name: "data-dir", Usage: "`DIR` to create or resume", DefaultText: "temporary", TakesFile: true,
			},
			&cli.Uint64Flag{Name: "epochs", Usage: "exit after `N` more epochs have resolved", DefaultText: "no limit"},
			&cli.StringFlag{
				Name: "attack", Usage: "`KIND` of attack: sybil or none", Value: "sybil", Validator: checkAttack,
			},
			&cli.IntFlag{
				Name: "workers", Usage: "`COUNT` of workers beside the executors' own slots",
				Validator: func(count int) error { return config.CheckRange("the count", count, 0, maxDevnetWorkers) },
			},
			&cli.IntFlag{
				Name: "worker-slots", Usage: "`COUNT` of tasks that each worker computes at once", Value: 1,
				Validator: func(count int) error { return config.CheckRange("the count", count, 1, wire.MaxSlotCount) },
			},
			&cli.BoolFlag{Name: "l1", Usage: "settle to a local geth, with the OP Stack's portal and a bond vault"},
			&cli.StringFlag{
				Name: "geth", Usage: "`PATH` of the geth for --l1", DefaultText: "built once", TakesFile: true,
			},
			&cli.StringFlag{
				Name: "chain", Usage: "`KIND` of rollup: reference, or op-geth, which implies --l1",
				Value: devnet.ChainReference, Validator: devnet.CheckChain,
			},
			&cli.StringFlag{
				Name: "op-geth", Usage: "`PATH` of the op-geth for --chain", DefaultText: "built once", TakesFile: true,
			},
		}, newDeploymentFlags(&options)...),
		Action: func(ctx context.Context, command *cli.Command) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			directory := command.String("data-dir")
			if directory == "" {
				directory, err = os.MkdirTemp("", "arbiter-devnet-")
				if err != nil {
					return err
				}
				defer os.RemoveAll(directory)
			}
			readCountFlags(command, &options)
			network, err := openDevnet(ctx, command, binary, directory, options)
			if err != nil {
				return err
			}
			if command.Bool("l1") && network.Domain.Vault == nil {
				err = fmt.Errorf("%s holds a devnet without an L1: choose another --data-dir for --l1", directory)
				return errors.Join(err, network.Close())
			}
			err = network.RunDemo(ctx, devnet.DemoOptions{
				EpochCount: command.Uint64("epochs"),
				Sybil:      command.String("attack") == "sybil",
				Seed:       command.Uint64("seed"),
				Output:     command.Root().Writer,
				GethBinary: command.String("geth"),

				WorkerCount: command.Int("workers"),
				WorkerSlots: command.Int("worker-slots"),
			})
			return errors.Join(err, network.Close())
		},
	}
}

func openDevnet(
	ctx context.Context, command *cli.Command, binary, directory string, options deployment.Options,
) (*devnet.Devnet, error) {
	hasL2 := command.String("chain") == devnet.ChainOpGeth
	if devnet.HasL2(directory) {
		if !hasL2 && command.IsSet("chain") {
			return nil, fmt.Errorf("%s holds a devnet of op-geth: choose another --data-dir", directory)
		}
		hasL2 = true
	}
	if hasL2 || command.Bool("l1") {
		devnet.EnableL1(&options)
		if !command.IsSet("finalizers") {
			options.Counts[deployment.Finalizer] = 1
		}
	}
	if !hasL2 {
		return devnet.Open(binary, directory, options)
	}
	if err := cliutil.RejectFlags(command, "--chain op-geth", "rollup-nodes"); err != nil {
		return nil, err
	}
	// op-geth cannot build 3,600 blocks within the default --epoch-interval.
	if !command.IsSet("blocks-per-epoch") && !command.IsSet("blocks-per-segment") {
		options.Genesis.BlocksPerEpoch = 12
		options.Genesis.BlocksPerSegment = 2
	}
	opGeth := command.String("op-geth")
	if opGeth == "" {
		var err error
		opGeth, err = opgeth.BuildBinary(ctx, command.Root().Writer)
		if err != nil {
			return nil, fmt.Errorf("%w; install Go, or pass --op-geth", err)
		}
	}
	return devnet.OpenWithL2(ctx, binary, opGeth, directory, options)
}

func checkAttack(kind string) error {
	if kind != "sybil" && kind != "none" {
		return fmt.Errorf("attack is %q, expected sybil or none", kind)
	}
	return nil
}
