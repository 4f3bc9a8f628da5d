package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/protocol"
)

const segmentRetryInterval = time.Second

// ErrJobRefused means that the executors' data of a segment contradicts the job's pre-root or seal.
var ErrJobRefused = errors.New("the executors have refused the job")

// Executors compute roots without trusting a rollup node. Their methods are safe for concurrent use.
type Executors interface {
	// ComputePostRoot returns the post-root of a verified receipt for the claim's seal and pre-root of a segment.
	// Its error may wrap ErrJobRefused.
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
	// listRivalSegments returns the segments at which siblings first differ from a claim.
	listRivalSegments func(context.Context, *Claim) []protocol.Uint64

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
	// isParentRefused is set from a refusal of segment 0 until its receipt.
	isParentRefused atomic.Bool
}

// isParentRefused reports whether the executors' data contradicts the parent root, which all checks share.
func (c *claimChecks) isParentRefused() bool {
	for _, check := range c.byClaimID {
		if check.isParentRefused.Load() {
			return true
		}
	}
	return false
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
// that one proving time decides between two nodes, and continues with those at which it departs from its rivals.
// If isParentUnknown is set, segment 0 precedes them, because its pre-root is the parent root.
func (c *claimChecks) startChecks(ctx context.Context, chains []Chain, isParentUnknown bool) {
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
			if (segment == 0 && isParentUnknown) || slices.ContainsFunc(chains, func(other Chain) bool {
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
			moveToFront(undisputed, c.listRivalSegments(checkCtx, claim))
			check.checkSegments(checkCtx, c.executors, undisputed)
			if checkCtx.Err() == nil {
				check.verdict.Store(verdictConfirmed)
			}
		})
	}
}

// moveToFront reorders segments to start with those that are in preferred, in the order of preferred.
func moveToFront(segments, preferred []protocol.Uint64) {
	for _, segment := range slices.Backward(preferred) {
		if index := slices.Index(segments, segment); index >= 0 {
			copy(segments[1:], segments[:index])
			segments[0] = segment
		}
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
		if segment == 0 && (err == nil || errors.Is(err, ErrJobRefused)) {
			c.isParentRefused.Store(err != nil)
		}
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
