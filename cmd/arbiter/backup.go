package main

import (
	"context"
	"errors"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/backup"
	"arbiter/internal/platform/cliutil"
)

func newBackupCommand() *cli.Command {
	return &cli.Command{
		Name:  "backup",
		Usage: "save the state of a running cluster to a file",
		Flags: append(newAdminFlags(),
			&cli.StringFlag{
				Name: "output", Usage: "`FILE` that the verified backup replaces, or - for the standard output",
				Required: true, TakesFile: true,
			},
			&cli.DurationFlag{Name: "timeout", Usage: "time limit for the command", Value: 30 * time.Minute},
			cliutil.NewJSONFlag(),
		),
		Action: func(ctx context.Context, command *cli.Command) error {
			ctx, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
			defer cancel()
			admin, err := loadAdmin(command)
			if err != nil {
				return err
			}
			if command.String("output") == "-" {
				if command.Bool("json") {
					return errors.New("--json does not apply to --output -, which prints only the backup")
				}
				_, err := backup.Stream(ctx, admin, command.Root().Writer)
				return err
			}
			info, err := backup.Save(ctx, admin, command.String("output"))
			if err != nil {
				return err
			}
			return cliutil.Print(command, info, func(table *cliutil.Table) {
				table.AddRow("file", command.String("output"))
				table.AddRow("genesis hash", info.GenesisHash)
				table.AddRow("log index", info.Position.Index)
				table.AddRow("state hash", info.Position.StateHash)
				table.AddRow("keys", info.KeyCount)
			})
		},
	}
}
