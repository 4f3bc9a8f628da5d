package prover

import (
	"slices"

	"arbiter/internal/executor"
	"arbiter/protocol"
)

// placement is a job before the seal on one executor. Its unsigned result exists only in the memory of that executor
// and its peers. The pool's mutex guards it.
type placement struct {
	job        *poolJob
	member     *member
	instanceID uint64
}

// isUsable reports whether the executor still has the job or its result.
func (l *placement) isUsable() bool {
	return l != nil && l.member.err == nil && l.member.info.InstanceID == l.instanceID
}

// finalSegment is a segment whose pre-root is final.
type finalSegment struct {
	job executor.Job
	// postRoot is nil until the segment's last block is final.
	postRoot *protocol.Hash
}

// listCandidates is listRing, except that the executor that has a job's segment from before the seal comes first. A
// planner knows that result too. It requires the mutex.
func (p *pool) listCandidates(job executor.Job) []*member {
	ring := p.listRing(job.Segment)
	if placed := p.placements[job.RemoveSeal()]; placed.isUsable() {
		if index := slices.Index(ring, placed.member); index > 0 && !ring[0].isPlanner {
			ring = slices.Insert(slices.Delete(ring, index, index+1), 0, placed.member)
		}
	}
	return ring
}

// placeSegments gives each segment to one executor, and to another once that is lost. Only a planner gets the segment
// whose blocks are still arriving, and any other executor has at most one open placement per slot.
func (p *pool) placeSegments(segments []finalSegment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, segment := range segments {
		// Only the first of the ring is used, so that another prover makes the same choice.
		ring := p.listRing(segment.job.Segment)
		ring = slices.DeleteFunc(ring, func(m *member) bool { return m.info.InstanceID == 0 })
		if len(ring) == 0 {
			continue
		}
		m, placed := ring[0], p.placements[segment.job]
		isPlaced, hasRoom := placed.isUsable(), segment.postRoot != nil && m.placementCount < m.info.Slots
		if m.isPlanner {
			isPlaced, hasRoom = isPlaced && placed.member == m, m.placementCount < p.capacity.QueueLength
		}
		if !isPlaced && hasRoom {
			p.startPlacement(segment, m)
		}
	}
	p.sendRequests()
}

// startPlacement requires the mutex.
func (p *pool) startPlacement(segment finalSegment, m *member) {
	if previous := p.placements[segment.job]; previous != nil {
		p.removeJob(previous.job)
	}
	j := &poolJob{Job: segment.job, purpose: executor.PurposeOptional, postRoot: segment.postRoot}
	j.onEnd = func(_ *protocol.Receipt, err error) {
		if err != nil {
			delete(p.placements, segment.job)
			p.logger.Warn("a job before the seal failed and will be retried", "error", err)
		}
	}
	p.placements[segment.job] = &placement{job: j, member: m, instanceID: m.info.InstanceID}
	p.startAttempt(j, m, false)
}

// dropPlacements withdraws and forgets the placements of all epochs up to resolvedEpoch.
func (p *pool) dropPlacements(resolvedEpoch protocol.Uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for job, placed := range p.placements {
		if job.Epoch <= resolvedEpoch {
			p.removeJob(placed.job)
			delete(p.placements, job)
		}
	}
	p.sendRequests()
}

// countStoredResults returns the number of results from before the seal that usable executors hold.
func (p *pool) countStoredResults() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, placed := range p.placements {
		if placed.isUsable() && len(placed.job.attempts) == 0 {
			count++
		}
	}
	return count
}
