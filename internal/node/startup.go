package node

import (
	"context"
	"time"

	"arbiter/internal/node/replica"
	"arbiter/internal/platform/service"
)

const (
	// maxAPIDelay is below the client's failover timeout, so a single attempt still learns why a replica is not ready.
	maxAPIDelay         = 600 * time.Millisecond
	startupPollInterval = 2 * time.Millisecond
)

// waitForStartup returns once the replica is ready, or after maxAPIDelay. Clients wait in the listener's backlog
// meanwhile. If they were refused, their retries would take the CPU from opening the store and from the election.
func waitForStartup(ctx context.Context, member *replica.Replica) {
	ctx, cancel := context.WithTimeout(ctx, maxAPIDelay)
	defer cancel()
	_ = service.WaitUntil(ctx, startupPollInterval, member.CheckReady)
}
