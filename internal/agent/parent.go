package agent

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A node's checkpoints follow only from its own root before them. On another parent they form a wrong claim. If the
// nodes have pruned the last resolved root, its certificate shows instead that the voters' nodes have computed it.

const certificatePollInterval = 100 * time.Millisecond

var errParentUnconfirmed = errors.New("neither a majority of the rollup nodes nor a certificate confirms the root")

// checkParent returns an error unless the chain ends with a root that is known to be correct. It requires the mutex.
func (t *Tracker) checkParent() error {
	chain := &t.view.Chain
	if len(chain.Claims) > 0 || chain.LastEpoch == 0 || chain.LastID == t.confirmedClaimID ||
		t.isResolvedRootConfirmed() {
		return nil
	}
	return fmt.Errorf("%w %s of epoch %d; if signers is set, it must list the current voters",
		errParentUnconfirmed, chain.LastRoot, chain.LastEpoch)
}

// pollCertificates reads the certificate of each root for which the chain waits, until ctx ends.
func (t *Tracker) pollCertificates(ctx context.Context) {
	for ticks := time.Tick(certificatePollInterval); Receive(ctx, ticks); {
		view, _ := t.Watch()
		if !errors.Is(view.Err, errParentUnconfirmed) {
			continue
		}
		if root := t.arbiter.findCertifiedRoot(ctx, view.ResolvedEpoch); root != nil {
			t.mutex.Lock()
			t.confirmedClaimID = root.ClaimID
			t.extendChain()
			t.mutex.Unlock()
		}
	}
}
