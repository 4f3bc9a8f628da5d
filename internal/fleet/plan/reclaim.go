package plan

import (
	"slices"
	"time"

	"arbiter/internal/fleet"
)

// contention measures for how long other planners have kept the local slots from the deployment's jobs. A stolen
// executor can declare any task required, so after getMaxWaitTime the local slots serve this planner's optional jobs
// too before any other planner's.
type contention struct {
	duration time.Duration
	// lastTime is when duration last rose. It is forgotten getMaxWaitTime later.
	lastTime time.Time
}

func (p *Planner) addContention(duration time.Duration) {
	p.contention = contention{duration: p.contention.duration + duration, lastTime: p.now}
}

func (p *Planner) reviewContention(elapsedTime time.Duration) {
	isWaiting := len(p.jobs) > 0 && p.jobs[0].Rank.Class != fleet.ClassGuest
	isForeign := func(r *run) bool { return p.isForeign(r) && r.getRank().Class != fleet.ClassGuest }
	if isWaiting && slices.ContainsFunc(p.local.runs, isForeign) {
		p.addContention(elapsedTime)
	} else if p.now.Sub(p.contention.lastTime) >= p.getMaxWaitTime() {
		p.contention.duration = 0
	}
}

// isForeign reports whether another planner has ordered a task on which no job of this one relies.
func (p *Planner) isForeign(r *run) bool {
	return !r.IsOwn && !slices.ContainsFunc(r.proof.jobs, func(j *Job) bool { return p.isActive(j, r) })
}

// reclaimsSlots reports whether a job takes local slots from other planners, and keeps them.
func (p *Planner) reclaimsSlots(j *Job) bool {
	return j.Rank.Class == fleet.ClassOptional && p.contention.duration >= p.getMaxWaitTime()
}
