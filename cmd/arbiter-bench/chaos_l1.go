package main

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/chaos"
	"arbiter/internal/harness/l1chaos"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/cliutil"
)

func newL1ChaosFlags() []cli.Flag {
	return []cli.Flag{
		&cli.BoolFlag{
			Name: "l1", Usage: "inject these faults into L1 instead: " + strings.Join(l1chaos.ListFaultKinds(), ", "),
		},
		&cli.DurationFlag{Name: "l1-block-time", Value: 2 * time.Second, Usage: "with --l1, the time between blocks"},
		&cli.StringFlag{Name: "geth", Usage: "with --l1, geth's `PROGRAM`", DefaultText: "build it", TakesFile: true},
	}
}

func runL1Chaos(ctx context.Context, command *cli.Command, workspace workspace, options chaos.Options) error {
	err := cliutil.RejectFlags(command, "--l1", "vanguards", "fallback-window", "combined-attack", "upgrade-from",
		"history", "workers")
	if err != nil {
		return err
	}
	var gethBinary string
	if command.IsSet("geth") {
		gethBinary, err = findProgram("geth", command.String("geth"))
	} else {
		gethBinary, err = geth.BuildBinary(ctx, command.Root().ErrWriter)
	}
	if err != nil {
		return err
	}
	report, err := l1chaos.Run(ctx, l1chaos.Options{
		Binary: workspace.binary, GethBinary: gethBinary, Directory: workspace.directory, Logger: workspace.logger,
		Seed: options.Seed, ReplicaCount: options.ReplicaCount, Duration: options.Duration,
		FaultKinds: options.FaultKinds, BlockTime: command.Duration("l1-block-time"),
	})
	if err != nil {
		return err
	}
	return errors.Join(writeReport(command, report), failOnViolations(len(report.Violations)))
}
