// Command arbiter-bench measures and checks clusters of real processes that it starts on the loopback interface.
package main

import (
	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/testworker"
	"arbiter/internal/platform/cliutil"
)

func newRootCommand() *cli.Command {
	return &cli.Command{
		Name:  "arbiter-bench",
		Usage: "measure and check an arbiter cluster under attack and failure",
		Flags: []cli.Flag{
			&cli.StringFlag{
				Name:        "arbiter",
				Usage:       "`PATH` of the arbiter binary",
				DefaultText: "built from the current checkout",
				TakesFile:   true,
			},
			cliutil.NewJSONFlag(),
			&cli.StringFlag{
				Name: "work-dir", Usage: "keep data and logs in a new directory under `DIR`",
				DefaultText: "a temporary directory that is deleted", TakesFile: true,
			},
		},
		Commands: []*cli.Command{
			newRunCommand(), newSearchCommand(), newAgeCommand(), newCompareCommand(), newChaosCommand(),
			newCheckCommand(), newLoadCommand(), newRollupCommand(), newHostCommand(), newStrategiesCommand(),
			testworker.NewCommand(),
		},
	}
}

func main() { cliutil.Main(newRootCommand()) }
