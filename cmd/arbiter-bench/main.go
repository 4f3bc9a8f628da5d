// Command arbiter-bench measures and checks clusters of real processes that it starts on the loopback interface.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/urfave/cli/v3"
)

func newRootCommand() *cli.Command {
	return &cli.Command{
		Name:  "arbiter-bench",
		Usage: "measure and check an arbiter cluster under attack and failure",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "arbiter", Usage: "`PATH` of the arbiter binary", DefaultText: "built from the current checkout", TakesFile: true},
			&cli.BoolFlag{Name: "json", Usage: "print the report as one JSON object"},
			&cli.StringFlag{
				Name: "work-dir", Usage: "keep data and logs in a new directory under `DIR`",
				DefaultText: "a temporary directory that is deleted", TakesFile: true,
			},
		},
		Commands: []*cli.Command{},
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().Run(ctx, os.Args)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "arbiter-bench:", err)
		os.Exit(1)
	}
}
