package main

import (
	"context"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/internal/bridge"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
)

func newBridgeCommand() *cli.Command {
	command := cliutil.NewServiceCommand("bridge", "release proven withdrawals and execute payouts", bridge.DefaultConfig, bridge.Run)
	command.Commands = []*cli.Command{{
		Name:   "resume",
		Usage:  "clear the halt of a stopped bridge, if the arbiter agrees with its whole record",
		Action: resumeBridge,
	}}
	return command
}

func resumeBridge(ctx context.Context, command *cli.Command) error {
	settings := bridge.DefaultConfig()
	if err := config.Load(command.String("config"), &settings); err != nil {
		return err
	}
	if err := bridge.Resume(ctx, settings); err != nil {
		return err
	}
	_, err := fmt.Fprintln(command.Root().Writer, "The arbiter agrees with the bridge's record. Start the bridge.")
	return err
}
