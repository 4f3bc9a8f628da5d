package consensus

import (
	"context"
	"errors"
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
	initialTerm         = 1
	contactPollInterval = 5 * time.Millisecond
)

var (
	errMissedFirstStart = fmt.Errorf("%w, or has missed the first start of its cluster", errRolledBack)
	errNoContact        = errors.New("no other voter has answered since the start, so there is no majority")
)

// consultWitnesses lets every reachable peer report a rollback before the member sends or accepts any Raft message.
// It returns the cause if the incarnation has ended.
func (s *supervisor) consultWitnesses(n *Incarnation) error {
	d := s.dependencies
	// The stored membership can lack a voter that was added since the last flush, or in the lost part of the log.
	s.addConfiguredPeers()
	defer d.peers.SetMembers(n.GetState().Members)
	if !s.hasConsultedWitnesses {
		s.waitForFirstContact(n)
	}
	witnesses := slices.DeleteFunc(d.peers.List(), func(peer *peers.Peer) bool {
		// After the first incarnation, the pings show which peers are reachable.
		return d.isNonVoting(peer.ID) ||
			(s.hasConsultedWitnesses && d.peers.GetStatus(peer.ID) == nil && !n.requiresAnswer(peer))
	})
	for {
		witnesses = slices.DeleteFunc(n.exchangeHandshakes(witnesses), func(peer *peers.Peer) bool {
			return !n.requiresAnswer(peer)
		})
		if err := context.Cause(n.ctx); err != nil {
			return err
		}
		if len(witnesses) == 0 {
			s.hasConsultedWitnesses = true
			return nil
		}
		if slices.ContainsFunc(n.GetState().Members.VoterIDs, n.isServingOwnCluster) {
			return errMissedFirstStart
		}
		s.reportOutage(newFirstStartError(witnesses))
		service.Sleep(n.ctx, recoveryRetryInterval)
	}
}

// waitForFirstContact keeps a voter that starts before its network from taking every witness for unreachable. It
// delays no commit, because that needs a peer too.
func (s *supervisor) waitForFirstContact(n *Incarnation) {
	d, members := s.dependencies, n.GetState().Members
	if !members.IsVoter(d.id) || members.GetMajority() == 1 || n.router.sender.Handshake.Start.Term <= initialTerm {
		return
	}
	isReachable := func(peer *peers.Peer) bool { return !d.isNonVoting(peer.ID) && d.peers.GetStatus(peer.ID) != nil }
	for start := time.Now(); n.ctx.Err() == nil && !slices.ContainsFunc(d.peers.List(), isReachable); {
		if time.Since(start) > minContactTimeout {
			s.reportOutage(errNoContact)
		}
		service.Sleep(n.ctx, contactPollInterval)
	}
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
func (n *Incarnation) exchangeHandshakes(witnesses []*peers.Peer) []*peers.Peer {
	timeout := max(n.dependencies.options.ElectionTimeout, minContactTimeout)
	unanswered := slices.Clone(witnesses)
	var group sync.WaitGroup
	for index, peer := range witnesses {
		group.Go(func() {
			if peer.ExchangeHandshake(n.ctx, n.router.sender, timeout) {
				unanswered[index] = nil
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(unanswered, func(peer *peers.Peer) bool { return peer == nil })
}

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
