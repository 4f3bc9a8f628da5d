package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// maxComparedEpochs bounds one call of CompareRoots.
	maxComparedEpochs = 64
	retryInterval     = 200 * time.Millisecond
	// certificateTimeout bounds a read of roots, which waits for their certificates.
	certificateTimeout = 10 * time.Second
	// maxRollupAttempts is the number of consecutive failures of the rollup nodes that ends an audit.
	maxRollupAttempts = 150
)

// WrongClaim is a resolved claim that differs from the rollup's.
type WrongClaim struct {
	Epoch   protocol.Uint64 `json:"epoch"`
	ClaimID protocol.Hash   `json:"claimId"`
	// HasWrongRoot is false if only a checkpoint before the root differs. No false withdrawal can be proven then.
	HasWrongRoot bool   `json:"hasWrongRoot"`
	Detail       string `json:"detail"`
}

// Comparison is the result of CompareRoots for the epochs up to Last.
type Comparison struct {
	// Last has only its epoch if IsPruned is set.
	Last  protocol.Root
	Wrong []WrongClaim
	// IsPruned means that no majority of the rollup nodes retains these epochs, so nothing is known about them.
	IsPruned bool
}

// CompareRoots compares the resolved epoch first, and possibly more up to last, with the finalized blocks of a majority
// of the rollup nodes.
func CompareRoots(
	ctx context.Context, source Source, rollup *opstack.Client, first, last protocol.Uint64,
) (Comparison, error) {
	roots, err := readResolvedRoots(ctx, source, first-1, int(min(last-first+1, maxComparedEpochs))+1)
	if err != nil {
		return Comparison{}, err
	}
	if len(roots) < 2 {
		return Comparison{}, fmt.Errorf("%w: the root of epoch %d is missing", client.ErrInvalidResponse, first)
	}
	epochs, err := rollup.GetCheckpoints(ctx, first, len(roots)-1)
	if errors.Is(err, opstack.ErrPruned) {
		return comparePrunedRoot(ctx, rollup, roots[1], last)
	}
	if err != nil {
		return Comparison{}, err
	}
	comparison := Comparison{Last: roots[len(epochs)]}
	for index, checkpoints := range epochs {
		resolved := roots[index+1]
		correctID := protocol.ComputeClaimID(roots[index].ClaimID, checkpoints)
		correctRoot := checkpoints[len(checkpoints)-1]
		// Replicas trust the claim ID in a voter's log entry, so a correct ID does not imply a correct root.
		if resolved.ClaimID != correctID || resolved.Root != correctRoot {
			comparison.Wrong = append(comparison.Wrong, newWrongClaim(resolved, correctRoot))
		}
	}
	return comparison, nil
}

// readResolvedRoots returns at most count roots from epoch first. It derives the newest ones from their claims, because
// the voters withhold the certificate of a wrong root, and the arbiter serves no root without one.
func readResolvedRoots(ctx context.Context, source Source, first protocol.Uint64, count int) ([]protocol.Root, error) {
	summary, err := source.GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	if summary.ResolvedEpoch > first+maxComparedEpochs {
		pageCtx, cancel := context.WithTimeout(ctx, certificateTimeout)
		defer cancel()
		page, err := source.GetRoots(pageCtx, first, count)
		if err == nil && len(page.Items) > 1 {
			return page.Items, nil
		}
	}
	var roots []protocol.Root
	claimID := summary.ResolvedClaimID
	for epoch := summary.ResolvedEpoch + 1; epoch > first; epoch-- {
		claim, err := source.GetClaim(ctx, claimID)
		if err != nil {
			return nil, err
		}
		if claim == nil {
			// A restore took this root from the bridge, which accepts only certified ones.
			page, err := source.GetRoots(ctx, first, count)
			return page.Items, err
		}
		roots = append(roots, protocol.Root{Epoch: claim.Epoch, Root: claim.Root, ClaimID: claim.ID})
		claimID = claim.Parent
	}
	slices.Reverse(roots)
	return roots[:min(len(roots), count)], nil
}

// comparePrunedRoot compares only the root of an epoch that lacks a checkpoint. If the root is pruned too, it skips all
// epochs up to last whose roots are.
func comparePrunedRoot(
	ctx context.Context, rollup *opstack.Client, resolved protocol.Root, last protocol.Uint64,
) (Comparison, error) {
	correctRoot, err := rollup.GetEpochRoot(ctx, resolved.Epoch)
	if errors.Is(err, opstack.ErrPruned) {
		furtherCount := sort.Search(int(last-resolved.Epoch), func(index int) bool {
			_, err := rollup.GetEpochRoot(ctx, resolved.Epoch+protocol.Uint64(index)+1)
			return !errors.Is(err, opstack.ErrPruned)
		})
		return Comparison{
			Last: protocol.Root{Epoch: resolved.Epoch + protocol.Uint64(furtherCount)}, IsPruned: true,
		}, nil
	}
	comparison := Comparison{Last: resolved}
	if err == nil && correctRoot != resolved.Root {
		comparison.Wrong = []WrongClaim{newWrongClaim(resolved, correctRoot)}
	}
	return comparison, err
}

func newWrongClaim(resolved protocol.Root, correctRoot protocol.Hash) WrongClaim {
	wrong := WrongClaim{Epoch: resolved.Epoch, ClaimID: resolved.ClaimID, HasWrongRoot: resolved.Root != correctRoot}
	if wrong.HasWrongRoot {
		wrong.Detail = fmt.Sprintf("epoch %d resolved to root %s, but the rollup computes %s",
			resolved.Epoch, resolved.Root, correctRoot)
	} else {
		wrong.Detail = fmt.Sprintf("epoch %d resolved to claim %s, which has the rollup's root but other checkpoints",
			resolved.Epoch, resolved.ClaimID)
	}
	return wrong
}

// NewRollupCheck returns the check of every resolved claim against the rollup. If rollup is nil, it reports them as
// unverified.
func NewRollupCheck(source Source, rollup *opstack.Client) Check {
	return func(ctx context.Context, report *Report) error {
		last := report.Summary.ResolvedEpoch
		if rollup == nil && last > 0 {
			detail := fmt.Sprintf("epochs 1 to %d were not compared with a rollup node", last)
			report.Unverified = append(report.Unverified, Finding{SubjectRoot, 1, detail})
			return nil
		}
		for first := protocol.Uint64(1); first <= last; {
			comparison, err := compareWithRetries(ctx, source, rollup, first, last)
			if err != nil {
				return fmt.Errorf("compare epoch %d with the rollup: %w", first, err)
			}
			for _, wrong := range comparison.Wrong {
				report.Violations = append(report.Violations, Finding{SubjectRoot, uint64(wrong.Epoch), wrong.Detail})
				if wrong.HasWrongRoot && report.FirstWrongEpoch == 0 {
					report.FirstWrongEpoch = wrong.Epoch
				}
			}
			if comparison.IsPruned {
				detail := fmt.Sprintf("the rollup nodes have pruned epochs %d to %d", first, comparison.Last.Epoch)
				report.Unverified = append(report.Unverified, Finding{SubjectRoot, uint64(first), detail})
			}
			first = comparison.Last.Epoch + 1
		}
		return nil
	}
}

func compareWithRetries(
	ctx context.Context, source Source, rollup *opstack.Client, first, last protocol.Uint64,
) (Comparison, error) {
	for attemptCount := 1; ; attemptCount++ {
		comparison, err := CompareRoots(ctx, source, rollup, first, last)
		isFinal := !errors.Is(err, opstack.ErrUnknown) || attemptCount == maxRollupAttempts
		if isFinal || !service.Sleep(ctx, retryInterval) {
			return comparison, err
		}
	}
}
