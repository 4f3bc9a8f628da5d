package prover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/executor"
	"arbiter/internal/fleet"
)

const (
	// stallTimeout is the time without progress after which a job is offered to the other executors.
	stallTimeout = time.Second
	// maxFetchDuration is the time after which a job that still downloads is offered to them too. A faulty rollup node
	// can send data forever.
	maxFetchDuration = time.Minute
	// maxProofTimeFactor times the fastest executor's proof time, plus maxFetchDuration, is that time for any stage.
	// A faulty executor can report progress forever.
	maxProofTimeFactor = 4
	penaltyDuration    = time.Minute
)

var errNoProgress = errors.New("the job made no progress")

// attempt is one request for a job on one executor. The pool's mutex guards it.
type attempt struct {
	id     uint64
	job    *poolJob
	member *member
	noWait bool
	// progress is unused on an executor with a queue, which repeats stalled tasks itself.
	progress executor.Progress
	// startTime is when the attempt began or left the queue, and progressTime when its progress last changed.
	startTime, progressTime time.Time
	// yieldTime is when the attempt began, first got a slot, or last waited behind a more urgent job of this prover.
	yieldTime  time.Time
	hasHadSlot bool
	// isStalled is the attempt's part of member.stalledCount. isDistrusted keeps it set, whatever the executor reports.
	isStalled, isDistrusted bool
	// isPaused is set if the attempt has stalled only because its queue is unusable.
	isPaused bool
}

func (p *pool) startAttempt(j *poolJob, m *member, noWait bool) {
	p.lastID++
	now := time.Now()
	a := &attempt{id: p.lastID, job: j, member: m, noWait: noWait, startTime: now, progressTime: now, yieldTime: now}
	j.attempts, m.attempts[a.id] = append(j.attempts, a), a
	a.changeCounts(1)
	m.unsent = append(m.unsent, a.buildRequest())
}

func (a *attempt) buildRequest() executor.Request {
	j := a.job
	request := executor.Request{ID: a.id, Job: j.Job, Purpose: j.purpose, DueEpoch: j.dueEpoch, NoWait: a.noWait}
	if !j.leadStartTime.IsZero() {
		request.LeadTime = time.Since(j.leadStartTime)
	}
	return request
}

func (a *attempt) changeCounts(delta int) {
	if a.job.IsBeforeSeal {
		a.member.placementCount += delta
	} else if !a.noWait {
		a.member.queuedCount += delta
	}
}

// release forgets an attempt that has ended.
func (a *attempt) release() {
	a.job.attempts = slices.DeleteFunc(a.job.attempts, func(other *attempt) bool { return other == a })
	if !a.noWait && !slices.Contains(a.job.formerMembers, a.member) {
		a.job.formerMembers = append(a.job.formerMembers, a.member)
	}
	delete(a.member.attempts, a.id)
	a.changeCounts(-1)
	a.setStalled(false)
}

// withdraw gives the executor a penalty if the attempt has stalled. A planner that is unusable gets none, because
// provers can differ in whether they notice a pause, and must return to the same planner.
func (a *attempt) withdraw(isHandedOver bool) {
	if a.isStalled && !a.isPaused {
		a.member.penaltyEndTime = time.Now().Add(penaltyDuration)
	}
	a.release()
	request := executor.Request{ID: a.id, IsWithdrawn: true, IsHandedOver: isHandedOver}
	a.member.unsent = append(a.member.unsent, request)
}

func (a *attempt) setStalled(isStalled bool) {
	if isStalled && !a.isStalled {
		a.member.stalledCount++
	} else if a.isStalled && !isStalled {
		a.member.stalledCount--
	}
	a.isStalled = isStalled
}

func (a *attempt) getProgress() executor.Progress {
	if a.member.hasQueue() {
		return a.member.info.Fleet.Progress
	}
	return a.progress
}

// isReliable reports whether the job needs no further attempt. A job in another queue also goes to the first planner,
// unless that has or has had it: a faulty planner could otherwise take the job back forever.
func (a *attempt) isReliable() bool {
	if a.isStalled || a.progress.Stage == executor.StageQueued {
		return false
	}
	first := a.member.pool.firstPlanner
	if first == nil || first == a.member || !a.member.hasQueue() {
		return true
	}
	return slices.Contains(a.job.formerMembers, first) || !first.hasRoom() || a.job.findAttempt(first) != nil
}

// isAdvancing reports whether a reliable attempt has made progress since its start.
func (a *attempt) isAdvancing() bool {
	if a.member.hasQueue() {
		return a.isReliable() && a.member.progressTime.After(a.startTime)
	}
	return a.isReliable() && a.progress.Work > 0
}

// ObserveProgress implements executor.Observer.
func (m *member) ObserveProgress(id uint64, progress executor.Progress) {
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	a, now := m.attempts[id], time.Now()
	if a == nil {
		return
	}
	// A guest's heartbeats are empty until the executor has checked its bond.
	if progress.Stage == executor.StageQueued {
		a.startTime = now
	} else if progress != (executor.Progress{}) && !a.hasHadSlot {
		a.hasHadSlot, a.yieldTime = true, now
	}
	if progress != a.progress {
		a.progress, a.progressTime = progress, now
	}
}

// checkAttempts marks the stalled attempts, and fails those that have made no progress for the executor's timeout.
// A job before the seal waits for blocks, so it never stalls.
func (m *member) checkAttempts(now time.Time) {
	var attempts []*attempt
	var firstRank fleet.Rank
	for _, a := range m.attempts {
		if a.job.IsBeforeSeal {
			continue
		}
		if rank := a.job.getRank(); len(attempts) == 0 || rank.Compare(firstRank) < 0 {
			firstRank = rank
		}
		attempts = append(attempts, a)
	}
	if len(attempts) == 0 {
		return
	}
	maxDuration, timeout := m.getMaxJobDuration(), max(time.Duration(m.pool.config.JobTimeout), m.timeout)
	hasOverdueJob, wasStalled := false, m.stalledCount > 0
	for _, a := range attempts {
		isQueued := a.progress.Stage == executor.StageQueued
		if (isQueued || m.hasQueue()) && firstRank.CompareGroups(a.job.getRank()) < 0 {
			a.yieldTime = now
		}
		isOverdue := now.Sub(a.yieldTime) >= maxDuration ||
			(a.progress.Stage == executor.StageFetching && now.Sub(a.startTime) >= maxFetchDuration)
		hasOverdueJob = hasOverdueJob || isOverdue
		idleTime := a.getIdleTime(now)
		a.isPaused = m.hasQueue() && m.err != nil && !isOverdue && !a.isDistrusted
		a.setStalled(isOverdue || a.isDistrusted || a.isPaused || idleTime >= m.getStallTimeout())
		if a.isStalled && idleTime >= timeout {
			m.timeout = 2 * timeout
			m.unsent = append(m.unsent, executor.Request{ID: a.id, IsWithdrawn: true})
			m.pool.failAttempt(a, fmt.Errorf("%w for %s", errNoProgress, timeout))
		}
	}
	if !wasStalled && m.stalledCount > 0 {
		m.pool.logger.Warn("jobs have stalled, and are offered to the other executors",
			"executor", m.address, "count", m.stalledCount, "is_overdue", hasOverdueJob)
	}
	// The later jobs leave too, or a faulty planner could delay each epoch in turn.
	if hasOverdueJob && m.hasQueue() {
		for _, a := range m.attempts {
			a.isDistrusted = true
		}
	}
}

func (a *attempt) getIdleTime(now time.Time) time.Duration {
	switch {
	case a.member.hasQueue():
		return min(now.Sub(a.progressTime), now.Sub(a.member.progressTime), now.Sub(a.member.usableTime))
	case a.progress.Stage == executor.StageQueued:
		return 0
	}
	return now.Sub(a.progressTime)
}

// getStallTimeout leaves an executor that splits jobs the time to notice a stalled task, and to repeat it.
func (m *member) getStallTimeout() time.Duration {
	if m.info.Fleet.SlotCount > m.info.Slots {
		return 2 * stallTimeout
	}
	return stallTimeout
}

// getMaxJobDuration returns the time after which a job on m is overdue.
func (m *member) getMaxJobDuration() time.Duration {
	proofTime := m.getProofTime()
	for _, other := range m.pool.members {
		if other.err == nil {
			proofTime = min(proofTime, other.getProofTime())
		}
	}
	return maxFetchDuration + maxProofTimeFactor*proofTime
}
