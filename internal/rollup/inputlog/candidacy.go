package inputlog

import (
	"time"

	"arbiter/internal/opstack"
)

const (
	// maxExecutionLag is the time by which a candidate's execution may trail that of a working leader.
	maxExecutionLag = 15 * time.Second
	// electionSyncCount is the number of a candidate's synced writes before its first heartbeat.
	electionSyncCount = 5
)

// candidacy is what a node remembers between its attempts to lead. The goroutine of runElections owns it.
type candidacy struct {
	// failureCount is the number of consecutive lost elections that the node had to win.
	failureCount int
	// targetBlock is the last block that the leader had executed at targetTime.
	targetBlock opstack.BlockID
	targetTime  time.Time
}

func (c *candidacy) recordResult(isFinished bool) {
	c.failureCount = min(c.failureCount+1, maxBackoffCount)
	if isFinished {
		c.failureCount = 0
	}
}

// computeTimeout returns the time that the node needs to win. The voters' own backoff does not suffice for a node that
// is slower than they are, because each election among them resets it.
func (c *candidacy) computeTimeout(writeDuration time.Duration) time.Duration {
	return min(max(electionTimeout, electionSyncCount*writeDuration)<<c.failureCount, maxElectionTimeout)
}

// getRequiredBlock returns the block that the node must have executed, so that its backlog does not stop the chain once
// it leads. leader may be nil. The head of a working leader moves, so a node with a constant lag gets an earlier head.
func (c *candidacy) getRequiredBlock(own, leader *Status) opstack.BlockID {
	if leader != nil && time.Since(c.targetTime) > maxExecutionLag {
		c.targetBlock = leader.Accepted.LeaderHead
		c.targetTime = time.Now()
	}
	if time.Since(c.targetTime) <= maxExecutionLag && c.targetBlock.Number < own.Accepted.LeaderHead.Number {
		return c.targetBlock
	}
	return own.Accepted.LeaderHead
}
