package main

import (
	"context"
	"errors"
	"io"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/ops/devnet/opgeth"
	"arbiter/internal/platform/cliutil"
)

func newChainFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{
			Name: "chain", Value: devnet.ChainReference, Validator: devnet.CheckChain,
			Usage: "`KIND` of rollup: reference, or op-geth with epochs of 3,600 blocks",
		},
		&cli.IntFlag{Name: "tx-per-block", Value: 100, Usage: "signed transactions in each block of op-geth"},
		&cli.StringFlag{Name: "geth", Usage: "`PATH` of geth", DefaultText: "built once", TakesFile: true},
		&cli.StringFlag{Name: "op-geth", Usage: "`PATH` of op-geth", DefaultText: "built once", TakesFile: true},
	}
}

func readChainFlags(ctx context.Context, command *cli.Command, scenario *bench.Scenario) error {
	if command.String("chain") == devnet.ChainReference {
		return cliutil.RejectFlags(command, "the reference rollup", "tx-per-block")
	}
	if err := cliutil.RejectFlags(command, "--chain op-geth", "full-size", "mix", "hosts"); err != nil {
		return err
	}
	findOrBuild := func(flag string, build func(context.Context, io.Writer) (string, error)) (string, error) {
		if command.IsSet(flag) {
			return findProgram(flag, command.String(flag))
		}
		return build(ctx, command.Root().ErrWriter)
	}
	gethBinary, gethError := findOrBuild("geth", geth.BuildBinary)
	opGethBinary, opGethError := findOrBuild("op-geth", opgeth.BuildBinary)
	scenario.OpGeth = &cluster.OpGethOptions{
		GethBinary: gethBinary, OpGethBinary: opGethBinary,
		TransactionsPerBlock: command.Int("tx-per-block"), Seed: scenario.Seed,
	}
	return errors.Join(gethError, opGethError)
}
