package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/devnet"
)

func newDevnetCommand() *cli.Command {
	options := devnet.DefaultOptions()
	return &cli.Command{
		Name:  "devnet",
		Usage: "run a whole deployment on this machine, under a small Sybil attack",
		Description: "Starts every service as its own process on free loopback ports, and prints each elimination and resolved epoch.\n" +
			"DIR/devnet.json lists the processes once they are ready. A resumed DIR keeps its own parameters.",
		Flags: append([]cli.Flag{
			&cli.StringFlag{Name: "data-dir", Usage: "`DIR` to create or resume", DefaultText: "temporary", TakesFile: true},
			&cli.Uint64Flag{Name: "epochs", Usage: "exit after `N` more epochs have resolved", DefaultText: "no limit"},
			&cli.StringFlag{Name: "attack", Usage: "`KIND` of attack: sybil or none", Value: "sybil", Validator: checkAttack},
		}, newDeploymentFlags(&options)...),
		Action: func(ctx context.Context, command *cli.Command) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			directory := command.String("data-dir")
			if directory == "" {
				if directory, err = os.MkdirTemp("", "arbiter-devnet-"); err != nil {
					return err
				}
				defer os.RemoveAll(directory)
			}
			readCountFlags(command, &options)
			network, err := devnet.Open(binary, directory, options)
			if err != nil {
				return err
			}
			err = network.RunDemo(ctx, devnet.DemoOptions{
				EpochCount: command.Uint64("epochs"),
				Sybil:      command.String("attack") == "sybil",
				Seed:       command.Uint64("seed"),
				Output:     command.Root().Writer,
			})
			return errors.Join(err, network.Close())
		},
	}
}

func checkAttack(kind string) error {
	if kind != "sybil" && kind != "none" {
		return fmt.Errorf("attack is %q, expected sybil or none", kind)
	}
	return nil
}
