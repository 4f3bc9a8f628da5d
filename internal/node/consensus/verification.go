package consensus

import (
	"context"
	"errors"
	"time"
)

const (
	// verificationTimeout bounds the time that the verification adds to the return of a majority.
	verificationTimeout      = 100 * time.Millisecond
	verificationPollInterval = 10 * time.Millisecond
)

var errVerifying = errors.New("the replica is verifying the checksums of its state")

// verification is the check of the whole state at the start of an incarnation. Its failure ends the incarnation.
type verification struct {
	startedAt time.Time
	done      chan struct{}
}

func (n *Incarnation) startVerification() verification {
	started := verification{startedAt: time.Now(), done: make(chan struct{})}
	go func() {
		defer close(started.done)
		if err := n.store.VerifyState(n.ctx); err != nil {
			n.end(err)
		}
	}()
	return started
}

// waitForVerification keeps an unverified member out of Raft, where it would count toward a majority that its damage
// can end. That takes time in proportion to the state, so the member waits only while the other voters suffice.
// It does not wait before a download, which verifies all that it keeps.
func (s *supervisor) waitForVerification(n *Incarnation, running verification) error {
	ticker := time.NewTicker(verificationPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-running.done:
			return context.Cause(n.ctx)
		case <-ticker.C:
		}
		if time.Since(running.startedAt) < verificationTimeout {
			continue
		}
		if !n.hasReadyMajorityOfPeers() || n.isSnapshotSource(n.findLatestVoter()) {
			return context.Cause(n.ctx)
		}
		s.reportOutage(errVerifying)
	}
}

func (n *Incarnation) hasReadyMajorityOfPeers() bool {
	members := n.GetState().Members
	readyCount := 0
	for _, id := range members.VoterIDs {
		if n.dependencies.peers.WasReadyWithin(id, maxReadinessAge) {
			readyCount++
		}
	}
	return readyCount >= members.GetMajority()
}
