package audit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// forkCheckTimeout bounds the time for which a silent node delays the report of a wrong root.
const forkCheckTimeout = 10 * time.Second

// isFromEarlierFork reports whether checkpoints, which contradict a resolved claim, are those of a node that lacks the
// parent's root, while the nodes that have it confirm the claim. Such a node can have the epoch's sealed inputs.
func isFromEarlierFork(
	ctx context.Context, rollup *opstack.Client, parent, resolved protocol.Root, checkpoints []protocol.Hash,
) bool {
	nodes := rollup.GetNodes()
	if len(nodes) == 1 {
		return false
	}
	var isForked, isConfirmed, isContradicted atomic.Bool
	var reads sync.WaitGroup
	for _, node := range nodes {
		reads.Go(func() {
			epochs, epochErr := node.GetEpochs(ctx, resolved.Epoch, 1)
			parentRoot, parentErr := node.GetEpochRoot(ctx, parent.Epoch)
			switch {
			case epochErr != nil:
			case parentErr == nil && parentRoot != parent.Root:
				isForked.CompareAndSwap(false, slices.Equal(epochs[0].Checkpoints, checkpoints))
			case protocol.ComputeClaimID(parent.ClaimID, epochs[0].Checkpoints) != resolved.ClaimID:
				isContradicted.Store(true)
			case parentErr == nil:
				isConfirmed.Store(true)
			}
		})
	}
	reads.Wait()
	return isForked.Load() && isConfirmed.Load() && !isContradicted.Load()
}
