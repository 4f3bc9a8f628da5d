package testworker

import (
	"context"
	"sync/atomic"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/service"
)

// A sleeping task wakes at these intervals to report progress. Leaves wait for that of a pass.
const (
	progressInterval     = 200 * time.Millisecond
	passProgressInterval = 20 * time.Millisecond
)

// system adds a Behavior to the stand-in, which charges nothing if the worker sleeps.
type system struct {
	worker.ProofSystem
	behavior   Behavior
	model      cost.Model
	blockCount int
	isFaulty   *atomic.Bool
	startTime  time.Time
}

func (s *system) hasFault(fault Fault) bool { return s.behavior.Fault == fault && s.isFaulty.Load() }

// dataTimer records when a task has its data, from which on its cost counts.
type dataTimer struct {
	worker.Reporter
	dataTime time.Time
}

// ReportCPUTime implements worker.Reporter.
func (t *dataTimer) ReportCPUTime(total time.Duration) {
	if t.dataTime.IsZero() {
		t.dataTime = time.Now()
	}
	t.Reporter.ReportCPUTime(total)
}

// Execute implements worker.ProofSystem.
func (s *system) Execute(ctx context.Context, assignment worker.Assignment) error {
	_, err := s.runTask(ctx, assignment, func(ctx context.Context, assignment worker.Assignment) (fleet.Part, error) {
		return fleet.Part{}, s.ProofSystem.Execute(ctx, assignment)
	})
	return err
}

// ProveLeaf implements worker.ProofSystem.
func (s *system) ProveLeaf(ctx context.Context, assignment worker.Assignment) (fleet.Part, error) {
	return s.runTask(ctx, assignment, s.ProofSystem.ProveLeaf)
}

// Join implements worker.ProofSystem.
func (s *system) Join(ctx context.Context, assignment worker.Assignment) (fleet.Part, error) {
	return s.runTask(ctx, assignment, s.ProofSystem.Join)
}

// Wrap implements worker.ProofSystem.
func (s *system) Wrap(ctx context.Context, assignment worker.Assignment) (fleet.Part, error) {
	return s.runTask(ctx, assignment, s.ProofSystem.Wrap)
}

func (s *system) runTask(
	ctx context.Context, assignment worker.Assignment,
	compute func(context.Context, worker.Assignment) (fleet.Part, error),
) (fleet.Part, error) {
	for start := time.Now(); s.hasFault(Hang); {
		assignment.ReportCPUTime(time.Since(start))
		if !service.Sleep(ctx, progressInterval) {
			return fleet.Part{}, ctx.Err()
		}
	}
	timer := &dataTimer{Reporter: assignment.Reporter}
	part, err := compute(ctx, worker.Assignment{Task: assignment.Task, Reporter: timer})
	if err == nil && s.behavior.Sleeps {
		err = s.sleepForCost(ctx, assignment, timer.dataTime)
	}
	if s.hasFault(Lie) {
		part.PostRoot[len(part.PostRoot)-1]++
	}
	return part, err
}

// sleepForCost reports the time since dataTime as CPU time, until that has reached the task's cost.
func (s *system) sleepForCost(ctx context.Context, assignment worker.Assignment, dataTime time.Time) error {
	taskCost, interval := assignment.GetCost(s.model, s.blockCount), progressInterval
	if assignment.Kind == fleet.KindExecute {
		interval = passProgressInterval
	}
	for spent, lastTime := time.Duration(0), dataTime; ; {
		slowdown, now := 1.0, time.Now()
		if s.hasFault(Slow) {
			slowdown = s.behavior.Slowdown
		}
		spent, lastTime = spent+time.Duration(float64(now.Sub(lastTime))/slowdown), now
		if spent >= taskCost {
			return nil
		}
		assignment.ReportCPUTime(spent)
		if assignment.Kind == fleet.KindExecute {
			assignment.ReportExecution(assignment.Start + int(spent*time.Duration(assignment.CountBlocks())/taskCost))
		}
		// The tasks of a process wake together.
		untilTick := interval - time.Since(s.startTime)%interval
		if !service.Sleep(ctx, min(untilTick, time.Duration(float64(taskCost-spent)*slowdown))) {
			return ctx.Err()
		}
	}
}
