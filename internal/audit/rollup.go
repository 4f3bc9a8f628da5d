package audit

import (
	"context"
	"errors"
	"fmt"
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
	// IsPruned means that no rollup node retains these epochs, so that nothing is known about them.
	IsPruned bool
}

// CompareRoots compares the resolved epoch first, and possibly more up to last, with the rollup's finalized blocks.
func CompareRoots(
	ctx context.Context, source Source, rollup *opstack.Client, first, last protocol.Uint64,
) (Comparison, error) {
	page, err := source.GetRoots(ctx, first-1, int(min(last-first+1, maxComparedEpochs))+1)
	if err != nil {
		return Comparison{}, err
	}
	roots := page.Items
	if len(roots) < 2 {
		return Comparison{}, fmt.Errorf("%w: the root of epoch %d is missing", client.ErrInvalidResponse, first)
	}
	epochs, err := rollup.GetEpochs(ctx, first, len(roots)-1)
	if errors.Is(err, opstack.ErrPruned) {
		return comparePrunedRoot(ctx, rollup, roots[1], last)
	}
	if err != nil {
		return Comparison{}, err
	}
	comparison := Comparison{Last: roots[len(epochs)]}
	forkCtx, cancel := context.WithTimeout(ctx, forkCheckTimeout)
	defer cancel()
	for index, computed := range epochs {
		parentID := roots[index].ClaimID
		resolved := roots[index+1]
		if protocol.ComputeClaimID(parentID, computed.Checkpoints) != resolved.ClaimID {
			computed = selectSealedEpoch(ctx, source, rollup, resolved.Epoch, computed)
		}
		isDifferent := protocol.ComputeClaimID(parentID, computed.Checkpoints) != resolved.ClaimID
		if isDifferent && !isFromEarlierFork(forkCtx, rollup, roots[index], resolved, computed.Checkpoints) {
			comparison.Wrong = append(comparison.Wrong, newWrongClaim(resolved, computed.GetRoot()))
		}
	}
	return comparison, nil
}

// selectSealedEpoch replaces the result of a node whose inputs are not the sealed ones by that of a node whose inputs
// are. Without such a node it keeps the result, because the seal may be forged.
func selectSealedEpoch(
	ctx context.Context, source Source, rollup *opstack.Client, epoch protocol.Uint64, computed opstack.FinalizedEpoch,
) opstack.FinalizedEpoch {
	sealed, err := source.GetEpoch(ctx, epoch)
	isComparable := err == nil && sealed.InputsRoot != nil && computed.InputsRoot != nil
	if !isComparable || *computed.InputsRoot == *sealed.InputsRoot {
		return computed
	}
	for _, node := range rollup.GetNodes() {
		others, err := node.GetEpochs(ctx, epoch, 1)
		if err == nil && others[0].InputsRoot != nil && *others[0].InputsRoot == *sealed.InputsRoot {
			return others[0]
		}
	}
	return computed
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
		return Comparison{Last: protocol.Root{Epoch: resolved.Epoch + protocol.Uint64(furtherCount)}, IsPruned: true}, nil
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
		if !errors.Is(err, opstack.ErrUnknown) || attemptCount == maxRollupAttempts || !service.Sleep(ctx, retryInterval) {
			return comparison, err
		}
	}
}
