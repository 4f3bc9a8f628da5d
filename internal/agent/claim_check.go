package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/protocol"
)

const segmentRetryInterval = time.Second

// Executors compute roots without trusting a rollup node. Their methods are safe for concurrent use.
type Executors interface {
	// ComputePostRoot returns the post-root of a verified receipt for the claim's seal and pre-root of a segment.
	ComputePostRoot(ctx context.Context, claim *Claim, segment protocol.Uint64) (protocol.Hash, error)
	GetSlotCount() int
}

const (
	verdictConfirmed = iota + 1
	verdictRefuted
)

// claimChecks has the executors check the first claim of each minority chain. One goroutine owns it.
type claimChecks struct {
	executors Executors
	byClaimID map[protocol.Hash]*claimCheck
	workers   sync.WaitGroup
	// startTime is that of the first check of a child of parentID.
	parentID  protocol.Hash
	startTime time.Time
}

type claimCheck struct {
	claim  *Claim
	cancel context.CancelFunc
	// verdict is 0 until a receipt contradicts the claim, or every segment has one.
	verdict atomic.Int32
}

func (c *claimChecks) hasVerdict(chain Chain, verdict int32) bool {
	check := c.byClaimID[chain.Claims[0].ID]
	return check != nil && check.verdict.Load() == verdict
}

// retainChecks ends and forgets the checks of all claims but the first of each chain.
func (c *claimChecks) retainChecks(chains []Chain) {
	for id, check := range c.byClaimID {
		if !slices.ContainsFunc(chains, func(chain Chain) bool {
			return chain.Claims[0].ID == id && chain.Claims[0].InputsRoot == check.claim.InputsRoot
		}) {
			check.cancel()
			delete(c.byClaimID, id)
		}
	}
}

// startChecks starts the missing checks. Each begins with the segments at which its claim departs from the others, so
// that one proving time decides between two nodes.
func (c *claimChecks) startChecks(ctx context.Context, chains []Chain) {
	if parentID := chains[0].Claims[0].Parent; parentID != c.parentID {
		c.parentID, c.startTime = parentID, time.Now()
	}
	for _, chain := range chains {
		claim := chain.Claims[0]
		if c.byClaimID[claim.ID] != nil {
			continue
		}
		var disputed, undisputed []protocol.Uint64
		for segment := range protocol.Uint64(len(claim.Checkpoints)) {
			if slices.ContainsFunc(chains, func(other Chain) bool {
				return other.Claims[0].GetPreRoot(segment) == claim.GetPreRoot(segment) &&
					other.Claims[0].Checkpoints[segment] != claim.Checkpoints[segment]
			}) {
				disputed = append(disputed, segment)
			} else {
				undisputed = append(undisputed, segment)
			}
		}
		checkCtx, cancel := context.WithCancel(ctx)
		check := &claimCheck{claim: claim, cancel: cancel}
		c.byClaimID[claim.ID] = check
		c.workers.Go(func() {
			defer cancel()
			check.checkSegments(checkCtx, c.executors, disputed)
			check.checkSegments(checkCtx, c.executors, undisputed)
			if checkCtx.Err() == nil {
				check.verdict.Store(verdictConfirmed)
			}
		})
	}
}

// checkSegments returns once each segment has a receipt, or ctx has ended, as it does after a contradiction.
func (c *claimCheck) checkSegments(ctx context.Context, executors Executors, segments []protocol.Uint64) {
	for len(segments) > 0 && ctx.Err() == nil {
		count := min(len(segments), max(1, executors.GetSlotCount()))
		var jobs sync.WaitGroup
		for _, segment := range segments[:count] {
			jobs.Go(func() { c.checkSegment(ctx, executors, segment) })
		}
		jobs.Wait()
		segments = segments[count:]
	}
}

func (c *claimCheck) checkSegment(ctx context.Context, executors Executors, segment protocol.Uint64) {
	for ; ctx.Err() == nil; Receive(ctx, time.After(segmentRetryInterval)) {
		postRoot, err := executors.ComputePostRoot(ctx, c.claim, segment)
		if err != nil {
			continue
		}
		if postRoot != c.claim.Checkpoints[segment] {
			c.verdict.Store(verdictRefuted)
			c.cancel()
		}
		return
	}
}
