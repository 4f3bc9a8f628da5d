package main

import (
	"context"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newGovernanceCommand() *cli.Command {
	return &cli.Command{
		Name:        "governance",
		Usage:       "change parameters and signers, and revoke keys, with the governors' offline signatures",
		Description: "Draft a file, have the governors sign it, and submit it. See docs/runbooks/governance.md.",
		Commands: []*cli.Command{
			newGovernanceDraftCommand(), newGovernanceSignCommand(), newGovernanceSubmitCommand(),
			newGovernanceListCommand(), newGovernanceCancelCommand(),
		},
	}
}

func newGovernanceSignCommand() *cli.Command {
	genesisFlag := &cli.StringFlag{Name: "genesis", Usage: "genesis `FILE`", Required: true, TakesFile: true}
	return &cli.Command{
		Name:      "sign",
		Usage:     "add a governor's signature to a drafted file, without access to the deployment",
		ArgsUsage: "FILE",
		Flags:     append(cliutil.NewKeyFlags(genesisFlag), cliutil.NewJSONFlag()),
		Action:    signAction,
	}
}

func signAction(ctx context.Context, command *cli.Command) error {
	if command.NArg() != 1 {
		return fmt.Errorf("got %d arguments, expected the FILE to sign", command.NArg())
	}
	domain, err := config.LoadGenesis(config.Path(command.String("genesis")))
	if err != nil {
		return err
	}
	path := command.Args().First()
	action, err := governance.LoadFile(path, domain)
	if err != nil {
		return err
	}
	governor, err := cliutil.OpenSigner(ctx, command)
	if err != nil {
		return err
	}
	if err := governance.SignFile(ctx, path, domain, action, governor); err != nil {
		return err
	}
	return cliutil.Print(command, action, func(table *cliutil.Table) {
		addActionRows(table, action.Number, governance.DescribeAction(action, nil))
		table.AddRow("signed by", governor.Address().Hex())
		table.AddRow("signatures", len(action.Signatures))
	})
}

func newGovernanceSubmitCommand() *cli.Command {
	return &cli.Command{
		Name:      "submit",
		Usage:     "submit a signed file, or several copies that different governors have signed",
		ArgsUsage: "FILE...",
		Flags: cliutil.NewClientFlags(
			&cli.StringFlag{
				Name: "keystore", TakesFile: true, DefaultText: "a new random key",
				Usage: "keystore `FILE` of the sender; a key with a role, such as a guardian's, has reserved capacity",
			},
			&cli.StringFlag{Name: "password-file", Usage: "`FILE` with the keystore's password", TakesFile: true},
			cliutil.NewKeyURLFlag(),
		),
		Action: func(ctx context.Context, command *cli.Command) error {
			if cliutil.HasKey(command) {
				return cliutil.WithSigner(submitAction)(ctx, command)
			}
			return cliutil.WithClient(func(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
				return submitAction(ctx, command, arbiter, protocol.GenerateSigner())
			})(ctx, command)
		},
	}
}

func submitAction(
	ctx context.Context, command *cli.Command, arbiter *client.Client, sender protocol.DigestSigner,
) error {
	record, err := governance.SubmitFiles(ctx, arbiter, sender, command.Args().Slice())
	if err != nil {
		return err
	}
	if err := recordRules(ctx, command, arbiter); err != nil {
		return protocol.WrapUnknownOutcome(err, "action %d was accepted, but recording it failed", record.Number)
	}
	summary, err := arbiter.GetSummary(ctx)
	if err != nil {
		return protocol.WrapUnknownOutcome(err, "action %d was accepted, but reading its status failed", record.Number)
	}
	return cliutil.Print(command, record, func(table *cliutil.Table) {
		table.AddRow("action", record.Number)
		table.AddRow("status", describeActionStatus(record, summary.NowMs))
	})
}

func addActionRows(table *cliutil.Table, number protocol.Uint64, rows []governance.Row) {
	table.AddRow("action", number)
	for _, row := range rows {
		table.AddRow(row.Key, row.Value)
	}
}

func describeActionStatus(record *protocol.GovernanceRecord, nowMs protocol.Uint64) string {
	if record.Status != protocol.GovernancePending {
		return string(record.Status)
	}
	return fmt.Sprintf("pending, takes effect in %s", config.NewDurationFromMs(max(record.EffectiveMs, nowMs)-nowMs))
}

func newGovernanceListCommand() *cli.Command {
	return &cli.Command{
		Name:   "list",
		Usage:  "show the parameters in force and every accepted action",
		Flags:  cliutil.NewClientFlags(),
		Action: cliutil.WithClient(listActions),
	}
}

func listActions(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	cluster, err := governance.FetchCluster(ctx, arbiter)
	if err != nil {
		return err
	}
	records := cluster.History
	output := struct {
		protocol.Rules
		Actions []protocol.GovernanceRecord `json:"actions"`
	}{cluster.Rules, records}
	return cliutil.Print(command, output, func(table *cliutil.Table) {
		for _, row := range governance.DescribeParameters(&cluster.Rules.Parameters) {
			table.AddRow(row.Key, row.Value)
		}
		for index := range records {
			record := &records[index]
			table.AddRow()
			addActionRows(table, record.Number, cluster.DescribeRecord(record))
			table.AddRow("status", describeActionStatus(record, cluster.NowMs))
		}
	})
}
