package main

import (
	"context"
	"errors"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench"
	"arbiter/internal/harness/bench/cluster"
)

func newAgeCommand() *cli.Command {
	var options cluster.Options
	return &cli.Command{
		Name:  "age",
		Usage: "measure a replica's restart, rejoin and memory after many resolved epochs",
		Flags: append(
			newClusterFlags(&options),
			&cli.IntFlag{Name: "epochs", Value: 88_000, Usage: "epochs to resolve"},
		),
		Action: withWorkspace(func(ctx context.Context, command *cli.Command, space workspace) error {
			options.Binary = space.binary
			options.Directory = space.directory
			options.Logger = space.logger
			report, err := bench.MeasureAge(ctx, options, command.Int("epochs"))
			if err != nil {
				return err
			}
			return errors.Join(writeReport(command, report), failOnViolations(len(report.Violations)))
		}),
	}
}
