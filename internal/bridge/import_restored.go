package bridge

import (
	"context"
	"fmt"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const secondRestoreAdvice = "Do not resume: stop the cluster, and restore it with this bridge's record"

// ReconcileRestore handles what a stopped bridge of a restored deployment has recorded besides its releases. It follows
// ImportReleases, because a denial refuses those. It does nothing for the bridge of another deployment.
func ReconcileRestore(
	ctx context.Context, arbiter *client.Client, signer protocol.DigestSigner, settings Config,
) error {
	source, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	target, err := arbiter.GetDomain(ctx)
	if err != nil || source.GenesisHash != target.GenesisHash {
		return err
	}
	record, err := ReadRecord(string(settings.DataDir), source.GenesisHash)
	if err != nil {
		return err
	}
	return submitter{domain: target, arbiter: arbiter, signer: signer}.reconcileRecord(ctx, &record)
}

// reconcileRecord repeats the denial of record, and fails if the arbiter lacks one of its payouts.
func (s submitter) reconcileRecord(ctx context.Context, record *protocol.BridgeRecord) error {
	summary, err := s.arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	if epoch := summary.Bridge.Merge(record.Bridge).DeniedEpoch; epoch != summary.Bridge.DeniedEpoch {
		denial := protocol.BridgeControl{Action: protocol.BridgeDeny, Epoch: epoch}
		if err := s.arbiter.ControlBridge(ctx, s.signer, denial); err != nil {
			return fmt.Errorf("repeat the recorded denial of epoch %d: %w", epoch, err)
		}
	}
	var payouts []protocol.Payout
	listed := newPayoutSource(s.arbiter, func() protocol.Uint64 { return pageSize })
	err = listed.visitPages(ctx, 1, summary.PayoutCount, func(page []protocol.Payout) error {
		payouts = append(payouts, page...)
		return nil
	})
	if err != nil {
		return err
	}
	for index, executed := range record.Payouts {
		if index >= len(payouts) || !isSamePayout(executed, payouts[index]) {
			return fmt.Errorf("%w: it lacks payout %d to %s, so that bond can be paid again. %s",
				ErrContradiction, executed.Number, executed.Recipient, secondRestoreAdvice)
		}
	}
	return nil
}
