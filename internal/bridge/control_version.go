package bridge

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/protocol"
)

// controlVersionTimeout ends the wait for a replica that does not answer.
const controlVersionTimeout = 5 * time.Second

// checkControlVersion refuses the summary of a cluster that a restore has replaced: each restore raises the version
// above all that this cluster can reach. The recorded version has no certificate, and may come from a faulty replica or
// an abandoned restore, so a majority of the configured replicas overrules it.
func (f *follower) checkControlVersion(ctx context.Context, received, recorded protocol.Uint64) error {
	if received >= recorded || f.hasMajorityBelow(ctx, recorded) {
		return nil
	}
	return fmt.Errorf("a replica has bridge version %d, expected at least %d: stop the cluster that a "+
		"restore has replaced, and list only the current cluster's working replicas in arbiter_urls",
		received, recorded)
}

func (f *follower) hasMajorityBelow(ctx context.Context, version protocol.Uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, controlVersionTimeout)
	defer cancel()
	majority := int64(protocol.Majority(len(f.replicas)))
	var lowerCount atomic.Int64
	var group sync.WaitGroup
	for _, replica := range f.replicas {
		group.Go(func() {
			summary, err := replica.GetSummary(ctx)
			if err == nil && summary.Bridge.Version < version && lowerCount.Add(1) == majority {
				cancel()
			}
		})
	}
	group.Wait()
	return lowerCount.Load() >= majority
}
