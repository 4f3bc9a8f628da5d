package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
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
	contracts, err := s.client.FindContracts(ctx, s.domain, s.portal)
	if err != nil {
		return err
	}
	route, routeError := contracts.FindPauseRoute(ctx, s.wallet)
	head, headError := s.client.GetHead(ctx)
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
	block, err := waitForBlockAfter(ctx, s.client, sequence.Block)
	if err != nil {
		return err
	}
	contracts = contracts.AtBlock(block)
	summary, summaryError := s.getSummary(ctx)
	isPaused, pausedError := contracts.IsPaused(ctx)
	isRespected, respectedError := contracts.IsRespected(ctx)
	call, callError := contracts.NewUnpauseCall(ctx)
	switch err := errors.Join(summaryError, pausedError, respectedError, callError, checkBridgeIsActive(summary)); {
	case err != nil:
		return err
	case !isRespected:
		return errors.New("the portal trusts the roots of another deployment; finish `arbiter l1 deploy` first")
	}
	switch err := verifyAllGames(ctx, s, contracts); {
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

// waitForBlockAfter returns the number of a recent block after previous, which shows that the node follows the chain.
func waitForBlockAfter(ctx context.Context, node *l1.Client, previous *big.Int) (block *big.Int, err error) {
	err = service.WaitUntil(ctx, l1PollInterval, func() error {
		head, err := node.GetHead(ctx)
		if err != nil {
			return err
		}
		if err := l1.CheckHeadAge(head); err != nil {
			return service.MarkPermanent(err)
		}
		block = head.Number
		if block.Cmp(previous) <= 0 {
			return fmt.Errorf("the L1 node has no block after %d", previous)
		}
		return nil
	})
	return block, err
}

// verifyAllGames returns an error unless every root on L1 is known to be correct.
func verifyAllGames(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	rollup, err := s.newRollupClient()
	if err != nil {
		return err
	}
	defer rollup.Close()
	var prunedEpochs []protocol.Uint64
	findings, err := contracts.VerifyGames(ctx, l1.RootSources{
		Rollup: rollup, Arbiter: s.arbiter,
		ReportPruned: func(epoch protocol.Uint64) {
			if uint64(epoch) > s.command.Uint64("verified-epoch") {
				prunedEpochs = append(prunedEpochs, epoch)
			}
		},
	})
	if len(prunedEpochs) > 0 {
		findings = append(findings, fmt.Errorf("the rollup nodes have pruned epochs %d to %d, so their roots on L1 "+
			"can be wrong: pass an archive node as --rollup-url, or --verified-epoch %[2]d if correct nodes have "+
			"verified them before", slices.Min(prunedEpochs), slices.Max(prunedEpochs)))
	}
	return errors.Join(append(findings, err)...)
}

// checkBridgeIsActive returns an error if a monitor or a guardian has called the deployment's roots into question.
func checkBridgeIsActive(summary protocol.Summary) error {
	switch {
	case summary.Bridge.DeniedEpoch != 0:
		return fmt.Errorf("a guardian has denied the root of epoch %d, so the portal must move to a new deployment",
			summary.Bridge.DeniedEpoch)
	case summary.Bridge.Paused:
		return errors.New("the bridge is paused: run `arbiter audit`, and then `arbiter bridge resume`")
	}
	return nil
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
	// The next version is far below those of a restored cluster, whose own changes therefore remain acceptable.
	change := protocol.SignerChange{Version: protocol.Uint64(progress.SignerVersion + 1), Signers: signers}
	if protocol.AreSignersEqual(change.Signers, progress.Signers) {
		s.printProgress("The contracts already have these signers.")
		return nil
	}
	digest := s.domain.HashSigners(change.Version, change.Signers)
	for _, signer := range outgoing {
		signature, err := signer.SignDigestContext(ctx, digest)
		if err != nil {
			return fmt.Errorf("sign the change with %s: %w", signer.Address(), err)
		}
		change.Signatures = append(change.Signatures, signature)
	}
	if !s.domain.IsSignerChangeCertified(change, progress.Signers) {
		return fmt.Errorf("--old-key names no majority of the contracts' signers %v", progress.Signers)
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
