package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/node/replica"
	"arbiter/internal/ops/backup"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newRestoreCommand() *cli.Command {
	return &cli.Command{
		Name:        "restore",
		Usage:       "create the data directories of a new cluster after the loss of a majority",
		Description: "First stop every old replica for good, then the bridge. docs/backup.md has the procedure.",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "genesis", Usage: "genesis `FILE`", Required: true, TakesFile: true},
			&cli.StringFlag{Name: "source", Usage: "`PATH` of a backup, or of a stopped replica's data directory", Required: true, TakesFile: true},
			&cli.StringFlag{Name: "output", Usage: "new `DIR` for one data directory per replica", Required: true, TakesFile: true},
			&cli.StringFlag{Name: "bridge", Usage: "`PATH` of the stopped bridge's data directory, or of its record as JSON", TakesFile: true},
			&cli.BoolFlag{Name: "no-bridge", Usage: "confirm that nobody has acted on a root or a payout that the source lacks"},
			&cli.StringSliceFlag{Name: "member", Usage: "`NAME=SIGNER@HOST:PORT` of each new replica (default: the source's voters)"},
			&cli.StringSliceFlag{Name: "signer", Usage: "`ADDRESS` of each signer of the bridge's roots, if the set changed after the source"},
			&cli.BoolFlag{Name: "committed-only", Usage: "skip the last second of a data directory's log, which a majority may have replaced"},
			cliutil.NewJSONFlag(),
		},
		Action: func(_ context.Context, command *cli.Command) error {
			options, err := loadRestoreOptions(command)
			if err != nil {
				return err
			}
			report, err := backup.Restore(options)
			if err != nil {
				return err
			}
			return cliutil.Print(command, report, func(table *cliutil.Table) { addRestoreRows(table, &report, options.OutputPath) })
		},
	}
}

func loadRestoreOptions(command *cli.Command) (options backup.RestoreOptions, err error) {
	options.SourcePath, options.OutputPath = command.String("source"), command.String("output")
	options.CommittedOnly = command.Bool("committed-only")
	recordPath := command.String("bridge")
	if (recordPath == "") != command.Bool("no-bridge") {
		return options, errors.New("exactly one of --bridge and --no-bridge is required: without the bridge's record, a restore can pay a bond twice")
	}
	for _, text := range command.StringSlice("member") {
		name, rest, _ := strings.Cut(text, "=")
		signer, address, _ := strings.Cut(rest, "@")
		member := replica.Member{Name: name, Address: address}
		if err := member.Signer.UnmarshalText([]byte(signer)); err != nil {
			return options, fmt.Errorf("--member %q: expected NAME=SIGNER@HOST:PORT: %w", text, err)
		}
		options.Members = append(options.Members, member)
	}
	options.Signers = make([]protocol.Address, len(command.StringSlice("signer")))
	for index, text := range command.StringSlice("signer") {
		if err := options.Signers[index].UnmarshalText([]byte(text)); err != nil {
			return options, fmt.Errorf("--signer %q: %w", text, err)
		}
	}
	if options.Domain, err = config.LoadGenesis(config.Path(command.String("genesis"))); err != nil {
		return options, err
	}
	if options.Record.GenesisHash = options.Domain.GenesisHash; recordPath != "" {
		options.Record, err = backup.LoadRecord(recordPath, options.Domain.GenesisHash)
	}
	return options, err
}

func addRestoreRows(table *cliutil.Table, report *backup.RestoreReport, outputPath string) {
	source, restored := &report.Source, &report.Restored
	table.AddRow("", "SOURCE", "RESTORED")
	table.AddRow("resolved epoch", source.ResolvedEpoch, restored.ResolvedEpoch)
	table.AddRow("pending claims", source.PendingClaimCount, restored.PendingClaimCount)
	table.AddRow("deposits", source.DepositCount, restored.DepositCount)
	table.AddRow("eliminations", source.Ledger.EliminatedCount, restored.Ledger.EliminatedCount)
	table.AddRow("payouts", source.PayoutCount, restored.PayoutCount)
	table.AddRow("held", source.Ledger.Held, restored.Ledger.Held)
	table.AddRow()
	table.AddRow("REPLICA", "ADDRESS", "NEW DATA DIRECTORY")
	for _, member := range report.Members {
		table.AddRow(member.Name, member.Address, filepath.Join(outputPath, member.Name))
	}
}
