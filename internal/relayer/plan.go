package relayer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

// Either batch takes less than 3,000,000 gas.
const (
	rootBatchSize   = 16
	payoutBatchSize = 100
)

// payoutReadTimeout applies only in a round that also has a root to send.
const payoutReadTimeout = time.Second

// source is the part of *client.Client that the relayer reads.
type source interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetRoot(ctx context.Context, epoch protocol.Uint64) (*protocol.Root, error)
	GetSignerChanges(ctx context.Context) ([]protocol.SignerChange, error)
	GetPayouts(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Payout], error)
	GetPayoutCertificate(ctx context.Context, payoutCount protocol.Uint64) (*protocol.PayoutCertificate, error)
}

// planCalls returns the calls that bring L1 closer to the arbiter. It can return calls together with an error.
func (r *relayer) planCalls(ctx context.Context, contracts *l1.Contracts) ([]l1.Call, error) {
	changes, err := r.arbiter.GetSignerChanges(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the signer changes: %w", err)
	}
	// A signer change goes alone, because it decides which certificates are valid.
	change, signersError := selectSignerChange(contracts.Domain, r.progress, changes)
	if change != nil {
		return []l1.Call{contracts.NewSignersCall(*change)}, nil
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
	rootCalls, rootsError := r.planRoots(ctx, contracts, summary)
	payoutCalls, payoutsError := r.planPayouts(ctx, contracts, summary, len(rootCalls) > 0)
	return slices.Concat(rootCalls, payoutCalls), errors.Join(signersError, rootsError, payoutsError)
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

// planRoots reads single roots instead of a page, because replicas serve those first under load.
func (r *relayer) planRoots(ctx context.Context, contracts *l1.Contracts, summary protocol.Summary) ([]l1.Call, error) {
	var roots []protocol.Root
	first := protocol.Uint64(r.progress.NextEpoch)
	for epoch := first; epoch <= summary.ResolvedEpoch && len(roots) < rootBatchSize; epoch++ {
		root, err := r.arbiter.GetRoot(ctx, epoch)
		if err != nil {
			return nil, fmt.Errorf("read the root of epoch %d: %w", epoch, err)
		}
		if root == nil {
			break
		}
		// Each further signature would cost gas.
		root.Signatures = protocol.SelectMajority(contracts.Domain.HashRoot(*root), root.Signatures, r.progress.Signers)
		roots = append(roots, *root)
	}
	if len(roots) == 0 {
		return nil, nil
	}
	return []l1.Call{contracts.NewRootsCall(roots...)}, nil
}

func (r *relayer) planPayouts(
	ctx context.Context, contracts *l1.Contracts, summary protocol.Summary, isRootWaiting bool,
) ([]l1.Call, error) {
	creditedCount := protocol.Uint64(r.progress.PayoutCount)
	// Anyone can cause payouts at about their cost in gas, so they must not take the ETH that roots need.
	if contracts.Domain.Vault == nil || creditedCount == summary.PayoutCount || r.checkReserve() != nil {
		return nil, nil
	}
	if isRootWaiting {
		// Replicas under load serve pages last, and the root must not wait for that.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, payoutReadTimeout)
		defer cancel()
	}
	page, err := r.arbiter.GetPayouts(ctx, creditedCount+1, payoutBatchSize)
	if err != nil {
		return nil, fmt.Errorf("read the payouts: %w", err)
	}
	payoutCount := creditedCount + protocol.Uint64(len(page.Items))
	certificate, err := r.arbiter.GetPayoutCertificate(ctx, payoutCount)
	if err != nil {
		return nil, fmt.Errorf("read the certificate of %d payouts: %w", payoutCount, err)
	}
	if certificate == nil {
		return nil, fmt.Errorf("the arbiter has no certificate of %d payouts", payoutCount)
	}
	return []l1.Call{contracts.NewPayoutsCall(page.Items, *certificate)}, nil
}
