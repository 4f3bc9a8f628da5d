package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/ops/audit"
	"arbiter/internal/platform/cliutil"
)

func newAuditCommand() *cli.Command {
	flags := cliutil.NewClientFlags()
	for _, flag := range flags {
		if timeout, ok := flag.(*cli.DurationFlag); ok {
			timeout.Value = 10 * time.Minute
		}
	}
	return &cli.Command{
		Name:        "audit",
		Usage:       "check the root chain, the evidence for every elimination and every payout",
		Description: "Exits with a non-zero status on any violation. Only --network pins the genesis and the signers.",
		Flags:       flags,
		Action: cliutil.WithClient(func(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
			report, err := runAudit(ctx, command, arbiter)
			if err == nil {
				err = cliutil.Print(command, report, func(table *cliutil.Table) { addAuditRows(table, &report) })
			}
			if err == nil && len(report.Violations) > 0 {
				return fmt.Errorf("the audit found %d violations", len(report.Violations))
			}
			return err
		}),
	}
}

func runAudit(ctx context.Context, command *cli.Command, arbiter *client.Client) (audit.Report, error) {
	network, networkErr := cliutil.LoadNetwork(command)
	domain, domainErr := arbiter.GetDomain(ctx)
	reported, configErr := arbiter.GetConfig(ctx)
	if err := cmp.Or(networkErr, domainErr, configErr); err != nil {
		return audit.Report{}, err
	}
	if len(network.Signers) == 0 {
		network.Signers = reported.Signers
	}
	source, err := client.New(client.Options{Endpoints: network.ArbiterURLs, GenesisHash: domain.GenesisHash, SkipCertificateVerification: true})
	if err != nil {
		return audit.Report{}, err
	}
	defer source.Close()
	return audit.Run(ctx, source, domain, network.Signers)
}

func addAuditRows(table *cliutil.Table, report *audit.Report) {
	table.AddRow("roots", report.Summary.ResolvedEpoch)
	table.AddRow("deposits", report.Summary.DepositCount)
	table.AddRow("eliminations", report.Summary.Ledger.EliminatedCount)
	table.AddRow("payouts", report.Summary.PayoutCount)
	table.AddRow("unverified", len(report.Unverified))
	table.AddRow("violations", len(report.Violations))
	if len(report.Unverified)+len(report.Violations) > 0 {
		table.AddRow()
	}
	for _, finding := range report.Unverified {
		table.AddRow("unverified", finding.Subject, finding.Number, finding.Detail)
	}
	for _, finding := range report.Violations {
		table.AddRow("VIOLATION", finding.Subject, finding.Number, finding.Detail)
	}
}
