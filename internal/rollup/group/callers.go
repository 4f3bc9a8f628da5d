package group

import (
	"bytes"
	"context"
	"sync"
	"time"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
)

// A node whose replication.peers names only itself can be the emptied first member of a group that has grown. It learns
// of that group only from the members' pings.

const (
	// callerTimeout is the time within which a reachable node pings each member of its log several times.
	callerTimeout = time.Second
	// callerRetention is the time for which the address in a ping is used.
	callerRetention = 10 * time.Second
	// minForeignVoterCount is the smallest majority of a log that can commit without one of its members.
	minForeignVoterCount = 2
)

// foreignCallers holds the nodes that ping this one, and are not in its log. It is safe for concurrent use.
type foreignCallers struct {
	// byName maps each name to its last foreignPing.
	byName sync.Map
}

type foreignPing struct {
	address    string
	receivedAt time.Time
}

func (c *foreignCallers) getAddresses() map[string]string {
	addresses := map[string]string{}
	for name, value := range c.byName.Range {
		if ping := value.(foreignPing); time.Since(ping.receivedAt) < callerRetention {
			addresses[name.(string)] = ping.address
		}
	}
	return addresses
}

// getPeerHandlers returns the host's handlers, which also fill l.callers.
func (l *Log) getPeerHandlers() peerapi.Handlers {
	handlers := l.host.GetPeerHandlers()
	answerPing := handlers.AnswerPing
	handlers.AnswerPing = func(name string, caller peerapi.Status) (peerapi.Status, error) {
		members := l.host.GetState().Members
		isListed := caller.ClusterID == members.ClusterID && members.FindMember(membership.ComputeID(name)) != nil
		if caller.Address != "" && !isListed {
			l.callers.byName.Store(name, foreignPing{address: caller.Address, receivedAt: time.Now()})
		}
		return answerPing(name, caller)
	}
	return handlers
}

// HasSoleMember reports whether the log commits on one node's disk.
func (l *Log) HasSoleMember() bool { return len(getMemberAddresses(l.host.GetState().Members)) == 1 }

// belongsToAnotherGroup reports whether the log has one member, while a working log of several counts on this node.
func (l *Log) belongsToAnotherGroup(ctx context.Context) bool {
	callers := l.callers.getAddresses()
	if len(callers) < minForeignVoterCount || !l.HasSoleMember() {
		return false
	}
	clusterID := l.host.GetState().Members.ClusterID
	voterCount := 0
	for name, status := range l.collectStatuses(ctx) {
		isForeign := callers[name] != "" && !bytes.Equal(status.GetClusterId(), clusterID[:])
		if isForeign && status.GetReady() && status.GetVoting() {
			voterCount++
		}
	}
	return voterCount >= minForeignVoterCount
}
