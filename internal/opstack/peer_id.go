package opstack

import (
	"context"
	"sync"
	"time"

	"arbiter/internal/wire/quorum"
)

const (
	peerIDMethod = "opp2p_self"
	// peerIDTimeout bounds the delay of a vote, and peerIDLifetime is the time between two such delays.
	peerIDTimeout  = time.Second
	peerIDLifetime = time.Minute
)

// peerIDCache holds the ID of an OP Stack node in its P2P network. It is safe for concurrent use.
type peerIDCache struct {
	// mutex is held during a request, so that concurrent calls share it.
	mutex     sync.Mutex
	id        NodeID
	expiresAt time.Time
}

// getPeerID returns the last ID that the node has reported, or "", as for a node without P2P.
func (c *connection) getPeerID(ctx context.Context) NodeID {
	cache := &c.peerID
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().Before(cache.expiresAt) {
		return cache.id
	}
	var self struct {
		PeerID NodeID `json:"peerID"`
	}
	// Without a tracker, sendRequest does not call this method again.
	requestContext, cancel := context.WithTimeout(quorum.StopTracking(ctx), peerIDTimeout)
	defer cancel()
	if c.callMethod(requestContext, &self, peerIDMethod) == nil {
		cache.id = self.PeerID
	}
	if ctx.Err() == nil {
		cache.expiresAt = time.Now().Add(peerIDLifetime)
	}
	return cache.id
}
