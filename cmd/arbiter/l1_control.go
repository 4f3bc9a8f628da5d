package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/ops/l1admin"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func newL1PauseCommand() *cli.Command {
	return &cli.Command{
		Name:  "pause",
		Usage: "stop all withdrawals at the portal, with a guardian's or a monitor's key",
		Flags: newL1Flags(time.Hour, cliutil.NewKeyFlags(
			&cli.StringFlag{Name: "note", Usage: "public `TEXT` that says why"},
		)...),
		Action: withL1Session(pausePortal),
	}
}

func pausePortal(ctx context.Context, s *l1Session) error {
	result, err := s.PausePortal(ctx, s.command.String("note"))
	if err != nil {
		return err
	}
	return printControlResult(s, result, "already paused")
}

// printControlResult takes the state of a portal that has needed no transaction.
func printControlResult(s *l1Session, result l1admin.ControlResult, state string) error {
	switch {
	case result.RemainingCall != nil:
		return reportRemainingCalls(s.command, *result.RemainingCall)
	case result.Block == nil:
		return s.printCall(result.Call, result.TransactionHash)
	}
	err := cliutil.Print(s.command, map[string]any{"transactionHash": nil}, func(table *cliutil.Table) {
		table.AddRow(fmt.Sprintf("The portal is %s in L1 block %d.", state, result.Block))
	})
	return errors.Join(result.StaleHeadError, err)
}

func newL1UnpauseCommand() *cli.Command {
	return &cli.Command{
		Name:  "unpause",
		Usage: "let the portal process withdrawals again, with the key of its owner",
		Flags: newL1Flags(time.Hour, cliutil.NewKeyFlags(newRollupURLFlag(), &cli.Uint64Flag{
			Name: "verified-epoch", HideDefault: true,
			Usage: "`EPOCH` up to which you know the roots to be correct, if the rollup nodes have pruned them",
		})...),
		Action: withContracts(unpausePortal),
	}
}

func unpausePortal(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	if err := s.connectArbiter(ctx); err != nil {
		return err
	}
	result, err := s.UnpausePortal(ctx, contracts, s.newRollupClient, s.command.Uint64("verified-epoch"))
	if err != nil {
		return err
	}
	return printControlResult(s, result, "not paused")
}

func newL1SignersCommand() *cli.Command {
	return &cli.Command{
		Name:  "signers",
		Usage: "move the contracts to the keys of a restored cluster",
		Description: "A relayer follows `arbiter member` by itself. Only a restore needs this command.\n" +
			"Each keystore's password is in NAME.password beside it. --keystore only pays for the transaction.",
		Flags: newL1Flags(time.Hour, cliutil.NewKeyFlags(
			&cli.StringSliceFlag{
				Name: "old-key", Usage: "keystore `FILE` of each of a majority of the current signers",
				Required: true, TakesFile: true,
			},
			// Keystores instead of addresses: a set whose keys nobody holds would lock every bond for good.
			&cli.StringSliceFlag{
				Name: "new-key", Usage: "keystore `FILE` of each new signer", Required: true, TakesFile: true,
			},
			&cli.BoolFlag{Name: "wait", Usage: "return only once L1 has finalized the change"},
		)...),
		Action: withContracts(func(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
			incoming, err := openSigners(ctx, s.command.StringSlice("new-key"))
			if err != nil {
				return err
			}
			var signers []protocol.Address
			for _, signer := range incoming {
				signers = append(signers, signer.Address())
			}
			err = changeL1Signers(ctx, s, contracts, signers)
			if err != nil || !s.command.Bool("wait") {
				return err
			}
			s.printProgress("Waiting until L1 has finalized the change.")
			return service.WaitUntil(ctx, l1admin.PollInterval, func() error {
				return contracts.CheckSignersFinalized(ctx, signers)
			})
		}),
	}
}

func changeL1Signers(ctx context.Context, s *l1Session, contracts *l1.Contracts, signers []protocol.Address) error {
	outgoing, err := openSigners(ctx, s.command.StringSlice("old-key"))
	if err != nil {
		return err
	}
	call, receipt, err := s.ChangeSigners(ctx, contracts, signers, outgoing)
	if err != nil {
		return err
	} else if receipt == nil {
		s.printProgress("The contracts already have these signers.")
		return nil
	}
	return s.printCall(call, receipt.TxHash)
}

func openSigners(ctx context.Context, paths []string) (signers []protocol.DigestSigner, err error) {
	for _, path := range paths {
		signer, err := keys.NewFile(path).Open(ctx, nil)
		if err != nil {
			return nil, err
		}
		signers = append(signers, signer)
	}
	return signers, nil
}
