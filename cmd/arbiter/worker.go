package main

import (
	"context"

	"github.com/urfave/cli/v3"

	"arbiter/internal/executor"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
)

func newWorkerCommand() *cli.Command {
	var command *cli.Command
	run := func(ctx context.Context, settings executor.WorkerConfig, runtime *service.Runtime) error {
		if command.IsSet("slots") {
			settings.Slots = command.Int("slots")
		}
		if command.IsSet("data-dir") {
			settings.DataDir = config.Path(command.String("data-dir"))
		}
		if command.IsSet("id") {
			settings.ID = command.String("id")
		}
		if err := settings.Validate(); err != nil {
			return err
		}
		return executor.RunWorker(ctx, settings, runtime)
	}
	command = cliutil.NewServiceCommand("worker", "compute the executors' tasks on an untrusted machine",
		executor.DefaultWorkerConfig, run)
	command.Flags = append(command.Flags,
		&cli.IntFlag{Name: "slots", Usage: "`COUNT` of tasks to compute at once", DefaultText: "one per core"},
		&cli.StringFlag{
			Name: "data-dir", Usage: "`DIR` for the data of segments; each worker on a machine needs its own",
			DefaultText: "data, beside --config", TakesFile: true,
		},
		&cli.StringFlag{
			Name: "id", Usage: "unique `NAME` in arbiter workers", DefaultText: "the host name and a random suffix",
		},
	)
	return command
}
