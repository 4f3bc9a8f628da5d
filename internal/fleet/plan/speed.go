package plan

import (
	"cmp"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

const (
	// minSampleTime is the shortest time over which a speed is measured.
	minSampleTime = 150 * time.Millisecond
	minSpeed      = 0.01
	// fullSpeed is the measured speed from which a worker counts as having its cores to itself.
	fullSpeed = 0.85
	// starvedSpeed is above the speed that two slots need for a proof within its cost, in either profile.
	starvedSpeed = 0.75
	// A worker is slow if the typical speed is over slowFactor times its own.
	slowFactor = 4
	// speedLifetime is the time after which an idle worker gets another chance to show its speed.
	speedLifetime = 10 * time.Second
	// overdueFactor times its planned duration, plus stallTimeout, is the time after which a task is stalled, whatever
	// its worker reports.
	overdueFactor = 3
	// A task has lagged once it is behind its plan by minLag plus a twentieth of its cost. That keeps a short pause
	// from costing a long task twice.
	minLag = 250 * time.Millisecond
)

// pace is how fast a task uses CPU time. 1 is a whole core.
type pace struct {
	// plannedSpeed is that of the worker when the task began, and so is speed until the task has lagged. It is then
	// that of the latest sample.
	plannedSpeed, speed float64
	// sample is the progress at the end of the last sample.
	sample fleet.Progress
}

func newPace(speed float64) pace {
	return pace{plannedSpeed: roundSpeed(speed), speed: roundSpeed(speed)}
}

// roundSpeed keeps the noise of measurements out of the sizes of leaves.
func roundSpeed(speed float64) float64 {
	if speed >= fullSpeed {
		return 1
	}
	return max(speed, minSpeed)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func (p *Planner) measureSpeed(r *run) {
	duration := r.ElapsedTime - r.sample.ElapsedTime
	if duration < minSampleTime {
		return
	}
	measured := min(max(0, float64(r.CPUTime-r.sample.CPUTime)/float64(duration)), 1)
	r.sample = r.Progress
	if r.hasLagged() {
		r.speed = max(measured, minSpeed)
	}
	w := r.worker
	if p.now.Sub(w.speedTime) >= speedLifetime {
		w.speed = measured
	}
	// Each slot contributes a sample, so that the average spans about the same time on every worker.
	w.speed += (measured - w.speed) / float64(1+2*len(w.runs))
	w.speedTime = p.now
}

// meanWait is the mean time for which the tasks until sampleTime have waited for their data.
type meanWait struct {
	duration   time.Duration
	sampleTime time.Time
}

func (m *meanWait) addSample(now time.Time, wait time.Duration) {
	m.duration, m.sampleTime = m.duration+(wait-m.duration)/8, now
}

func (m *meanWait) expireSamples(now time.Time) {
	if now.Sub(m.sampleTime) >= speedLifetime {
		m.duration = 0
	}
}

// measureDataWait follows the report in which a task first has its data.
func (p *Planner) measureDataWait(r *run) {
	wait := max(0, p.now.Sub(r.startTime)-r.ElapsedTime)
	r.dataWait = min(wait, p.getDataTimeout(r.proof))
	p.dataWait.addSample(p.now, wait)
	if r.worker.IsExecutor() {
		p.executorDataWait.addSample(p.now, wait)
	}
}

// getDataTimeout returns the extra time that a task may wait for its data. When thousands of tasks start at once, they
// queue at the rollup nodes, and a copy would only lengthen that queue. Keyless workers can claim any wait, so theirs
// do not count for a proof that excludes them.
func (p *Planner) getDataTimeout(f *proof) time.Duration {
	wait := p.dataWait
	if f.excludesKeyless {
		wait = p.executorDataWait
	}
	return min(overdueFactor*wait.duration, p.model.Total)
}

// reviewSpeeds forgets old measurements, and computes the speed against which a task counts as slow. On a fleet that is
// slow everywhere, none does.
func (p *Planner) reviewSpeeds() {
	p.dataWait.expireSamples(p.now)
	p.executorDataWait.expireSamples(p.now)
	var sum, slotCount float64
	for _, w := range p.workers {
		if p.now.Sub(w.speedTime) >= speedLifetime {
			w.speed = 1
		}
		if p.isHealthy(w) {
			sum += w.speed * float64(w.slotCount)
			slotCount += float64(w.slotCount)
		}
	}
	p.typicalSpeed, p.executorSpeed = roundSpeed(sum/max(1, slotCount)), roundSpeed(p.getMedianExecutorSpeed())
}

// getMedianExecutorSpeed returns the speed of the median healthy slot. Executors are few, so one slow executor would
// lower their mean until it no longer counted as slow.
func (p *Planner) getMedianExecutorSpeed() float64 {
	healthy := slices.DeleteFunc(slices.Clone(p.executors), func(w *Worker) bool { return !p.isHealthy(w) })
	slices.SortFunc(healthy, func(a, b *Worker) int { return cmp.Compare(b.speed, a.speed) })
	slotCount := 0
	for _, w := range healthy {
		slotCount += w.slotCount
	}
	for _, w := range healthy {
		if slotCount -= 2 * w.slotCount; slotCount <= 0 {
			return w.speed
		}
	}
	return minSpeed
}

// getTypicalSpeed omits the keyless workers for a proof that excludes them, because they can claim any speed.
func (p *Planner) getTypicalSpeed(f *proof) float64 {
	if f.excludesKeyless {
		return p.executorSpeed
	}
	return p.typicalSpeed
}

// isSlow reports whether a worker would hold up a proof with any task that cannot be cut to its speed.
func (p *Planner) isSlow(w *Worker, f *proof) bool { return w.speed < p.getTypicalSpeed(f)/slowFactor }

func (r *run) hasLagged() bool {
	return r.ElapsedTime-scaleDuration(r.CPUTime, 1/r.plannedSpeed) >= minLag+r.cost/20
}

// isLate reports whether a copy of a task would finish much earlier. A leaf's copy is expensive, so it must halve the
// remaining time. With idle slots, splitLongLeaves is less strict.
func (p *Planner) isLate(r *run) bool {
	copyTime := scaleDuration(r.cost, 1/p.getTypicalSpeed(r.proof))
	if r.Kind == fleet.KindLeaf {
		copyTime *= 2
	}
	return r.Kind != fleet.KindConfirm && r.hasLagged() && p.getRemainingTime(r) > copyTime+fleet.ReportInterval
}

// markLate has other slots repeat a task that keeps running. That is a fault, so the repetition can be split.
func (*Planner) markLate(r *run) {
	r.isLate, r.isStalled, r.proof.overhead = true, true, 0
}

func (p *Planner) markStalledRun(r *run) {
	if r.Kind == fleet.KindConfirm || r.isLate || (r.worker.isStandby && !r.worker.isSilent(p.now)) {
		return
	}
	if p.isLate(r) {
		p.markLate(r)
		p.recordFault(r)
		return
	}
	dataTimeout, progressTimeout := r.dataWait, stallTimeout
	if r.CPUTime == 0 && needsData(r.Kind) && !r.worker.isSilent(p.now) {
		dataTimeout = p.getDataTimeout(r.proof)
		progressTimeout += dataTimeout
	}
	r.isStalled = p.now.Sub(r.progressTime) >= progressTimeout ||
		p.now.Sub(r.startTime) >= stallTimeout+dataTimeout+scaleDuration(r.cost, overdueFactor/r.plannedSpeed)
	if r.isStalled && !r.isLost && !r.worker.IsExecutor() {
		r.proof.overhead = 0
		p.recordLoss(r)
		p.recordFault(r)
	}
}
