package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/adversary/load"
	"arbiter/internal/harness/bench"
	"arbiter/internal/harness/bench/search"
	"arbiter/internal/platform/config"
)

const (
	loadCommandName = "load"
	// maxLoadDuration ends a load whose benchmark never stops it.
	maxLoadDuration = time.Hour
)

func newSearchCommand() *cli.Command {
	var options search.Options
	base := &options.Base
	base.Segments = 60
	base.HasTLS = true
	base.Vanguards = config.NewAddressList()
	return &cli.Command{
		Name:  "search",
		Usage: "settle epochs under many mixes of public load, and report the worst mix",
		Flags: slices.Concat(newEnvironmentFlags(base), []cli.Flag{
			&cli.IntFlag{Name: "mixes", Value: 20, Destination: &options.MixCount, Usage: "number of new mixes"},
			newSwitchFlag("private-listener", &base.HasPrivateListeners,
				"connect the agents and the bridge to private_listen, instead of as outside parties"),
			&cli.StringFlag{Name: "names", Usage: "run only the mixes whose names match this regular `EXPRESSION`"},
			&cli.StringFlag{
				Name: "trials", Value: os.DevNull, HideDefault: true, TakesFile: true,
				Usage: "`FILE` that receives each mix and its whole report, as one line of JSON",
			},
		}),
		Action: withWorkspace(func(ctx context.Context, command *cli.Command, space workspace) (err error) {
			options.Names, err = regexp.Compile(command.String("names"))
			if err != nil {
				return fmt.Errorf("--names: %w", err)
			}
			trials, err := os.Create(command.String("trials"))
			if err != nil {
				return fmt.Errorf("--trials: %w", err)
			}
			defer trials.Close()
			if err := space.completeScenario(base); err != nil {
				return err
			}
			base.Logger = slog.New(slog.DiscardHandler)
			report, err := search.Run(ctx, options, func(trial *search.Trial) error {
				space.logger.Info("finished", "mix", trial.Name, "score", fmt.Sprintf("%.2f", trial.Score),
					"limit", trial.LimitingMeasure, "loads", fmt.Sprint(trial.Loads))
				return json.NewEncoder(trials).Encode(struct {
					*search.Trial
					Report *bench.Report `json:"report"`
				}{trial, trial.Result})
			})
			if err != nil {
				return err
			}
			return errors.Join(writeReport(command, report), failOnViolations(len(report.Violations)))
		}),
	}
}

// newLoadCommand returns the command behind bench.Scenario.LoadCommand.
func newLoadCommand() *cli.Command {
	return &cli.Command{
		Name:   loadCommandName,
		Hidden: true,
		Action: func(ctx context.Context, command *cli.Command) error {
			ctx, cancel := context.WithTimeout(ctx, maxLoadDuration)
			defer cancel()
			return load.Serve(ctx, command.Root().Reader, command.Root().Writer)
		},
	}
}
