package relayer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

// The sender takes as many items of a batch as gas and funds allow. These limits bound only what a round reads.
const (
	maxRootCount   = protocol.MaxTransitionCount
	maxPayoutCount = 100
)

// payoutReadTimeout keeps a root from waiting for the end of a round. Replicas under load serve pages last.
const payoutReadTimeout = 3 * time.Second

// source is the part of *client.Client that the relayer reads.
type source interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetRoot(ctx context.Context, epoch protocol.Uint64) (*protocol.Root, error)
	GetTransitions(ctx context.Context, firstEpoch protocol.Uint64, limit int) ([]protocol.Transition, error)
	GetSignerChanges(ctx context.Context) ([]protocol.SignerChange, error)
	GetPayouts(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Payout], error)
	GetPayoutCertificate(ctx context.Context, payoutCount protocol.Uint64) (*protocol.PayoutCertificate, error)
}

// planBatches returns the batches that bring L1 closer to the arbiter. It can return some together with an error.
func (r *relayer) planBatches(ctx context.Context, contracts *l1.Contracts) ([]l1.Batch, error) {
	changes, err := r.arbiter.GetSignerChanges(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the signer changes: %w", err)
	}
	// A signer change goes alone, because it decides which certificates are valid.
	change, signersError := selectSignerChange(contracts.Domain, r.progress, changes)
	if change != nil {
		return []l1.Batch{l1.NewSingleBatch(contracts.NewSignersCall(*change))}, nil
	}

	summary, err := r.arbiter.GetSummary(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the arbiter's summary: %w", err)
	}
	r.metrics.recordBacklog(r.progress, summary, contracts.Domain.Vault != nil)
	if r.progress.NextEpoch > uint64(summary.ResolvedEpoch)+1 || r.progress.PayoutCount > uint64(summary.PayoutCount) {
		return nil, fmt.Errorf("the arbiter was rolled back: it has %d epochs and %d payouts, but L1 has %d and %d",
			summary.ResolvedEpoch, summary.PayoutCount, r.progress.NextEpoch-1, r.progress.PayoutCount)
	}
	var batches []l1.Batch
	if r.acceptsRoots && r.progress.NextEpoch <= uint64(summary.ResolvedEpoch) {
		batches = append(batches, r.newRootBatch(contracts, summary))
	}
	if contracts.Domain.Vault != nil && !summary.Bridge.Paused && r.progress.PayoutCount < uint64(summary.PayoutCount) {
		batches = append(batches, r.newPayoutBatch(contracts, summary))
	}
	return batches, signersError
}

// selectSignerChange returns the newest change that the relay contract accepts, or nil. It returns an error if the
// contract is outdated and accepts none.
func selectSignerChange(
	domain *protocol.Domain, progress l1.Progress, changes []protocol.SignerChange,
) (*protocol.SignerChange, error) {
	var err error
	for _, change := range slices.Backward(changes) {
		if uint64(change.Version) <= progress.SignerVersion {
			break
		}
		if domain.IsSignerChangeCertified(change, progress.Signers) {
			return &change, nil
		}
		if !protocol.AreSignersEqual(changes[len(changes)-1].Signers, progress.Signers) {
			err = fmt.Errorf("no majority of L1's signers has signed signer version %d: "+
				"run `arbiter l1 signers` with their keys", change.Version)
		}
	}
	return nil, err
}

func (r *relayer) newPayoutBatch(contracts *l1.Contracts, summary protocol.Summary) l1.Batch {
	creditedCount := protocol.Uint64(r.progress.PayoutCount)
	newCall := func(ctx context.Context, count int) (l1.Call, error) {
		ctx, cancel := context.WithTimeout(ctx, payoutReadTimeout)
		defer cancel()
		page, err := r.arbiter.GetPayouts(ctx, creditedCount+1, count)
		if err != nil {
			return l1.Call{}, fmt.Errorf("read the payouts: %w", err)
		}
		payoutCount := creditedCount + protocol.Uint64(len(page.Items))
		certificate, err := r.arbiter.GetPayoutCertificate(ctx, payoutCount)
		if err != nil {
			return l1.Call{}, fmt.Errorf("read the certificate of %d payouts: %w", payoutCount, err)
		}
		if certificate == nil {
			return l1.Call{}, fmt.Errorf("the arbiter has no certificate of %d payouts", payoutCount)
		}
		return contracts.NewPayoutsCall(page.Items, *certificate), nil
	}
	return l1.Batch{
		ID:    fmt.Sprintf("payouts from %d", creditedCount+1),
		Count: int(min(summary.PayoutCount-creditedCount, maxPayoutCount)), NewCall: newCall,
		// Anyone can cause payouts at about their cost in gas, so they must not take the ETH that roots need.
		Reserve: protocol.Amount(r.config.RootReserve),
	}
}
