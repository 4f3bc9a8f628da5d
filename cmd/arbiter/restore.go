package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/node/archive"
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
		Description: "First stop every old replica for good, then the bridges. See docs/runbooks/restore.md.",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "genesis", Usage: "genesis `FILE`", Required: true, TakesFile: true},
			&cli.StringFlag{
				Name: "source", Required: true, TakesFile: true,
				Usage: "`URL` of an archive, or path of a backup or of a stopped replica's data directory",
			},
			&cli.StringFlag{Name: "cluster-id", Usage: "`ID` of the cluster to restore, if the archive has several"},
			&cli.Uint64Flag{
				Name: "until-index", HideDefault: true,
				Usage: "`INDEX` of the last log entry to take from the archive, which accepts the loss of later ones",
			},
			&cli.StringFlag{
				Name: "output", Usage: "new `DIR` for one data directory per replica", Required: true, TakesFile: true,
			},
			&cli.StringSliceFlag{
				Name: "bridge", TakesFile: true,
				Usage: "`PATH` of a stopped bridge's data directory, or of its record as JSON; one per bridge",
			},
			&cli.BoolFlag{
				Name:  "no-bridge",
				Usage: "confirm that the source has every root, payout and governance action that matters",
			},
			&cli.StringSliceFlag{
				Name: "governance", Usage: "signed `FILE` of each governance action after the source", TakesFile: true,
			},
			&cli.Uint64SliceFlag{
				Name:  "applied",
				Usage: "`NUMBER` of each action whose notice period had ended, if no record shows that",
			},
			&cli.Uint64SliceFlag{
				Name:  "pending",
				Usage: "`NUMBER` of each action whose change was still pending at a later revocation",
			},
			newDeploymentDirectoryFlag(),
			&cli.BoolFlag{
				Name:  "no-operator-record",
				Usage: "confirm that the directory of init is lost, and that you will repeat the revocations",
			},
			&cli.StringSliceFlag{
				Name: "member", Usage: "`NAME=SIGNER@HOST:PORT` of each new replica (default: the source's voters)",
			},
			&cli.StringSliceFlag{
				Name:  "signer",
				Usage: "`ADDRESS` of each signer of the bridge's roots, if the set changed after the source",
			},
			&cli.BoolFlag{
				Name:  "keep-signers",
				Usage: "confirm that no old replica can ever start again, so that its key may run on a new host",
			},
			&cli.BoolFlag{
				Name:  "never-started",
				Usage: "confirm that no replica has ever run with a --member key that the source lacks",
			},
			&cli.BoolFlag{
				Name:  "committed-only",
				Usage: "skip the last second of a data directory's log, which a majority may have replaced",
			},
			&cli.BoolFlag{
				Name:  "trust-unlinked-roots",
				Usage: "confirm that recorded roots without checkpoints belong to one chain",
			},
			newL1URLFlag(),
			cliutil.NewJSONFlag(),
		},
		Action: func(ctx context.Context, command *cli.Command) error {
			options, err := loadRestoreOptions(command)
			if err != nil {
				return err
			}
			if options.Domain.Vault != nil {
				ctx := l1.WithQuotaWait(ctx)
				contracts, err := findVault(ctx, command, config.Network{}, options.Domain)
				if err != nil {
					return err
				}
				if err := options.LoadVault(ctx, contracts); err != nil {
					return err
				}
			}
			report, err := backup.Restore(ctx, options)
			if err != nil {
				return err
			}
			return cliutil.Print(command, report, func(table *cliutil.Table) {
				addRestoreRows(table, &report, options.OutputPath)
			})
		},
	}
}

func loadRestoreOptions(command *cli.Command) (options backup.RestoreOptions, err error) {
	options.SourcePath = command.String("source")
	options.OutputPath = command.String("output")
	options.KeepsSigners = command.Bool("keep-signers")
	options.HasNeverStarted = command.Bool("never-started")
	options.CommittedOnly = command.Bool("committed-only")
	options.TrustsUnlinkedRoots = command.Bool("trust-unlinked-roots")
	options.UntilIndex = command.Uint64("until-index")
	if command.IsSet("until-index") && options.UntilIndex == 0 {
		return options, errors.New("--until-index is 0, expected at least 1")
	}
	if command.IsSet("cluster-id") {
		if err := options.ClusterID.UnmarshalText([]byte(command.String("cluster-id"))); err != nil {
			return options, fmt.Errorf("--cluster-id: %w", err)
		}
	}
	if command.IsSet("bridge") == command.Bool("no-bridge") {
		return options, errors.New("exactly one of --bridge and --no-bridge is required: " +
			"without the bridge's record, a restore can pay a bond twice")
	}
	for _, text := range command.StringSlice("member") {
		name, rest, _ := strings.Cut(text, "=")
		signerText, address, _ := strings.Cut(rest, "@")
		signer, err := config.ParseAddress(signerText)
		if err != nil {
			return options, fmt.Errorf("--member %q: expected NAME=SIGNER@HOST:PORT: %w", text, err)
		}
		options.Members = append(options.Members, replica.Member{Name: name, Address: address, Signer: signer})
	}
	for _, text := range command.StringSlice("signer") {
		signer, err := config.ParseAddress(text)
		if err != nil {
			return options, fmt.Errorf("--signer: %w", err)
		}
		options.Signers = append(options.Signers, signer)
	}
	for _, number := range command.Uint64Slice("applied") {
		if slices.Contains(command.Uint64Slice("pending"), number) {
			return options, fmt.Errorf("action %d is named by both --applied and --pending", number)
		}
		notice := backup.NoticeStatus{Number: protocol.Uint64(number), HasEnded: true}
		options.Notices = append(options.Notices, notice)
	}
	for _, number := range command.Uint64Slice("pending") {
		options.Notices = append(options.Notices, backup.NoticeStatus{Number: protocol.Uint64(number)})
	}
	err = loadRestoreFiles(command, &options)
	return options, err
}

func loadRestoreFiles(command *cli.Command, options *backup.RestoreOptions) (err error) {
	options.Domain, err = config.LoadGenesis(config.Path(command.String("genesis")))
	if err != nil {
		return err
	}
	options.Deployment, err = findDeployment(command, options.Domain)
	if err != nil {
		if !command.Bool("no-operator-record") {
			return fmt.Errorf("%w: without %s a restore can undo revocations; pass the directory that init wrote as "+
				"--network, or --no-operator-record if it is lost", err, backup.OperatorRecordName)
		}
		options.Deployment = nil
	}
	options.Records, err = backup.LoadRecords(command.StringSlice("bridge"), options.Domain.GenesisHash)
	if err != nil {
		return err
	}
	return options.LoadActions(command.StringSlice("governance"))
}

func addRestoreRows(table *cliutil.Table, report *backup.RestoreReport, outputPath string) {
	source, restored := &report.Source, &report.Restored
	if report.Archive != nil {
		addArchiveRows(table, report.Archive)
	}
	table.AddRow("", "SOURCE", "RESTORED")
	table.AddRow("resolved epoch", source.ResolvedEpoch, restored.ResolvedEpoch)
	table.AddRow("submissions", source.SubmissionCount, restored.SubmissionCount)
	table.AddRow("pending claims", source.PendingClaimCount, restored.PendingClaimCount)
	table.AddRow("deposits", source.DepositCount, restored.DepositCount)
	table.AddRow("eliminations", source.Ledger.EliminatedCount, restored.Ledger.EliminatedCount)
	table.AddRow("payouts", source.PayoutCount, restored.PayoutCount)
	table.AddRow("held", source.Ledger.Held, restored.Ledger.Held)
	table.AddRow("releases", source.ReleaseCount, restored.ReleaseCount)
	table.AddRow("bridge paused", source.Bridge.Paused, restored.Bridge.Paused)
	table.AddRow("rule version", source.RuleVersion, restored.RuleVersion)
	table.AddRow("governance actions", source.GovernanceCount, restored.GovernanceCount)
	table.AddRow("denied from epoch", source.Bridge.DeniedEpoch, restored.Bridge.DeniedEpoch)
	table.AddRow("revoked certificates", "", len(report.RevokedCertificates))
	table.AddRow()
	addRestoreNotes(table, report)
	table.AddRow()
	table.AddRow("REPLICA", "ADDRESS", "NEW DATA DIRECTORY")
	for _, member := range report.Members {
		table.AddRow(member.Name, member.Address, filepath.Join(outputPath, member.Name))
	}
}

func addArchiveRows(table *cliutil.Table, report *archive.Report) {
	table.AddRow("archived cluster", report.ClusterID)
	table.AddRow("snapshot at entry", report.SnapshotIndex)
	table.AddRow("last entry", fmt.Sprintf("%d of term %d", report.Last.Index, report.Last.Term))
	table.AddRow("archived at", report.LastWrittenAt.Format("2006-01-02 15:04:05.000 MST"))
	table.AddRow("state hash", report.Last.StateHash)
	if report.OmittedEntryCount > 0 {
		table.AddRow("omitted entries", report.OmittedEntryCount)
	}
	for _, key := range report.DamagedObjects {
		table.AddRow("damaged, not needed", key)
	}
	for _, key := range report.DivergedSegments {
		table.AddRow("from a diverged voter", key)
	}
	if !report.IsEndConfirmed() {
		table.AddRow("Without an intact head, the last segments can be missing unnoticed. Check the time above.")
	}
	table.AddRow()
}

// addRestoreNotes lists what the operator must check, because the inputs may not show it.
func addRestoreNotes(table *cliutil.Table, report *backup.RestoreReport) {
	restored := &report.Restored
	var freezeNumber protocol.Uint64
	for index := range report.Actions {
		action := &report.Actions[index]
		status := fmt.Sprintf("Action %d is %s.", action.Number, describeActionStatus(action, restored.NowMs))
		if action.Status == protocol.GovernancePending {
			table.AddRow(fmt.Sprintf("%s If it had taken effect, restore with --applied %d.", status, action.Number))
		} else if action.Number > report.Source.GovernanceCount {
			table.AddRow(status)
		}
		if action.Revoke != nil && action.Revoke.Compromised {
			freezeNumber = action.Number
		}
	}
	if restored.FrozenUntilMs > restored.NowMs {
		table.AddRow(fmt.Sprintf("Nothing resolves for %s. If that freeze had ended, restore with --applied %d.",
			config.NewDurationFromMs(restored.FrozenUntilMs-restored.NowMs), freezeNumber))
	}
	if report.ReopenedEpoch != 0 {
		table.AddRow(fmt.Sprintf("Epoch %d is contested anew: nothing shows that its resolution was committed.",
			report.ReopenedEpoch))
	}
	if report.RequiresOldHosts {
		table.AddRow("The signers are unchanged, so a majority must start on their old hosts. " +
			"For new hosts, follow `arbiter init --replace-signers`.")
	}
	if restored.Bridge.Paused {
		table.AddRow(fmt.Sprintf("Releases are paused: %q. Resume only once each of these causes has ended.",
			restored.Bridge.Note))
	}
	table.AddRow("Repeat any revocation, denial or pause from another machine that no record or source has.")
}
