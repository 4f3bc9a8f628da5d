package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// historyEpochTimeout is the time for each resolved epoch in a scan that requests one claim after another.
const historyEpochTimeout = time.Second

// ExtendUncertifiedHistory is ExtendTrustedHistory for voters that were upgraded without a trusted history, and so
// certify nothing. A majority of nodes replaces the certificates: the history ends at a root that they have, and before
// the first one that they contradict.
func ExtendUncertifiedHistory(
	ctx context.Context, history *config.TrustedHistory, domain *protocol.Domain, voters []HistorySource,
	nodes []RootSource,
) error {
	var sources []HistorySource
	for _, voter := range voters {
		sources = append(sources, &uncertifiedSource{HistorySource: voter, domain: domain, nodes: nodes})
	}
	reached, err := readReachedSummary(ctx, voters, historyPageTimeout)
	if err != nil {
		return err
	}
	return extendHistory(ctx, history, sources, true, computeScanTimeout(reached))
}

// ExtendPartlyCertifiedHistory has the result of ExtendTrustedHistory, but needs no certificate after the last root
// that it adds. A wrong root never gets one.
func ExtendPartlyCertifiedHistory(
	ctx context.Context, history *config.TrustedHistory, domain *protocol.Domain, voters []HistorySource,
) error {
	reached, err := readReachedSummary(ctx, voters, historyPageTimeout)
	if err != nil {
		return err
	}
	var sources []HistorySource
	for _, voter := range voters {
		sources = append(sources, unlinkedPrefixSource{HistorySource: voter, domain: domain})
	}
	return extendHistory(ctx, history, sources, false, computeScanTimeout(reached))
}

func computeScanTimeout(reached protocol.Summary) time.Duration {
	return historyPageTimeout + time.Duration(reached.ResolvedEpoch)*historyEpochTimeout
}

// unlinkedPrefixSource is the history of one voter, as far as a trusted history needs it.
type unlinkedPrefixSource struct {
	HistorySource
	domain *protocol.Domain
}

// GetSummary returns the voter's summary. From rule version 3, ResolvedEpoch is the last epoch without checkpoints.
func (s unlinkedPrefixSource) GetSummary(ctx context.Context) (protocol.Summary, error) {
	summary, err := readSummary(ctx, s.HistorySource, historyPageTimeout)
	if err != nil || summary.RuleVersion < protocol.RuleVersion3 {
		return summary, err
	}
	roots, err := (&uncertifiedSource{HistorySource: s.HistorySource, domain: s.domain}).readRoots(ctx, summary)
	for _, root := range slices.Backward(roots) {
		requestContext, cancel := context.WithTimeout(ctx, historyPageTimeout)
		checkpoints, err := s.GetCheckpoints(requestContext, root.ClaimID)
		cancel()
		if err != nil || checkpoints == nil {
			return summary, err
		}
		summary.ResolvedEpoch--
	}
	return summary, err
}

// uncertifiedSource is the history of one voter, as far as the rollup nodes confirm it.
type uncertifiedSource struct {
	HistorySource
	domain *protocol.Domain
	nodes  []RootSource
	// roots starts at epoch 1. GetSummary sets it.
	roots []protocol.Root
}

// GetSummary returns the voter's summary, with the last confirmed epoch as ResolvedEpoch.
func (s *uncertifiedSource) GetSummary(ctx context.Context) (protocol.Summary, error) {
	summary, err := readSummary(ctx, s.HistorySource, historyPageTimeout)
	if err != nil {
		return summary, err
	}
	if s.roots, err = s.readRoots(ctx, summary); err != nil {
		return summary, err
	}
	summary.ResolvedEpoch, err = s.findConfirmedEpoch(ctx)
	return summary, err
}

// GetRoots requires a range that ends at or before the ResolvedEpoch of GetSummary.
func (s *uncertifiedSource) GetRoots(
	_ context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.Root], error) {
	remaining := s.roots[min(int(from)-1, len(s.roots)):]
	return protocol.Page[protocol.Root]{Items: remaining[:min(limit, len(remaining))]}, nil
}

// readRoots follows the parents of the last resolved claim.
func (s *uncertifiedSource) readRoots(ctx context.Context, summary protocol.Summary) ([]protocol.Root, error) {
	var roots []protocol.Root
	claimID := summary.ResolvedClaimID
	for epoch := summary.ResolvedEpoch; epoch > 0; epoch-- {
		requestContext, cancel := context.WithTimeout(ctx, historyPageTimeout)
		claim, err := s.GetClaim(requestContext, claimID)
		cancel()
		if err != nil {
			return nil, err
		}
		if claim == nil || claim.Epoch != epoch {
			return nil, fmt.Errorf("%w: epoch %d has no claim %s", client.ErrInvalidResponse, epoch, claimID)
		}
		block := s.domain.EpochEndBlock(epoch)
		roots = append(roots, protocol.Root{Epoch: epoch, L2BlockNumber: block, Root: claim.Root, ClaimID: claimID})
		claimID = claim.Parent
	}
	slices.Reverse(roots)
	return roots, nil
}

// findConfirmedEpoch compares every root that the nodes retain.
func (s *uncertifiedSource) findConfirmedEpoch(ctx context.Context) (confirmedEpoch protocol.Uint64, err error) {
	for _, root := range slices.Backward(s.roots) {
		readRoot := func(ctx context.Context, node RootSource) (protocol.Hash, error) {
			return node.GetEpochRoot(ctx, root.Epoch)
		}
		requestContext, cancel := context.WithTimeout(ctx, historyPageTimeout)
		computed, err := opstack.QueryMajorityOf(requestContext, s.nodes, readRoot)
		cancel()
		switch {
		case errors.Is(err, opstack.ErrPruned) && confirmedEpoch > 0:
			return confirmedEpoch, nil
		case err != nil:
			return 0, fmt.Errorf("confirm the root of epoch %d: %w", root.Epoch, err)
		case computed != root.Root:
			confirmedEpoch = 0
		case confirmedEpoch == 0:
			confirmedEpoch = root.Epoch
		}
	}
	return confirmedEpoch, nil
}
