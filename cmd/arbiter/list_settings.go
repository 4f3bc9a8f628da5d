package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/config"
)

// newListSettingsCommand returns the command with which deploy/systemd/install reads a TOML file.
func newListSettingsCommand() *cli.Command {
	return &cli.Command{
		Name:      "list-settings",
		Usage:     "print each string of a configuration file as KEY=VALUE",
		ArgsUsage: "FILE",
		Hidden:    true,
		Action: func(_ context.Context, command *cli.Command) error {
			var settings map[string]any
			err := config.Decode(command.Args().First(), &settings)
			printSettings(command.Root().Writer, "", settings)
			return err
		},
	}
}

func printSettings(output io.Writer, prefix string, settings map[string]any) {
	for key, value := range settings {
		name := prefix + strings.ToLower(key) // The services accept a key in any letter case.
		switch value := value.(type) {
		case string:
			fmt.Fprintf(output, "%s=%s\n", name, value)
		case map[string]any:
			printSettings(output, name+".", value)
		}
	}
}
