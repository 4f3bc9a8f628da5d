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
	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/chaos"
	"arbiter/internal/harness/chaos/faultyhost"
	"arbiter/internal/node"
	"arbiter/internal/platform/cliutil"
)

const hostCommandName = "chaos-host"

func newChaosCommand() *cli.Command {
	var options chaos.Options
	return &cli.Command{
		Name:  "chaos",
		Usage: "inject seeded faults under load, and check what clients saw against each promise",
		Description: "The replicas run this program's copy of the node, on a simulated disk and wall clock. " +
			"--arbiter runs the other services.\n\nFault kinds: " + strings.Join(chaos.ListFaultKinds(), ", ") +
			"\n\nFault kinds with --faulty-host: " + strings.Join(faultyhost.ListFaultKinds(), ", "),
		Flags: append([]cli.Flag{
			&cli.Uint64Flag{
				Name: "seed", Value: 1, Destination: &options.Seed, Usage: "seed of the faults and the workload",
			},
			&cli.IntFlag{
				Name: "replicas", Value: 3, Destination: &options.ReplicaCount, Usage: "number of voters, 3 or 5",
			},
			&cli.DurationFlag{
				Name: "duration", Value: 30 * time.Second, Destination: &options.Duration,
				Usage: "least time to inject faults; every kind is injected at least once",
			},
			&cli.StringSliceFlag{
				Name:        "faults",
				Destination: &options.FaultKinds,
				Usage:       "inject only these `KINDS`",
				DefaultText: "all but those of --slow-members",
			},
			&cli.StringSliceFlag{
				Name: "skip-faults", Destination: &options.SkippedFaultKinds, Usage: "inject none of these `KINDS`",
			},
			cliutil.NewTextFlag("vanguards",
				"`ADDRESSES` whose backing endorses a claim, or none (default: the agents)", &options.Vanguards),
			cliutil.NewTextFlag("fallback-window",
				"window of a claim that no vanguard endorses, as a `DURATION` (default: 7d)", &options.FallbackWindow),
			&cli.BoolFlag{
				Name: "combined-attack", Destination: &options.HasCombinedAttack,
				Usage: "add 50 identities with 20,000 roots, 200 pending epochs and 100,000 junk messages a minute",
			},
			&cli.IntFlag{
				Name: "workers", Destination: &options.WorkerCount, Usage: "number of workers; any adds their faults",
			},
			&cli.BoolFlag{
				Name: "slow-members", Destination: &options.HasSlowMembers,
				Usage: "add the faults that make a minority's network, CPU, disk or applier slow",
			},
			&cli.BoolFlag{
				Name: "restores", Destination: &options.HasRestores,
				Usage: "add an archive, its outage, and the loss of every replica's disk with a restore",
			},
			&cli.StringSliceFlag{
				Name: "voter-hosts", Destination: &options.Remote.VoterHosts,
				Usage: "`HOSTS` on which scripts/regions.sh runs the voters; the faults then come from outside",
			},
			&cli.StringFlag{
				Name: "address", Destination: &options.Remote.Address,
				Usage: "`HOST:PORT` at which --voter-hosts reach this machine; it serves their keys to anyone",
			},
			&cli.StringFlag{Name: "archive-url", Destination: &options.ArchiveURL, Usage: "`URL` for --voter-hosts"},
			&cli.DurationFlag{
				Name: "round-trip", Destination: &options.Remote.RoundTrip,
				Usage: "longest round trip between --voter-hosts and this machine; eight are added to P",
			},
			&cli.BoolFlag{
				Name:  "faulty-host",
				Usage: "run three hosts, of which one has a rollup node that lies and keys that an attacker uses",
			},
			&cli.StringFlag{
				Name: "upgrade-from", Destination: &options.OldBinary, TakesFile: true,
				Usage: "start with the previous version's arbiter `PROGRAM`, and upgrade one process at a time",
			},
			&cli.StringFlag{
				Name:        "history",
				Usage:       "write the history to `FILE`",
				DefaultText: "in the work directory",
				TakesFile:   true,
			},
		}, newL1ChaosFlags()...),
		Action: withWorkspace(func(ctx context.Context, command *cli.Command, workspace workspace) error {
			if command.Bool("l1") {
				return runL1Chaos(ctx, command, workspace, options)
			}
			if command.Bool("faulty-host") {
				return runFaultyHost(ctx, command, workspace, options)
			}
			return runChaos(ctx, command, workspace, options)
		}),
	}
}

// newHostCommand returns the command with which chaos starts each replica.
func newHostCommand() *cli.Command {
	command := cliutil.NewServiceCommand(
		hostCommandName, "run a replica on a simulated disk", node.DefaultConfig, chaos.RunHost)
	command.Hidden = true
	command.Category = ""
	return command
}

func runFaultyHost(ctx context.Context, command *cli.Command, workspace workspace, options chaos.Options) error {
	for _, flag := range command.Flags {
		name := flag.Names()[0]
		if cliutil.FindActiveFlag(command, name) >= 0 && name != "faulty-host" && name != "seed" && name != "faults" {
			return fmt.Errorf("--%s does not apply to --faulty-host", name)
		}
	}
	report, err := faultyhost.Run(ctx, faultyhost.Options{
		Seed: options.Seed, FaultKinds: options.FaultKinds,
		Binary: workspace.binary, Directory: workspace.directory, Logger: workspace.logger,
	})
	if err != nil {
		return err
	}
	return errors.Join(writeReport(command, report), failOnViolations(len(report.Violations)))
}

func runChaos(ctx context.Context, command *cli.Command, workspace workspace, options chaos.Options) (err error) {
	if options.OldBinary != "" {
		options.OldBinary, err = findProgram("upgrade-from", options.OldBinary)
		if err != nil {
			return err
		}
	}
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
	options.Binary = workspace.binary
	options.HostCommand = []string{self, hostCommandName}
	options.Directory = workspace.directory
	options.Logger = workspace.logger
	recorded, err := chaos.Run(ctx, options)
	if err != nil {
		return err
	}
	var writer errgroup.Group
	writer.Go(func() error { return errors.Join(output.Truncate(0), recorded.Write(output)) })
	checkErr := checkHistory(command, recorded)
	return errors.Join(writer.Wait(), checkErr)
}
