package main

import (
	"context"
	"errors"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench/compare"
)

func newCompareCommand() *cli.Command {
	var options compare.Options
	return &cli.Command{
		Name:  "compare",
		Usage: "measure writes, reads and failover of arbiter and of etcd",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "etcd", Value: "etcd", TakesFile: true, Usage: "`PATH` of the etcd server, or none"},
			&cli.StringSliceFlag{
				Name: "phases", Value: compare.DefaultPhases,
				Usage: "comma-separated `NAMES` of the measurements; the others are slow, partition and snapshot",
			},
			&cli.Uint64Flag{Name: "seed", Value: 1, Destination: &options.Seed, Usage: "seed of the payloads"},
			&cli.IntFlag{Name: "clients", Value: 256, Destination: &options.Clients, Usage: "concurrent requests"},
			&cli.IntFlag{
				Name:        "connections",
				Value:       12,
				Destination: &options.Connections,
				Usage:       "connections that the clients share",
			},
			&cli.IntFlag{
				Name: "writes", Value: 100_000, Destination: &options.Writes,
				Usage: "writes of 60 checkpoints; the other phases scale with it",
			},
			&cli.DurationFlag{
				Name: "write-duration", Destination: &options.WriteDuration,
				Usage: "end each write phase after this time; raise --writes so that it lasts as long",
			},
			&cli.DurationFlag{
				Name: "read-duration", Value: 3 * time.Second, Destination: &options.ReadDuration,
				Usage: "length of the read phase",
			},
			&cli.IntFlag{
				Name: "failover-trials", Value: 3, Destination: &options.FailoverTrials,
				Usage: "trials per system and kind of failure",
			},
		},
		Action: withWorkspace(func(ctx context.Context, command *cli.Command, space workspace) (err error) {
			options.ArbiterBinary = space.binary
			options.Directory = space.directory
			options.Logger = space.logger
			options.Phases = command.StringSlice("phases")
			if path := command.String("etcd"); path != "none" {
				options.EtcdBinary, err = findProgram("etcd", path)
				if err != nil {
					return err
				}
			}
			report, err := compare.Run(ctx, options)
			if err != nil {
				return err
			}
			return errors.Join(writeReport(command, report), failOnViolations(len(report.Violations)))
		}),
	}
}
