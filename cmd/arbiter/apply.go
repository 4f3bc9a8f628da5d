package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/ops/reconcile"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newApplyCommand() *cli.Command {
	options := reconcile.ApplyOptions{Gas: protocol.NewAmount(params.Ether / 2)}
	flags := cliutil.NewClientFlags(
		newL1URLFlag(),
		cliutil.NewTextFlag("gas", "`AMOUNT` to which a guardian or a service without gas is topped up",
			(*config.Amount)(&options.Gas)),
		&cli.StringFlag{
			Name: "keystore", Usage: "keystore `FILE` of the L1 owner, or without an L1 of the custodian",
			DefaultText: "that in admin/", TakesFile: true,
		},
		&cli.StringFlag{Name: "password-file", Usage: "`FILE` with the keystore's password", TakesFile: true},
		cliutil.NewKeyURLFlag(),
	)
	return &cli.Command{
		Name:      "apply",
		Usage:     "put the changes that init has written into effect",
		ArgsUsage: "[FILE...]",
		Description: "--network is the directory of init, and FILE is from governance draft --deployment.\n" +
			"It submits the action, changes the members, revokes certificates, deposits bonds, and on L1 sets the\n" +
			"pausers and sends gas. Running it again continues an interrupted run.",
		Flags: setDefaultTimeout(flags, time.Hour),
		Action: cliutil.WithClient(func(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
			options.ReportProgress = func(line string) { fmt.Fprintln(command.Root().ErrWriter, line) }
			if cliutil.HasKey(command) {
				payer, err := cliutil.OpenSigner(ctx, command)
				if err != nil {
					return err
				}
				options.Payer = payer
			}
			return applyDeployment(ctx, command, arbiter, options)
		}),
	}
}

func applyDeployment(
	ctx context.Context, command *cli.Command, arbiter *client.Client, options reconcile.ApplyOptions,
) (err error) {
	reconciler, err := loadReconciler(command, arbiter)
	if err != nil {
		return err
	}
	// Each step that gets past its preconditions calls ReportProgress or FindContracts.
	var mayHaveActed atomic.Bool
	reportProgress := options.ReportProgress
	options.ReportProgress = func(line string) {
		mayHaveActed.Store(true)
		reportProgress(line)
	}
	defer func() {
		if err != nil && mayHaveActed.Load() {
			err = protocol.WrapUnknownOutcome(err, "apply may have made some of its changes")
		}
	}()
	// A revocation is urgent, so it precedes everything that can fail for another reason.
	if command.NArg() > 0 {
		record, err := governance.SubmitFiles(ctx, arbiter, protocol.GenerateSigner(), command.Args().Slice())
		if err != nil {
			return err
		}
		options.ReportProgress(fmt.Sprintf("submitted action %d", record.Number))
		if err := recordRules(ctx, command, arbiter); err != nil {
			options.ReportProgress(err.Error()) // The last step repeats it.
		}
	}
	options.FindContracts = func(ctx context.Context) (*l1.Contracts, error) {
		mayHaveActed.Store(true)
		return findReconciledContracts(ctx, command, arbiter)
	}
	applyError := adviseRepetition(reconciler.Apply(ctx, options))
	if applyError == nil {
		applyError = pinNewSigners(command.Root().ErrWriter, reconciler.GetDirectory())
	}
	return errors.Join(applyError, recordRules(ctx, command, arbiter))
}

// loadReconciler reads the directory of --network. The error wraps deployment.ErrNotFound unless init has written it.
func loadReconciler(command *cli.Command, arbiter *client.Client) (*reconcile.Reconciler, error) {
	directory := command.String("network")
	info, err := os.Stat(directory)
	if err != nil {
		return nil, fmt.Errorf("%w: --network must be the directory that init wrote", deployment.ErrNotFound)
	}
	if !info.IsDir() {
		directory = filepath.Dir(directory)
	}
	return reconcile.New(directory, arbiter)
}

// findReconciledContracts returns nil if the deployment has no L1.
func findReconciledContracts(ctx context.Context, command *cli.Command, arbiter *client.Client) (*l1.Contracts, error) {
	network, networkError := cliutil.LoadNetwork(command)
	domain, domainError := arbiter.GetDomain(ctx)
	err := cmp.Or(networkError, domainError)
	if err != nil || (domain.Vault == nil && network.Portal == protocol.Address{}) {
		return nil, err
	}
	return findVault(ctx, command, network, domain)
}

// listDeploymentDifferences returns nothing where there is nothing to compare, unless --strict is set.
func listDeploymentDifferences(
	ctx context.Context, command *cli.Command, arbiter *client.Client,
) (differences reconcile.Differences, err error) {
	reconciler, err := loadReconciler(command, arbiter)
	if err == nil {
		reconciler.Contracts, err = findReconciledContracts(ctx, command, arbiter)
	}
	if err == nil {
		differences, err = reconciler.ListDifferences(ctx)
	}
	for _, absence := range []error{deployment.ErrNotFound, l1.ErrNotDeployed, governance.ErrRuleVersion1} {
		if errors.Is(err, absence) && !command.Bool("strict") {
			return nil, nil
		}
	}
	return differences, err
}
