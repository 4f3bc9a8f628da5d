package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/ops/l1admin"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newL1DeployCommand() *cli.Command {
	options := l1.DeployOptions{WithdrawalDelay: time.Hour}
	return &cli.Command{
		Name:  "deploy",
		Usage: "deploy the vault, the root relay and a portal, or attach them to --portal",
		Description: "Start the replicas first, and pass admin/l1-owner.json as --keystore.\n" +
			"Running it again resumes an interrupted run, updates who may pause the portal and how, continues the\n" +
			"roots after an upgrade of the portal, and replaces the root relay of the second version.",
		Flags: newL1Flags(2*time.Hour, cliutil.NewKeyFlags(
			cliutil.NewTextFlag("portal-balance",
				"`AMOUNT` that --keystore pays into a new portal: all ETH that exists on the rollup",
				(*config.Amount)(&options.PortalBalance)),
			cliutil.NewTextFlag("withdrawal-delay",
				"`DURATION` from proving to finalizing a withdrawal at a new portal, in which a monitor can pause it",
				(*config.Duration)(&options.WithdrawalDelay)),
			&cli.BoolFlag{
				Name: "trial", Destination: &options.IsTrial,
				Usage: "run beside an existing portal's fault proofs: deploy only the vault and the relay",
			},
			&cli.BoolFlag{
				Name: "reattach", Destination: &options.Reattaches,
				Usage: "take the portal back after an upgrade has selected a stock game type, and void those games",
			},
		)...),
		Action: withL1Session(func(ctx context.Context, s *l1Session) error {
			if err := s.FindTrialPortal(ctx); err != nil {
				return err
			}
			options.Domain = s.Domain
			options.Portal = s.Portal
			options.ReportCall = func(call l1.Call) { s.printProgress("sending %s", call.Description) }
			err := checkPortalFlags(s, options)
			if err == nil {
				err = s.connectArbiter(ctx)
			}
			if err == nil {
				err = s.PrepareDeployment(ctx, &options)
			}
			if err != nil {
				return err
			}
			contracts, remainingCalls, err := l1.Deploy(ctx, s.Wallet, options)
			switch {
			case errors.Is(err, l1.ErrNoPortalBalance):
				return fmt.Errorf("%w: pass --portal-balance, or attach to an existing --portal", err)
			case errors.Is(err, l1.ErrDetached):
				return fmt.Errorf("%w. To void those games and continue this deployment's roots, pass --reattach", err)
			case err != nil:
				return err
			case len(remainingCalls) > 0:
				return reportRemainingCalls(s.command, remainingCalls...)
			}
			delay, err := contracts.GetWithdrawalDelay(ctx)
			if err == nil && s.command.IsSet("withdrawal-delay") && delay != options.WithdrawalDelay {
				err = fmt.Errorf("--withdrawal-delay had no effect: the portal already has a delay of %s", delay)
			}
			return errors.Join(printL1Status(ctx, s, contracts), err)
		}),
	}
}

func checkPortalFlags(s *l1Session, options l1.DeployOptions) error {
	if options.Portal != (protocol.Address{}) {
		return cliutil.RejectFlags(s.command, "an existing portal", "portal-balance", "withdrawal-delay")
	}
	if options.IsTrial {
		return errors.New("--trial requires an existing --portal")
	}
	if options.PortalBalance.IsZero() {
		return nil
	}
	directory := s.command.String("network")
	if filepath.Ext(directory) == filepath.Ext(config.NetworkFileName) {
		directory = filepath.Dir(directory)
	}
	return l1admin.CheckPortalBalance(directory, options.PortalBalance)
}

// reportRemainingCalls prints calls that need another key, such as a multisignature wallet's, and returns an error.
func reportRemainingCalls(command *cli.Command, calls ...l1.AuthorizedCall) error {
	err := cliutil.Print(command, map[string]any{"remainingCalls": calls}, func(table *cliutil.Table) {
		table.AddRow("CALL", "FROM", "TO", "DATA")
		for _, call := range calls {
			table.AddRow(call.Description, call.From, call.To, call.Data)
		}
	})
	return errors.Join(err, errors.New(
		"the listed calls need other keys: send them in order, or run this command with each of those keys"))
}
