package main

import (
	"context"

	"github.com/urfave/cli/v3"

	"arbiter/internal/agent/prover"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/service"
)

func newProverCommand() *cli.Command {
	var command *cli.Command
	run := func(ctx context.Context, config prover.Config, runtime *service.Runtime) error {
		if command.IsSet("validity") {
			config.Validity = command.Bool("validity")
		}
		return prover.Run(ctx, config, runtime)
	}
	command = cliutil.NewServiceCommand("prover", "back the correct claims and prove the wrong ones faulty",
		prover.DefaultConfig, run)
	command.Flags = append(command.Flags, &cli.BoolFlag{
		Name: "validity", Usage: "prove every epoch, so that an endorsed claim resolves at once",
	})
	return command
}
