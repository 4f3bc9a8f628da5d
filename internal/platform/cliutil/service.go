package cliutil

import (
	"context"

	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
)

// ServiceConfig is a pointer to a service's Config, which embeds service.Settings.
type ServiceConfig[Config any] interface {
	*Config
	config.Validator
	GetSettings() *service.Settings
}

// NewServiceCommand returns the command "name --config FILE" for a service package's DefaultConfig and Run.
func NewServiceCommand[Config any, Pointer ServiceConfig[Config]](
	name, usage string, getDefaults func() Config, run func(context.Context, Config, *service.Runtime) error,
) *cli.Command {
	return &cli.Command{
		Name:     name,
		Usage:    usage,
		Category: "Services",
		Flags: []cli.Flag{
			&cli.StringFlag{
				Name:      "config",
				Usage:     "TOML `FILE`, as written by arbiter init",
				Required:  true,
				TakesFile: true,
			},
		},
		Action: func(ctx context.Context, command *cli.Command) error {
			loaded := getDefaults()
			if err := config.Load(command.String("config"), Pointer(&loaded)); err != nil {
				return err
			}
			settings := *Pointer(&loaded).GetSettings()
			return service.Run(ctx, name, settings, func(ctx context.Context, runtime *service.Runtime) error {
				return run(ctx, loaded, runtime)
			})
		},
	}
}
