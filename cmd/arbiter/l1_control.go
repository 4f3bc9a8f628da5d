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

// pausePortal succeeds only if the portal reports that it is paused.
func pausePortal(ctx context.Context, s *l1Session) error {
	// A node that lags can still broadcast a pause.
	contracts, err := s.Client.FindContracts(ctx, s.Domain, s.Portal)
	if err != nil {
		return err
	}
	route, routeError := contracts.FindPauseRoute(ctx, s.wallet)
	head, headError := s.Client.GetHead(ctx)
	isPaused, pausedError := contracts.IsPaused(ctx)
	if err := errors.Join(routeError, headError, pausedError); err != nil {
		return err
	}
	if isPaused && route.IsExhausted(head) {
		return errors.Join(l1.CheckHeadAge(head),
			printWithoutTransaction(s, "The portal is already paused in L1 block %d.", head.Number))
	}
	if _, err := route.Simulate(ctx); errors.Is(err, l1.ErrPauseIneffective) {
		return err
	}
	call, err := route.NewCall(ctx, s.command.String("note"))
	if err != nil {
		return err
	}
	receipt, err := s.wallet.Send(ctx, call)
	if err == nil {
		err = contracts.CheckPaused(ctx, receipt, true)
	}
	if err != nil {
		return err
	}
	return s.printCall(call, receipt.TxHash)
}

func printWithoutTransaction(s *l1Session, format string, arguments ...any) error {
	return cliutil.Print(s.command, map[string]any{"transactionHash": nil}, func(table *cliutil.Table) {
		table.AddRow(fmt.Sprintf(format, arguments...))
	})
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

// unpausePortal verifies the roots first: the portal's delay runs during a pause, so a false withdrawal would be paid
// right after the call. A paused portal accepts no proof, so a root after the verified block gets the whole delay.
func unpausePortal(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	ctx = l1.WithQuotaWait(ctx)
	sequence, err := s.wallet.StartSequence(ctx)
	if err != nil {
		return err
	}
	block, err := l1admin.WaitForBlockAfter(ctx, s.Client, sequence.Block)
	if err != nil {
		return err
	}
	contracts = contracts.AtBlock(block)
	summary, summaryError := s.getSummary(ctx)
	isPaused, pausedError := contracts.IsPaused(ctx)
	isRespected, respectedError := contracts.IsRespected(ctx)
	call, callError := contracts.NewUnpauseCall(ctx)
	bridgeError := l1admin.CheckBridgeIsActive(summary)
	switch err := errors.Join(summaryError, pausedError, respectedError, callError, bridgeError); {
	case err != nil:
		return err
	case !isRespected:
		return errors.New("the portal trusts the roots of another deployment; finish `arbiter l1 deploy` first")
	}
	rollup, err := s.newRollupClient()
	if err != nil {
		return err
	}
	defer rollup.Close()
	switch err := s.VerifyAllGames(ctx, contracts, rollup, s.command.Uint64("verified-epoch")); {
	case err != nil:
		return err
	case !isPaused: // The call could end a pause that begins before its block.
		return printWithoutTransaction(s, "The portal is not paused in L1 block %d.", block)
	case call.From != s.wallet.Address():
		return reportRemainingCalls(s.command, call)
	}
	receipt, err := sequence.Send(ctx, call.Call)
	if err == nil {
		err = contracts.CheckPaused(ctx, receipt, false)
	}
	if err != nil {
		return err
	}
	return s.printCall(call.Call, receipt.TxHash)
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
			return service.WaitUntil(ctx, l1PollInterval, func() error {
				return contracts.CheckSignersFinalized(ctx, signers)
			})
		}),
	}
}

func changeL1Signers(ctx context.Context, s *l1Session, contracts *l1.Contracts, signers []protocol.Address) error {
	outgoing, outgoingError := openSigners(ctx, s.command.StringSlice("old-key"))
	progress, progressError := contracts.GetProgress(ctx, nil)
	if err := errors.Join(outgoingError, progressError); err != nil {
		return err
	}
	if protocol.AreSignersEqual(signers, progress.Signers) {
		s.printProgress("The contracts already have these signers.")
		return nil
	}
	change, err := s.SignSignerChange(ctx, progress, signers, outgoing)
	if err != nil {
		return err
	}
	return s.sendAndPrint(ctx, contracts.NewSignersCall(change))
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
