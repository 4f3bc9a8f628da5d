package main

import (
	"context"
	"fmt"
	"os"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/history"
)

func newCheckCommand() *cli.Command {
	return &cli.Command{
		Name:      "check",
		Usage:     "check a history that chaos recorded against each promise",
		ArgsUsage: "FILE",
		Action:    runCheck,
	}
}

func runCheck(_ context.Context, command *cli.Command) error {
	if command.NArg() != 1 {
		return fmt.Errorf("got %d arguments, expected one history file", command.NArg())
	}
	input, err := os.Open(command.Args().First())
	if err != nil {
		return err
	}
	defer input.Close()
	recorded, err := history.Read(input)
	if err != nil {
		return fmt.Errorf("%s: %w", input.Name(), err)
	}
	return checkHistory(command, recorded)
}

func checkHistory(command *cli.Command, recorded *history.History) error {
	report, err := history.Check(recorded)
	if err != nil {
		return err
	}
	if err := writeReport(command, report); err != nil {
		return err
	}
	return failOnViolations(len(report.Violations))
}
