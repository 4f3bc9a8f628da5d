package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/chaos"
	"arbiter/internal/node"
	"arbiter/internal/platform/cliutil"
)

const hostCommandName = "chaos-host"

func newChaosCommand() *cli.Command {
	return &cli.Command{
		Name:  "chaos",
		Usage: "inject seeded faults under load, and check what clients saw against each promise",
		Description: "The replicas run this program's copy of the node, on a simulated disk and wall clock. --arbiter runs the rollup and the agents.\n\n" +
			"Fault kinds: " + strings.Join(chaos.ListFaultKinds(), ", "),
		Flags: []cli.Flag{
			&cli.Uint64Flag{Name: "seed", Value: 1, Usage: "seed of the faults and the workload"},
			&cli.IntFlag{Name: "replicas", Value: 3, Usage: "number of replicas, 3 or 5"},
			&cli.DurationFlag{Name: "duration", Value: 30 * time.Second, Usage: "least time to inject faults; every kind is injected at least once"},
			&cli.StringSliceFlag{Name: "faults", Usage: "inject only these `KINDS`", DefaultText: "all"},
			&cli.StringFlag{Name: "history", Usage: "write the history to `FILE`", DefaultText: "in the work directory", TakesFile: true},
		},
		Action: withWorkspace(runChaos),
	}
}

// newHostCommand returns the command with which chaos starts each replica.
func newHostCommand() *cli.Command {
	command := cliutil.NewServiceCommand(hostCommandName, "run a replica on a simulated disk", node.DefaultConfig, chaos.RunHost)
	command.Hidden, command.Category = true, ""
	return command
}

func runChaos(ctx context.Context, command *cli.Command, workspace workspace) (err error) {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	path := command.String("history")
	if path == "" {
		path = filepath.Join(filepath.Dir(workspace.directory), "history.jsonl")
	}
	// An unwritable path must fail before the run, and a failed run must not truncate an earlier history.
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("--history: %w", err)
	}
	defer func() { err = errors.Join(err, output.Close()) }()
	recorded, err := chaos.Run(ctx, chaos.Options{
		Seed: command.Uint64("seed"), ReplicaCount: command.Int("replicas"), Duration: command.Duration("duration"),
		FaultKinds: command.StringSlice("faults"), Binary: workspace.binary, HostCommand: []string{self, hostCommandName},
		Directory: workspace.directory, Logger: workspace.logger,
	})
	if err != nil {
		return err
	}
	return errors.Join(output.Truncate(0), recorded.Write(output), checkHistory(command, recorded))
}
