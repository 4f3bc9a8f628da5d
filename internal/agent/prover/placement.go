package prover

import (
	"context"
	"errors"
	"slices"
	"time"

	"arbiter/internal/executor"
	"arbiter/protocol"
)

// placementState orders the placements of a segment by how soon they can yield its receipt.
type placementState int

const (
	placementNone placementState = iota
	// placementBackup and placementPrimary are open calls. A backup runs only in a slot that no other job needs.
	placementBackup
	placementPrimary
	placementFinished
)

// placement is a job before the seal on one executor. Its unsigned result exists only in that executor's memory.
// The pool's mutex guards state.
type placement struct {
	member     *member
	instanceID uint64
	state      placementState
	cancel     context.CancelFunc
}

// finalSegment is a segment whose pre-root is final.
type finalSegment struct {
	job executor.Job
	// postRoot is zero until the segment's last block is final.
	postRoot protocol.Hash
}

// getPlacementState ignores what an executor has lost by a restart. It requires the mutex.
func (p *pool) getPlacementState(job executor.Job, m *member) (state placementState) {
	for _, placed := range p.placements[job] {
		if placed.member == m && placed.instanceID == m.info.InstanceID {
			state = max(state, placed.state)
		}
	}
	return state
}

// placeSegments gives each segment to two usable executors, so that the loss of one costs no proof after the seal.
// An executor has at most one open call of each kind per slot.
//
// An executor that plans for all slots needs no second one, because every executor hears of its workers' results. It
// also gets the segment whose blocks are still arriving.
func (p *pool) placeSegments(ctx context.Context, segments []finalSegment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, segment := range segments {
		ring := p.listRing(segment.job.Segment)
		if len(ring) > 0 && p.plansForAllSlots(ring[0]) {
			if m := ring[0]; p.getPlacementState(segment.job, m) < placementPrimary &&
				m.placementCounts[placementPrimary] < queuedJobsPerSlot*m.info.Fleet.SlotCount {
				p.startPlacement(ctx, segment, m, placementPrimary)
			}
			continue
		}
		if segment.postRoot == (protocol.Hash{}) {
			continue
		}
		state := p.findMissingPlacement(segment.job, ring)
		ring = slices.DeleteFunc(ring, func(m *member) bool {
			isUnsuitable := m.info.InstanceID == 0 || (state == placementBackup && m.hasPenalty())
			return isUnsuitable || p.getPlacementState(segment.job, m) >= state
		})
		// Only the first of the ring is used, so that another prover makes the same choice.
		if len(ring) > 0 && ring[0].placementCounts[state] < ring[0].info.Slots {
			p.startPlacement(ctx, segment, ring[0], state)
		}
	}
}

// findMissingPlacement returns the kind of call that a job needs next, or placementNone.
func (p *pool) findMissingPlacement(job executor.Job, ring []*member) placementState {
	var best placementState
	count := 0
	for _, m := range ring {
		if state := p.getPlacementState(job, m); state != placementNone {
			best = max(best, state)
			count++
		}
	}
	switch {
	case best < placementPrimary:
		return placementPrimary
	case count < 2:
		return placementBackup
	}
	return placementNone
}

// startPlacement requires the mutex.
func (p *pool) startPlacement(ctx context.Context, segment finalSegment, m *member, state placementState) {
	ctx, cancel := context.WithCancel(ctx)
	placed := &placement{member: m, instanceID: m.info.InstanceID, state: state, cancel: cancel}
	p.placements[segment.job] = append(p.placements[segment.job], placed)
	m.placementCounts[state]++
	go func() {
		defer cancel()
		options := executor.ProveOptions{IsBackup: state == placementBackup}
		result, err := m.client.ProveWithOptions(ctx, segment.job, options)
		if err == nil && segment.postRoot != (protocol.Hash{}) && result.PostRoot != segment.postRoot {
			err = errWrongReceipt
		}
		p.finishPlacement(segment.job, placed, err)
	}()
}

func (p *pool) finishPlacement(job executor.Job, placed *placement, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	placed.member.placementCounts[placed.state]--
	if err == nil {
		placed.state = placementFinished
		return
	}
	p.placements[job] = slices.DeleteFunc(p.placements[job], func(other *placement) bool { return other == placed })
	if !errors.Is(err, context.Canceled) {
		// The executor stays usable, because an optional job must not keep it from a dispute.
		placed.member.penaltyEndTime = time.Now().Add(penaltyDuration)
		p.logger.Warn("a job before the seal failed and will be retried",
			"epoch", uint64(job.Epoch), "segment", uint64(job.Segment), "error", err)
	}
}

// dropPlacements cancels and forgets the placements of all epochs up to resolvedEpoch.
func (p *pool) dropPlacements(resolvedEpoch protocol.Uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for job, placements := range p.placements {
		if job.Epoch > resolvedEpoch {
			continue
		}
		for _, placed := range placements {
			placed.cancel()
		}
		delete(p.placements, job)
	}
}

// countStoredResults returns the number of results from before the seal that usable executors hold.
func (p *pool) countStoredResults() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for job := range p.placements {
		for _, m := range p.members {
			if m.err == nil && p.getPlacementState(job, m) == placementFinished {
				count++
				if p.plansForAllSlots(m) {
					break // Its peers hold the same result, not a second one.
				}
			}
		}
	}
	return count
}
