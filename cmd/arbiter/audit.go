package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/audit"
	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/reconcile"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

func newAuditCommand() *cli.Command {
	flags := cliutil.NewClientFlags(
		newRollupURLFlag(),
		newL1URLFlag(),
		cliutil.NewTrustFlag(),
		&cli.BoolFlag{
			Name: "no-rollup", Usage: "report the roots as unverified instead of comparing them with the rollup",
		},
		&cli.BoolFlag{Name: "strict", Usage: "also exit with a non-zero status on any difference"},
	)
	return &cli.Command{
		Name:  "audit",
		Usage: "check every root against the rollup, the evidence for every elimination, and every payout",
		Description: "Exits with a non-zero status on any violation, and if a resolved root has no certificate.\n" +
			"Only --network pins the genesis and the signers. If it is the directory of init, the audit also lists\n" +
			"the differences between those files, the cluster and L1: signers, roles, certificates, pausers and gas.",
		Flags:  setDefaultTimeout(flags, 10*time.Minute),
		Before: cliutil.RequireSigners,
		Action: cliutil.WithClient(printAudit),
	}
}

func printAudit(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	ctx = l1.WithQuotaWait(ctx)
	report, auditError := runAudit(ctx, command, arbiter)
	if auditError != nil && len(report.Violations) == 0 {
		return auditError
	}
	differences, comparisonError := listDeploymentDifferences(ctx, command, arbiter)
	var failure error
	switch {
	case len(report.Violations) > 0:
		failure = fmt.Errorf("the audit found %d violations", len(report.Violations))
	case report.FirstUncertifiedEpoch > 0:
		failure = fmt.Errorf("the audit is incomplete: the root of epoch %d has no certificate; see arbiter status",
			report.FirstUncertifiedEpoch)
	case len(differences) > 0 && command.Bool("strict"):
		failure = fmt.Errorf("the audit found %d differences", len(differences))
	}
	output := struct {
		audit.Report
		Differences reconcile.Differences `json:"differences,omitzero"`
	}{report, differences}
	printError := cliutil.Print(command, output, func(table *cliutil.Table) {
		addAuditRows(table, &report)
		if len(differences) > 0 {
			table.AddRow()
		}
		for _, difference := range differences {
			table.AddRow("DIFFERENCE", difference.Subject, difference.Detail)
		}
	})
	return errors.Join(failure, auditError, comparisonError, printError)
}

func runAudit(ctx context.Context, command *cli.Command, arbiter *client.Client) (audit.Report, error) {
	network, networkErr := loadNetworkWithOverrides(command)
	domain, domainErr := arbiter.GetDomain(ctx)
	reported, configErr := arbiter.GetConfig(ctx)
	if err := cmp.Or(networkErr, domainErr, configErr); err != nil {
		return audit.Report{}, err
	}
	if len(network.Signers) == 0 {
		network.Signers = reported.Signers
	}
	endpoints := connect.Endpoints{ArbiterURLs: network.ArbiterURLs, ArbiterCA: network.ArbiterCA}
	source, err := endpoints.NewClient(client.Options{GenesisHash: domain.GenesisHash,
		SkipCertificateVerification: true})
	if err != nil {
		return audit.Report{}, err
	}
	defer source.Close()
	var rollup *opstack.Client
	if urls := findRollupURLs(command, network); len(urls) > 0 && !command.Bool("no-rollup") {
		rollup, err = connect.NewRollupClient(urls, network.ArbiterCA, &domain.Genesis)
		if err != nil {
			return audit.Report{}, err
		}
		defer rollup.Close()
	}
	checks := []audit.Check{audit.NewRollupCheck(source, rollup)}
	if domain.Vault != nil || network.Portal != (protocol.Address{}) {
		auditor := audit.ContractAuditor{Domain: domain, Arbiter: source, Rollup: rollup}
		auditor.FindContracts = func(ctx context.Context) (*l1.Contracts, error) {
			return findVault(ctx, command, network, domain)
		}
		checks = append(checks, auditor.CheckContracts)
	}
	if rollup == nil && !command.Bool("no-rollup") {
		checks = append(checks, checkNoRootResolved)
	}
	return audit.Run(ctx, source, domain, network.Signers, checks...)
}

// checkNoRootResolved fails an audit that would otherwise pass a wrong root for lack of a rollup node.
func checkNoRootResolved(_ context.Context, report *audit.Report) error {
	if report.Summary.ResolvedEpoch == 0 {
		return nil
	}
	return errors.New("the audit is incomplete: pass --rollup-url to compare the roots, or --no-rollup to omit that")
}

// findRollupURLs also finds the nodes of an existing chain, which only the manifest in the directory of init lists.
func findRollupURLs(command *cli.Command, network config.Network) []string {
	urls := network.GetRollupURLs()
	if loaded, err := deployment.Load(command.String("network")); err == nil && len(urls) == 0 {
		return loaded.GetChainURLs()
	}
	return urls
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
