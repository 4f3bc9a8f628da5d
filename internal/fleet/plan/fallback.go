package plan

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"arbiter/internal/fleet"
	"arbiter/protocol"
)

// fallback keeps the promise of one proof's time for each bond, whatever the keyless workers do. When the oldest epoch
// has used up the time that the executors alone would not need, they prove its jobs a second time, one by one. That
// proof shares no task with the first, so a worker can neither delay it nor make a part of it useless.
type fallback struct {
	// job is the second proof of original. Both are nil while there is none.
	job, original *Job
	clocks        map[protocol.Uint64]*epochClock
}

// epochClock exists from when an epoch's required jobs first lead the queue until they have all ended.
type epochClock struct {
	// leadTime is for how long they have led it.
	leadTime      time.Duration
	finishedCount int
}

// getAllowance returns the time that one job may leave to the keyless workers. It leaves the executors three times
// the time of their proof, for the CPU time that the workers' messages take, and for the loss of an executor. With few
// slots that margin falls to a quarter, so that an honest fleet still finishes before the second proof would begin.
func (p *Planner) getAllowance(j *Job) time.Duration {
	slotCount := 0
	for _, w := range p.executors {
		if p.isHealthy(w) && w.holdings.Contains(j.Job) {
			slotCount += w.slotCount
		}
	}
	leafCount := max(1, min(slotCount, p.layout.CountSteps(), 1+p.countCuts(p.model.Total*overheadPercent/100)))
	proofTime := p.model.Execute() + p.getLeafCost((p.layout.CountSteps()+leafCount-1)/leafCount) +
		time.Duration(bits.Len(uint(leafCount-1)))*p.model.Join() + p.model.Wrap()
	return max(0, p.model.Total-3*proofTime, min(proofTime*9/8, p.model.Total-proofTime*5/4))
}

func (f *fallback) countFinishedJob(j *Job) {
	if clock := f.clocks[j.Rank.Epoch]; clock != nil && j.Rank.Class == fleet.ClassRequired {
		clock.finishedCount++
	}
}

// reviewFallback starts or ends the second proof. It requires that the jobs are sorted.
func (p *Planner) reviewFallback(elapsedTime time.Duration) {
	f := &p.fallback
	if len(p.jobs) == 0 || p.jobs[0].Rank.Class != fleet.ClassRequired {
		clear(f.clocks)
		p.endFallback()
		return
	}
	group, epoch := getFirstGroup(p.jobs), p.jobs[0].Rank.Epoch
	maps.DeleteFunc(f.clocks, func(other protocol.Uint64, _ *epochClock) bool { return other < epoch })
	clock := f.clocks[epoch]
	if clock == nil {
		clock = &epochClock{}
		f.clocks[epoch] = clock
	} else {
		clock.leadTime += elapsedTime
	}
	for _, j := range group {
		clock.leadTime = max(clock.leadTime, j.LeadTime)
	}
	if !slices.Contains(group, f.original) {
		p.endFallback()
		if clock.leadTime < p.getAllowance(group[0])*time.Duration(len(group)+clock.finishedCount) {
			return
		}
		p.excludeKeylessWorkers(group)
		index := slices.IndexFunc(group, p.needsFallback)
		if index < 0 {
			return
		}
		f.original, f.job = group[index], p.newJob(group[index].Job, group[index].Rank, true)
	}
	if !slices.Equal(f.job.trace, f.original.trace) {
		clear(f.job.waitTimes)
		p.replaceTrace(f.job, f.original.trace)
	}
	p.chargeWaitTime(f.job, elapsedTime)
}

// excludeKeylessWorkers leaves to the executors each overdue proof of which they alone have all leaves. A worker could
// otherwise join it just before its end, when a second proof would be too late.
func (p *Planner) excludeKeylessWorkers(group []*Job) {
	for _, j := range group {
		f := j.proof
		f.excludesKeyless = f.excludesKeyless || (!f.involvesKeyless && p.getUnassignedSteps(j) == 0)
	}
}

// needsFallback reports whether keyless workers can delay an overdue job, or another planner has begun its second
// proof. Even a worker that takes no task has that effect, because its free slots make the leaves shorter.
func (p *Planner) needsFallback(j *Job) bool {
	key := proofKey{j.RemoveSeal(), true}
	return !j.proof.excludesKeyless &&
		(j.proof.involvesKeyless || p.keylessSlotCount > 0 || p.proofs[key] != nil || p.idleProofs.Contains(key))
}

// yieldsToFallback reports whether the second proof takes the slot of a task of its own group. getAllowance leaves no
// time to wait for a leaf.
func yieldsToFallback(r *run) bool {
	return r.Kind == fleet.KindLeaf && !r.IsFallback && !r.proof.excludesKeyless
}

func (p *Planner) endFallback() {
	if f := &p.fallback; f.job != nil {
		p.detachJob(f.job)
		f.original.work += f.job.work
		f.job, f.original = nil, nil
	}
}
