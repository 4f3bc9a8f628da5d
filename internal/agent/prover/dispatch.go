package prover

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/fleet"
	"arbiter/protocol"
)

// offerRetryInterval is the time after which an executor that was unavailable or had no data can get the job again.
const offerRetryInterval = time.Second

// poolJob is one job and its attempts, each on another executor. The pool's mutex guards it once it has started.
//
// A job that advances is never restarted, however long it takes. While it can rely on no attempt, it is offered to the
// other executors, and the first valid receipt wins.
type poolJob struct {
	executor.Job
	purpose  executor.Purpose
	dueEpoch protocol.Uint64
	// postRoot is the expected one. It is nil if any is valid.
	postRoot *protocol.Hash
	// onEnd gets the verified receipt, or an error once every usable executor has failed. It runs under the pool's
	// mutex, and not after a withdrawal.
	onEnd func(*protocol.Receipt, error)

	// turn orders the equally urgent jobs.
	turn     uint64
	attempts []*attempt
	// leadStartTime is since when the job has been among the most urgent required ones, or zero. Workers can make the
	// job change its planner, so the time that it has left to them must not begin again there.
	leadStartTime time.Time
	// formerMembers holds the executors in whose queue the job has been.
	formerMembers []*member
	// busy holds the executors that had no slot in the current offer.
	busy []*member
	// retryTimes maps each executor that has failed the job to the earliest time of its next offer.
	retryTimes map[*member]time.Time
	lastErr    error
}

func (p *pool) newJob(job *schedule.Job, onEnd func(*protocol.Receipt, error)) *poolJob {
	j := &poolJob{postRoot: &job.PostRoot, onEnd: onEnd, Job: executor.Job{
		Epoch: job.Epoch, Segment: job.Segment, InputsRoot: job.InputsRoot, PreRoot: job.PreRoot,
		Beneficiary: p.config.RewardAddress,
	}}
	j.setUrgency(job.Urgency)
	return j
}

func (j *poolJob) setUrgency(urgency schedule.Urgency) {
	j.purpose, j.dueEpoch = executor.PurposeRequired, urgency.DueEpoch
	if urgency.IsOptional {
		j.purpose = executor.PurposeOptional
	}
}

func (j *poolJob) getRank() fleet.Rank {
	rank := fleet.Rank{Epoch: cmp.Or(j.dueEpoch, j.Epoch), Turn: j.turn}
	if j.purpose == executor.PurposeOptional {
		rank.Class = fleet.ClassOptional
	}
	return rank
}

func (j *poolJob) findAttempt(m *member) *attempt {
	for _, a := range j.attempts {
		if a.member == m {
			return a
		}
	}
	return nil
}

func (p *pool) startJobs(jobs ...*poolJob) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, j := range jobs {
		p.lastID++
		j.turn, p.jobs[j] = p.lastID, true
		p.offerJob(j)
	}
	p.sendRequests()
}

func (p *pool) promoteJob(j *poolJob, urgency schedule.Urgency) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	j.setUrgency(urgency)
	for _, a := range j.attempts {
		if a.member.hasQueue() {
			a.member.unsent = append(a.member.unsent, a.buildRequest())
		}
	}
	p.sendRequests()
}

// withdrawJob does nothing to a job that has ended.
func (p *pool) withdrawJob(j *poolJob) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeJob(j)
	p.sendRequests()
}

// The methods below require the mutex.

// sendRequests gives each session its new requests together, so that a planner sees all jobs before it splits one.
func (p *pool) sendRequests() {
	for _, m := range p.members {
		m.requests.Put(m.unsent...)
		m.unsent = nil
	}
}

func (p *pool) removeJob(j *poolJob) {
	delete(p.jobs, j)
	for len(j.attempts) > 0 {
		j.attempts[0].withdraw(false)
	}
}

// offerJob queues a job at the next planner, or asks the next executor for a free slot. If none has one and every
// attempt has stalled, the job waits in the queue of the first. A job that is left without an attempt fails.
//
// A failed executor is asked again only beside an open attempt, so that the job can fail.
func (p *pool) offerJob(j *poolJob) {
	ring := slices.DeleteFunc(p.listCandidates(j.Job), func(m *member) bool {
		retryTime, hasFailed := j.retryTimes[m]
		return (hasFailed && (len(j.attempts) == 0 || time.Now().Before(retryTime))) ||
			(m.isPlanner && !m.hasRoom()) || j.findAttempt(m) != nil
	})
	if index := slices.IndexFunc(ring, func(m *member) bool { return !slices.Contains(j.busy, m) }); index >= 0 {
		p.startAttempt(j, ring[index], !ring[index].isPlanner)
		return
	}
	if slices.ContainsFunc(j.attempts, func(a *attempt) bool { return !a.isStalled }) {
		return
	}
	if index := slices.IndexFunc(ring, (*member).hasRoom); index >= 0 {
		p.startAttempt(j, ring[index], false)
	} else if len(j.attempts) == 0 {
		delete(p.jobs, j)
		j.onEnd(nil, cmp.Or(j.lastErr, errNoExecutor))
	}
}

// failAttempt does not offer the job again. If a health check would not have shown the failure, the executor gets a
// penalty. A planner gets none for a job's data, because that would move all other jobs.
func (p *pool) failAttempt(a *attempt, err error) {
	j, m := a.job, a.member
	a.release()
	delay, deservesPenalty := penaltyDuration, true
	switch {
	case errors.Is(err, executor.ErrBusy) && a.noWait:
		j.busy = append(j.busy, m)
		return
	case errors.Is(err, executor.ErrBusy) || errors.Is(err, executor.ErrUnavailable):
		delay, deservesPenalty = offerRetryInterval, false
	case errors.Is(err, executor.ErrNoData):
		delay, deservesPenalty = offerRetryInterval, !m.isPlanner || j.IsBeforeSeal
	case errors.Is(err, executor.ErrRefused):
		deservesPenalty = !m.isPlanner || j.IsBeforeSeal
	}
	if deservesPenalty {
		m.penaltyEndTime = time.Now().Add(penaltyDuration)
	}
	if j.retryTimes == nil {
		j.retryTimes = map[*member]time.Time{}
	}
	j.retryTimes[m] = time.Now().Add(delay)
	j.lastErr = fmt.Errorf("epoch %d segment %d on executor %s: %w", j.Epoch, j.Segment, m.address, err)
	if j.IsBeforeSeal {
		j.onEnd(nil, j.lastErr)
	}
}

// reviewJobs offers each job that can rely on no attempt, the most urgent first.
func (p *pool) reviewJobs() {
	now := time.Now()
	for _, m := range p.members {
		m.checkAttempts(now)
		// A faulty planner gets no running job back.
		if m.isPlanner && m != p.firstPlanner && len(p.jobs) > 0 && now.Before(m.penaltyEndTime) {
			m.penaltyEndTime = now.Add(max(stallTimeout, m.penaltyEndTime.Sub(now)))
		}
	}
	p.rankMembers()
	p.markLeadingJobs(now)
	var waiting []*poolJob
	for j := range p.jobs {
		if !slices.ContainsFunc(j.attempts, (*attempt).isReliable) {
			waiting = append(waiting, j)
		} else if len(j.attempts) > 1 {
			p.withdrawRedundantAttempts(j)
		}
	}
	slices.SortFunc(waiting, func(a, b *poolJob) int { return a.getRank().Compare(b.getRank()) })
	for _, j := range waiting {
		j.busy = nil
		p.offerJob(j)
	}
	p.sendRequests()
}

func (p *pool) markLeadingJobs(now time.Time) {
	first := fleet.Rank{Class: fleet.ClassRequired, Epoch: math.MaxUint64}
	for j := range p.jobs {
		if rank := j.getRank(); rank.CompareGroups(first) < 0 {
			first = rank
		}
	}
	for j := range p.jobs {
		if j.leadStartTime.IsZero() && j.getRank().CompareGroups(first) == 0 {
			j.leadStartTime = now
		}
	}
}

// withdrawRedundantAttempts leaves a job to the first planner once that advances. A paused planner keeps it, because
// it becomes the first again. After any proving attempt, it also withdraws those that still wait for their data or a
// slot, so that a slow rollup node costs no second proof.
func (p *pool) withdrawRedundantAttempts(j *poolJob) {
	if !slices.ContainsFunc(j.attempts, (*attempt).isAdvancing) {
		return
	}
	first := j.findAttempt(p.firstPlanner)
	isPlanned, hasEarlierProof := first != nil && first.isAdvancing(), false
	for _, a := range slices.Clone(j.attempts) {
		stage := a.getProgress().Stage
		isProving := stage == executor.StageProving
		switch {
		case a == first || a.isPaused:
		case stage == executor.StageQueued || (hasEarlierProof && !isProving) || (isPlanned && a.member.hasQueue()):
			a.withdraw(isPlanned)
			continue
		}
		hasEarlierProof = hasEarlierProof || (isProving && a.isAdvancing())
	}
}
