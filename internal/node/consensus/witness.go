package consensus

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/platform/service"
)

const (
	// minContactTimeout is the least time that a peer has to present its certificate before it counts as unreachable.
	// It covers two round trips of 400 ms, and lets a majority resume within 2 s beside a silent host.
	minContactTimeout = 800 * time.Millisecond
	// initialTerm is the term of a data directory that has never taken part in an election.
	initialTerm = 1
	// witnessRetryDuration is how long a witness whose connections fail is dialed again. A voter that was added in the
	// lost part of the log reconnects and pings in that time, and so becomes a witness too.
	witnessRetryDuration = 300 * time.Millisecond
	witnessRetryInterval = 20 * time.Millisecond
	contactPollInterval  = 5 * time.Millisecond
)

var errMissedFirstStart = fmt.Errorf("%w, or has missed the first start of its cluster", errRolledBack)

// consultWitnesses lets every reachable peer report a rollback before the member sends or accepts any Raft message.
// It returns the cause if the incarnation has ended. At a restart it leaves that to consultWitnessesAfterContact.
func (s *supervisor) consultWitnesses(n *Incarnation) error {
	d := s.dependencies
	if !s.hasConsultedWitnesses && n.router.sender.Handshake.Start.Term > initialTerm {
		return nil
	}
	witnesses := slices.DeleteFunc(d.peers.List(), func(peer *peers.Peer) bool {
		// After the first incarnation, the pings show which peers are reachable.
		return d.isNonVoting(peer.ID) ||
			(s.hasConsultedWitnesses && d.peers.GetStatus(peer.ID) == nil && !n.requiresAnswer(peer))
	})
	for {
		witnesses = slices.DeleteFunc(n.exchangeHandshakes(n.ctx, witnesses), func(peer *peers.Peer) bool {
			return !n.requiresAnswer(peer)
		})
		if err := context.Cause(n.ctx); err != nil {
			return err
		}
		if len(witnesses) == 0 {
			n.hasConsultedWitnesses.Store(true)
			return nil
		}
		if slices.ContainsFunc(n.GetState().Members.VoterIDs, n.isServingOwnCluster) {
			return errMissedFirstStart
		}
		s.reportOutage(newFirstStartError(witnesses))
		service.Sleep(n.ctx, recoveryRetryInterval)
	}
}

// consultWitnessesAfterContact is consultWitnesses for a restart, at which the stored membership can be outdated and
// the network can be down. The incarnation replays its log and reports its status meanwhile.
func (n *Incarnation) consultWitnessesAfterContact(ctx context.Context) {
	for !n.HasReplayedLog() || !n.hasMajorityContact() {
		if !service.Sleep(ctx, contactPollInterval) {
			return
		}
	}
	var nonVoterRequests sync.WaitGroup
	nonVoterRequests.Go(func() { n.consultNonVoters(ctx) })
	retryDeadline := time.Now().Add(witnessRetryDuration)
	// hasAnswered has a key for each peer that has been asked.
	hasAnswered := map[uint64]bool{}
	for ctx.Err() == nil {
		canRetry := time.Now().Before(retryDeadline)
		witnesses := slices.DeleteFunc(n.dependencies.peers.ListWithConfigured(), func(peer *peers.Peer) bool {
			isAnswered, isAsked := hasAnswered[peer.ID]
			return isAnswered || (isAsked && !canRetry) || n.dependencies.isNonVoting(peer.ID)
		})
		if len(witnesses) == 0 {
			break
		}
		unanswered := n.exchangeHandshakes(ctx, witnesses)
		for _, peer := range witnesses {
			hasAnswered[peer.ID] = !slices.Contains(unanswered, peer)
		}
		if len(unanswered) > 0 {
			service.Sleep(ctx, witnessRetryInterval)
		}
	}
	nonVoterRequests.Wait()
	if ctx.Err() == nil {
		n.hasConsultedWitnesses.Store(true)
		n.router.inbox.push((*loop).admitPeerMessages)
	}
}

// consultNonVoters has a short timeout, because those replicas face the public.
func (n *Incarnation) consultNonVoters(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, minContactTimeout)
	defer cancel()
	d := n.dependencies
	isVoting := func(peer *peers.Peer) bool { return !d.isNonVoting(peer.ID) }
	n.exchangeHandshakes(ctx, slices.DeleteFunc(d.peers.List(), isVoting))
}

// hasMajorityContact reports whether enough peers answer pings for this member's vote to decide anything. Until then,
// a failed connection says nothing about a witness. A peer that is ahead suffices, because its majority can be smaller.
func (n *Incarnation) hasMajorityContact() bool {
	d, applied := n.dependencies, n.GetState()
	contactCount := 1
	for _, peer := range d.peers.List() {
		if status := d.peers.GetStatus(peer.ID); status != nil && !d.isNonVoting(peer.ID) {
			if status.Index > applied.Index {
				return true
			}
			contactCount++
		}
	}
	return contactCount >= applied.Members.GetMajority()
}

// requiresAnswer reports whether the member must wait for the peer even if that is unreachable. An initial directory
// can be copied, so only the other voters can tell whether another copy of it has already voted.
func (n *Incarnation) requiresAnswer(peer *peers.Peer) bool {
	return n.router.sender.Handshake.Start.Term <= initialTerm && n.GetState().Members.IsVoter(peer.ID) &&
		!slices.Contains(n.dependencies.options.AbsentVoters, peer.Name)
}

// isServingOwnCluster reports whether the peer is ready, and so has a majority from which this member can recover.
func (n *Incarnation) isServingOwnCluster(peerID uint64) bool {
	status := n.dependencies.peers.GetStatus(peerID)
	return status != nil && status.IsReady && status.ClusterID == n.GetState().Members.ClusterID
}

// exchangeHandshakes returns the witnesses that have not answered.
func (n *Incarnation) exchangeHandshakes(ctx context.Context, witnesses []*peers.Peer) []*peers.Peer {
	timeout := max(n.dependencies.options.ElectionTimeout, minContactTimeout)
	unanswered := slices.Clone(witnesses)
	var group sync.WaitGroup
	for index, peer := range witnesses {
		group.Go(func() {
			if peer.ExchangeHandshake(ctx, n.router.sender, timeout) {
				unanswered[index] = nil
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(unanswered, func(peer *peers.Peer) bool { return peer == nil })
}

// newFirstStartError returns a text that deploy/systemd/install matches.
func newFirstStartError(unanswered []*peers.Peer) error {
	var names []string
	for _, peer := range unanswered {
		names = append(names, peer.Name)
	}
	slices.Sort(names)
	return fmt.Errorf("the data directory is new, and its first start needs an answer from every voter: waiting for "+
		"%s. If this cluster has run before, empty data_dir instead. If it has not, and a voter cannot be started, "+
		"name that one in absent_voters", strings.Join(names, ", "))
}
