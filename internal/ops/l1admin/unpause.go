package l1admin

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// UnpausePortal verifies the roots first: the portal's delay runs during a pause, so a false withdrawal would be paid
// right after the call. A paused portal accepts no proof, so a root after the verified block gets the whole delay.
func (s *Session) UnpausePortal(
	ctx context.Context, contracts *l1.Contracts, openRollup func() (*opstack.Client, error), verifiedEpoch uint64,
) (result ControlResult, _ error) {
	ctx = l1.WithQuotaWait(ctx)
	sequence, err := s.Wallet.StartSequence(ctx)
	if err != nil {
		return result, err
	}
	block, err := waitForBlockAfter(ctx, s.Client, sequence.Block)
	if err != nil {
		return result, err
	}
	contracts = contracts.AtBlock(block)
	summary, summaryError := s.Arbiter.GetSummary(ctx)
	isPaused, pausedError := contracts.IsPaused(ctx)
	isRespected, respectedError := contracts.IsRespected(ctx)
	call, callError := contracts.NewUnpauseCall(ctx)
	bridgeError := checkBridgeIsActive(summary)
	switch err := errors.Join(summaryError, pausedError, respectedError, callError, bridgeError); {
	case err != nil:
		return result, err
	case !isRespected:
		return result, errors.New("the portal trusts the roots of another deployment; finish `arbiter l1 deploy` first")
	}
	rollup, err := openRollup()
	if err != nil {
		return result, err
	}
	defer rollup.Close()
	switch err := s.verifyAllGames(ctx, contracts, rollup, verifiedEpoch); {
	case err != nil:
		return result, err
	case !isPaused: // The call could end a pause that begins before its block.
		return ControlResult{Block: block}, nil
	case call.From != s.Wallet.Address():
		return ControlResult{RemainingCall: &call}, nil
	}
	receipt, err := sequence.Send(ctx, call.Call)
	if err != nil {
		return result, err
	}
	return ControlResult{Call: call.Call, TransactionHash: receipt.TxHash}, contracts.CheckPaused(ctx, receipt, false)
}

// waitForBlockAfter returns the number of a recent block after previous, which shows that the node follows the chain.
func waitForBlockAfter(ctx context.Context, node *l1.Client, previous *big.Int) (block *big.Int, err error) {
	err = service.WaitUntil(ctx, PollInterval, func() error {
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

// verifyAllGames returns an error unless every root on L1 is known to be correct. The caller vouches for pruned epochs
// up to verifiedEpoch.
func (s *Session) verifyAllGames(
	ctx context.Context, contracts *l1.Contracts, rollup *opstack.Client, verifiedEpoch uint64,
) error {
	var prunedEpochs []protocol.Uint64
	findings, err := contracts.VerifyGames(ctx, l1.RootSources{
		Rollup: rollup, Arbiter: s.Arbiter,
		ReportPruned: func(epoch protocol.Uint64) {
			if uint64(epoch) > verifiedEpoch {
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
