package l1admin

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const pollInterval = 500 * time.Millisecond

// WaitForBlockAfter returns the number of a recent block after previous, which shows that the node follows the chain.
func WaitForBlockAfter(ctx context.Context, node *l1.Client, previous *big.Int) (block *big.Int, err error) {
	err = service.WaitUntil(ctx, pollInterval, func() error {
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

// VerifyAllGames returns an error unless every root on L1 is known to be correct. The caller vouches for pruned epochs
// up to verifiedEpoch.
func (s *Session) VerifyAllGames(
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

// CheckBridgeIsActive returns an error if a monitor or a guardian has called the deployment's roots into question.
func CheckBridgeIsActive(summary protocol.Summary) error {
	switch {
	case summary.Bridge.DeniedEpoch != 0:
		return fmt.Errorf("a guardian has denied the root of epoch %d, so the portal must move to a new deployment",
			summary.Bridge.DeniedEpoch)
	case summary.Bridge.Paused:
		return errors.New("the bridge is paused: run `arbiter audit`, and then `arbiter bridge resume`")
	}
	return nil
}
