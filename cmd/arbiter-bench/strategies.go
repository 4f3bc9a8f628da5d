package main

import (
	"context"
	"errors"
	"slices"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench"
	"arbiter/internal/platform/config"
)

const maxMutationCount = 100_000

func newStrategiesCommand() *cli.Command {
	var scenario bench.Scenario
	var mutationCount int
	return &cli.Command{
		Name:  "strategies",
		Usage: "search for the attack that buys the most proofs and delay with each bond",
		Flags: slices.Concat(newClusterFlags(&scenario.Options), newEnvironmentFlags(&scenario), []cli.Flag{
			newCountFlag("mutations", &mutationCount, 20, "strategies to try after the known ones"),
		}),
		Action: withWorkspace(func(ctx context.Context, command *cli.Command, space workspace) error {
			err := config.CheckRange("--mutations", mutationCount, 0, maxMutationCount)
			if err := errors.Join(err, space.completeScenario(&scenario)); err != nil {
				return err
			}
			report, err := bench.SearchStrategies(ctx, scenario, mutationCount)
			if err != nil {
				return err
			}
			return errors.Join(writeReport(command, report), failOnViolations(len(report.Violations)))
		}),
	}
}
