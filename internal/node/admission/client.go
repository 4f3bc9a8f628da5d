package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"arbiter/internal/platform/fairqueue"
	"arbiter/protocol"
)

// A client is demoted while it has more than toleratedPenalties. One penalty expires per penaltyLifetime.
const (
	toleratedPenalties = 16
	maxPenalties       = 32
	penaltyLifetime    = time.Second
)

// standing is what the replicated state says about an identity.
type standing struct{ hasRole, isBonded, hasProposal, isEliminated bool }

// client is the unit of fairness: all connections of one identity, or one anonymous connection.
type client struct {
	// address is nil for an anonymous client.
	address *protocol.Address
	// referenceCount counts the sessions that have it as their handshakeClient. clientRegistry.mutex guards it.
	referenceCount int
	// sessionCount counts the authenticated sessions, so that a replayed credential does not change it.
	sessionCount atomic.Int32
	// pendingCount counts the queued jobs and the barrier waits of the sessions that have it as their source.
	pendingCount atomic.Int32

	mutex sync.Mutex
	flows map[*fairqueue.Queue]*fairqueue.Flow
	// The flows of one kind share their usage, so that a change of class does not clear it.
	usages    [kindCount]*fairqueue.Usage
	standing  standing
	checkedAt time.Time
	hasProved bool
	// penaltiesExpireAt is when the last penalty expires.
	penaltiesExpireAt time.Time
	// isLastPenaltyJunk is false if the last penalty was for valid bulk work.
	isLastPenaltyJunk bool
}

func (c *client) getFlow(kind Kind, queue *fairqueue.Queue) *fairqueue.Flow {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.flows == nil {
		c.flows = map[*fairqueue.Queue]*fairqueue.Flow{}
	}
	if c.usages[kind] == nil {
		c.usages[kind] = new(fairqueue.Usage)
	}
	if c.flows[queue] == nil {
		c.flows[queue] = queue.NewFlow(c.usages[kind])
	}
	return c.flows[queue]
}

func (c *client) getUsage(kind Kind) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.usages[kind] == nil {
		return 0
	}
	return c.usages[kind].GetValue()
}

// selectClass applies penalties only to submissions and to input, so that junk from one user of a proxy's shared
// connection does not delay the reads of another.
func (c *client) selectClass(kind Kind) class {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isPenalized := (kind == KindSubmission || kind == KindReceive || kind == KindDecode) &&
		time.Until(c.penaltiesExpireAt) > toleratedPenalties*penaltyLifetime
	switch {
	case c.standing.hasRole:
		return classReserved
	case isPenalized && c.isLastPenaltyJunk:
		return classDemoted
	case isPenalized || kind == KindPage:
		return classBulk
	case c.standing.hasProposal || c.hasProved && !c.standing.isEliminated:
		return classParticipant
	case c.standing.isBonded:
		return classBonded
	}
	return classDefault
}

func (c *client) addPenalty(isJunk bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	remaining := max(0, c.penaltiesExpireAt.Sub(now))
	c.penaltiesExpireAt = now.Add(min(remaining+penaltyLifetime, maxPenalties*penaltyLifetime))
	c.isLastPenaltyJunk = isJunk
}

func (c *client) removePenalty() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.penaltiesExpireAt = c.penaltiesExpireAt.Add(-penaltyLifetime)
}

func (c *client) recordProof() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasProved = true
	c.penaltiesExpireAt = time.Time{}
}

func (c *client) setStanding(current standing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.standing = current
	c.checkedAt = time.Now()
}

// claimStandingCheck returns true at most once per standingLifetime.
func (c *client) claimStandingCheck() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.checkedAt) < standingLifetime {
		return false
	}
	c.checkedAt = time.Now()
	return true
}

// clientRegistry holds one client per identity.
type clientRegistry struct {
	mutex     sync.Mutex
	connected map[protocol.Address]*client
	// disconnected keeps the clients that had priority, so that reconnecting clears neither usage nor penalties.
	disconnected lru.BasicLRU[protocol.Address, *client]
}

func newClientRegistry(capacity int) *clientRegistry {
	return &clientRegistry{
		connected: map[protocol.Address]*client{}, disconnected: lru.NewBasicLRU[protocol.Address, *client](capacity),
	}
}

func (r *clientRegistry) acquireClient(address protocol.Address) *client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	acquired, exists := r.connected[address]
	if !exists {
		acquired, exists = r.disconnected.Peek(address)
		r.disconnected.Remove(address)
	}
	if !exists {
		acquired = &client{address: &address}
	}
	r.connected[address] = acquired
	acquired.referenceCount++
	return acquired
}

// releaseClient reverses acquireClient. It ignores an anonymous client.
func (r *clientRegistry) releaseClient(released *client) {
	if released.address == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	released.referenceCount--
	if released.referenceCount > 0 {
		return
	}
	delete(r.connected, *released.address)
	if released.selectClass(KindStatus).hasPriority() {
		r.disconnected.Add(*released.address, released)
	}
}
