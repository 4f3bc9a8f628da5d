package consensus

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/platform/service"
)

const (
	// minContactTimeout is the least time that a peer has to present its certificate before it counts as unreachable.
	// It covers two round trips of 400 ms, and lets a majority resume within 2 s beside a silent host.
	minContactTimeout = 800 * time.Millisecond
	// initialTerm is the term of a data directory that has never taken part in an election.
	initialTerm = 1
	// peerQueryRetryDuration is how long a voter whose connections fail is dialed again. A member that was added in the
	// lost part of the log reconnects and pings in that time at a round trip of 80 ms, and so is queried too.
	peerQueryRetryDuration = minContactTimeout
	peerQueryRetryInterval = 20 * time.Millisecond
	contactPollInterval    = 5 * time.Millisecond
	// maxReportedPeers exceeds the size of any membership, and bounds the connections that a faulty voter can cause.
	maxReportedPeers = 64
)

var errMissedFirstStart = fmt.Errorf("%w, or has missed the first start of its cluster", errRolledBack)

// queryPeersForRollback lets every reachable peer report a rollback before the member sends or accepts any Raft
// message. It returns the cause if the incarnation has ended. It leaves a restart to queryPeersAfterContact, and also a
// sole voter's first start, for which no other voter can rule out an earlier one.
func (s *supervisor) queryPeersForRollback(n *Incarnation) error {
	d := s.dependencies
	if !s.hasQueriedPeers && (n.router.sender.Handshake.Start.Term > initialTerm || n.hasSoleVoter()) {
		return nil
	}
	queried := slices.DeleteFunc(d.peers.ListWithConfigured(nil), func(peer *peers.Peer) bool {
		// After the first incarnation, the pings show which peers are reachable.
		return d.isNonVoting(peer.ID) ||
			(s.hasQueriedPeers && d.peers.GetStatus(peer.ID) == nil && !n.requiresAnswer(peer))
	})
	for {
		queried = slices.DeleteFunc(n.exchangeHandshakes(n.ctx, queried), func(peer *peers.Peer) bool {
			return !n.requiresAnswer(peer)
		})
		if err := context.Cause(n.ctx); err != nil {
			return err
		}
		if len(queried) == 0 {
			n.hasQueriedPeers.Store(true)
			return nil
		}
		if slices.ContainsFunc(n.GetState().Members.VoterIDs, n.isServingOwnCluster) {
			return errMissedFirstStart
		}
		s.reportOutage(newFirstStartError(queried))
		service.Sleep(n.ctx, recoveryRetryInterval)
	}
}

// queryPeersAfterContact is queryPeersForRollback for a restart, at which the stored membership can be outdated and
// the network can be down. The incarnation replays its log and reports its status meanwhile.
func (n *Incarnation) queryPeersAfterContact(ctx context.Context) {
	earlyAnswers, err := n.waitForMajorityContact(ctx)
	if err != nil {
		return
	}
	// If the majority has to wait for a download, that overlaps the wait for the absent peers.
	if lagging := n.waitForSnapshotSource(ctx); lagging != nil && !n.hasReadyMajorityOfPeers() {
		lagging.unqueried = n
		n.end(lagging)
		return
	}
	n.queryRollbackPeers(ctx, earlyAnswers)
	if ctx.Err() == nil {
		n.hasQueriedPeers.Store(true)
		n.router.inbox.push((*loop).admitPeerMessages)
	}
}

// queryRollbackPeers asks all peers concurrently, including those that become known while a request is pending. It adds
// none after the contact timeout, so no peer can prolong the wait by naming further ones. A peer that has failed
// to answer an absenceCheck, whose results are in earlyAnswers, is not asked again unless it answers pings.
func (n *Incarnation) queryRollbackPeers(ctx context.Context, earlyAnswers map[uint64]<-chan bool) {
	d, start, isAsked := n.dependencies, time.Now(), map[uint64]bool{}
	var requests sync.WaitGroup
	defer requests.Wait()
	var finishedCount atomic.Int64
	// A sole voter can have added members of which no known peer has heard, so it always waits for their pings.
	isSoleVoter, retryDeadline := n.hasSoleVoter(), start.Add(peerQueryRetryDuration)
	for time.Since(start) < n.getContactTimeout() {
		previouslyFinishedCount := int(finishedCount.Load())
		for _, peer := range n.listRollbackPeers() {
			if !isAsked[peer.ID] {
				isAsked[peer.ID] = true
				requests.Go(func() {
					early := earlyAnswers[peer.ID]
					isReachable := func() bool { return d.peers.GetStatus(peer.ID) != nil }
					if early == nil || isReachable() || <-early || isReachable() {
						n.queryRollbackPeer(ctx, peer, retryDeadline)
					}
					finishedCount.Add(1)
				})
			}
		}
		isComplete := previouslyFinishedCount == len(isAsked) && (!isSoleVoter || time.Now().After(retryDeadline))
		if isComplete || !service.Sleep(ctx, contactPollInterval) {
			return
		}
	}
}

// listRollbackPeers includes the peers of each reachable voter, which a new member may have called before this one.
func (n *Incarnation) listRollbackPeers() []*peers.Peer {
	d, reportedAddresses := n.dependencies, map[string]string{}
	for _, status := range d.listVoterStatuses() {
		if len(status.PeerAddresses) <= maxReportedPeers {
			maps.Copy(reportedAddresses, status.PeerAddresses)
		}
	}
	return d.peers.ListWithConfigured(reportedAddresses)
}

// listVoterStatuses returns the last answers of the reachable peers, except the non-voting ones.
func (d *dependencies) listVoterStatuses() (statuses []*peerapi.Status) {
	for _, peer := range d.peers.List() {
		if status := d.peers.GetStatus(peer.ID); status != nil && !d.isNonVoting(peer.ID) {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// queryRollbackPeer reports whether peer has answered. It repeats a failed request until retryDeadline. A non-voting
// replica faces the public, so it gets one request and at most minContactTimeout. Its certificate can be the first sign
// that it is one.
func (n *Incarnation) queryRollbackPeer(ctx context.Context, peer *peers.Peer, retryDeadline time.Time) bool {
	d := n.dependencies
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nonVoterTimer := time.AfterFunc(minContactTimeout, func() {
		if d.isNonVoting(peer.ID) {
			cancel()
		}
	})
	defer nonVoterTimer.Stop()
	// A ping can replace the peer's address between two requests.
	for !cmp.Or(d.peers.Find(peer.ID), peer).ExchangeHandshake(ctx, n.router.sender, n.getContactTimeout()) {
		if d.isNonVoting(peer.ID) || !service.Sleep(ctx, peerQueryRetryInterval) || time.Now().After(retryDeadline) {
			return false
		}
	}
	return true
}

func (n *Incarnation) hasSoleVoter() bool { return n.GetState().Members.GetMajority() == 1 }

func (n *Incarnation) getContactTimeout() time.Duration {
	return max(n.dependencies.options.ElectionTimeout, minContactTimeout)
}

// hasMajorityContact reports whether enough peers answer pings for this member's vote to decide anything. Until then,
// a failed connection says nothing about a peer. A peer that is ahead can have a smaller majority, which an earlier
// release reports as 0. If it is also ready, its majority works without this member.
func (n *Incarnation) hasMajorityContact() bool {
	d, applied := n.dependencies, n.GetState()
	var statuses []*peerapi.Status
	voterCount := 1
	for _, peer := range d.peers.List() {
		status := d.peers.GetStatus(peer.ID)
		// A suspect or starting peer reports the index 0, and casts no vote.
		if status == nil || status.Index == 0 || d.isNonVoting(peer.ID) {
			continue
		}
		statuses = append(statuses, status)
		if applied.Members.IsVoter(peer.ID) {
			voterCount++
		}
	}
	// The membership of a peer that is ahead is unknown, so any other peer can be one of its voters.
	suffices := func(status *peerapi.Status) bool {
		return status.Index > applied.Index && (status.IsReady || 1+len(statuses) >= status.Majority)
	}
	return voterCount >= applied.Members.GetMajority() || slices.ContainsFunc(statuses, suffices)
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

// exchangeHandshakes returns the peers that have not answered.
func (n *Incarnation) exchangeHandshakes(ctx context.Context, queried []*peers.Peer) []*peers.Peer {
	timeout := n.getContactTimeout()
	unanswered := slices.Clone(queried)
	var group sync.WaitGroup
	for index, peer := range queried {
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
