package admission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/admission/precheck"
	"arbiter/internal/platform/fairqueue"
	"arbiter/internal/tournament"
)

const (
	// logWindowBytes bounds the commands in flight. The log is FIFO, so this is what a priority command waits for.
	logWindowBytes = 4 << 20
	// minCommandBytes is the least that a command counts against the window, since readers wait until it is applied.
	minCommandBytes = 32 << 10
	// For slowApplyPeriod after a view has waited slowViewDuration for the applier, a command counts at least
	// slowCommandBytes. Mass eliminations multiply the cost of applying one, and so the wait behind a full window.
	slowViewDuration = 10 * time.Millisecond
	slowApplyPeriod  = 100 * time.Millisecond
	slowCommandBytes = 4 * minCommandBytes
	// urgentWeightFactor favors the kinds that are not capped, which are the small jobs that race a deadline.
	urgentWeightFactor = 4
)

// capacity divides a replica's processors, bandwidth and log between the queues. Only its atomic fields change.
type capacity struct {
	processorCount int
	tiers          [tierCount]tierCapacity
	queues         [classCount][kindCount]*fairqueue.Queue
	inFlightBytes  atomic.Int64
	// slowViewAt is the end of the last wait of at least slowViewDuration, or nil.
	slowViewAt atomic.Pointer[time.Time]
}

type tierCapacity struct {
	schedulers [dependencyCount]*fairqueue.Scheduler
	// tierReserved has no budgets.
	cpu, output [dependencyCount]fairqueue.Budgets
	input       fairqueue.Budgets
}

// divideBudget lets the jobs that need the store, and those that don't, each use two thirds of a rate. They run on
// different schedulers, and with only a shared budget the one with the larger jobs would take nearly all of it.
func divideBudget(newBudget func(float64) *fairqueue.Budget, rate float64) [dependencyCount]fairqueue.Budgets {
	shared := newBudget(rate)
	return [dependencyCount]fairqueue.Budgets{
		dependsOnNothing: {shared, newBudget(rate * 2 / 3)},
		dependsOnStore:   {shared, newBudget(rate * 2 / 3)},
	}
}

func newCapacity(processorCount, bytesPerSecond int) *capacity {
	c := &capacity{processorCount: processorCount}
	for index := range tierCount {
		created := &c.tiers[index]
		created.schedulers = [dependencyCount]*fairqueue.Scheduler{
			dependsOnNothing:  fairqueue.NewScheduler(max(1, processorCount/4)),
			dependsOnStore:    fairqueue.NewScheduler(max(1, processorCount/2)),
			dependsOnAccounts: fairqueue.NewScheduler(max(1, processorCount/2)),
			dependsOnPeers:    fairqueue.NewScheduler(2),
		}
		if index != tierReserved {
			created.cpu = divideBudget(fairqueue.NewCPUBudget, float64(processorCount)/2)
			created.output = divideBudget(fairqueue.NewBudget, float64(bytesPerSecond)/2)
			created.input = fairqueue.Budgets{fairqueue.NewBudget(float64(bytesPerSecond) / 2)}
		}
	}
	for owner := range classCount {
		for kind := range kindCount {
			c.queues[owner][kind] = c.newQueue(owner, kind)
		}
	}
	return c
}

func (c *capacity) newQueue(owner class, kind Kind) *fairqueue.Queue {
	parameters := classParameters[owner]
	shared := &c.tiers[parameters.tier]
	options := fairqueue.QueueOptions{
		Weight:    parameters.weight,
		CPU:       shared.cpu[kind.getDependency()],
		Bandwidth: shared.output[kind.getDependency()],
	}
	if owner != classDemoted && !kind.isCapped() {
		options.Weight *= urgentWeightFactor
	} else if owner != classReserved {
		queueBudget := fairqueue.NewCPUBudget(max(0.5, float64(c.processorCount)/8))
		options.CPU = append(fairqueue.Budgets{queueBudget}, options.CPU...)
	}
	switch kind {
	case KindCredential:
		options.Order = fairqueue.FewestUnfinishedFirst
		// This is the one job that an agent's new connection shares with anonymous clients. Its budget is its own,
		// and suffices for every connection that the listener can accept.
		options.CPU = fairqueue.Budgets{fairqueue.NewCPUBudget(float64(c.processorCount) * 0.45)}
		options.Bandwidth = nil
	case KindTLSHandshake:
		options.Order = fairqueue.FewestUnfinishedFirst
	case KindReceive:
		options.Bandwidth = shared.input
	case KindDecode:
		options.Bandwidth = nil
	case KindDispute, KindPage, KindCertificate, KindStatement, KindEventStream:
		if !owner.hasPriority() { // Anonymous clients could discard their usage by reconnecting.
			options.Order = fairqueue.RoundRobin
		}
	case KindSubmission:
		options.Bandwidth = nil // The replies are small for their CPU time, which therefore bounds them.
		options.IsOpen = func() bool { return c.inFlightBytes.Load() < int64(parameters.logWindowCount*logWindowBytes) }
	}
	return shared.schedulers[kind.getDependency()].NewQueue(options)
}

// runWorkers executes jobs until ctx ends.
func (c *capacity) runWorkers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, shared := range c.tiers {
		for _, scheduler := range shared.schedulers {
			group.Go(func() error { return scheduler.Run(ctx) })
		}
	}
	return group.Wait()
}

// windowedReplica counts the commands in flight against the log window.
type windowedReplica struct {
	precheck.Replica
	capacity *capacity
}

func (r windowedReplica) ViewMachine(query func(*tournament.Machine)) error {
	requestedAt := time.Now()
	return r.Replica.ViewMachine(func(machine *tournament.Machine) {
		if time.Since(requestedAt) >= slowViewDuration {
			r.capacity.slowViewAt.Store(new(time.Now()))
		}
		query(machine)
	})
}

func (r windowedReplica) Submit(command tournament.Command, done func(tournament.Outcome)) {
	byteCount := int64(max(len(command.Encoded), minCommandBytes))
	if slowViewAt := r.capacity.slowViewAt.Load(); slowViewAt != nil && time.Since(*slowViewAt) < slowApplyPeriod {
		byteCount = max(byteCount, slowCommandBytes)
	}
	r.capacity.inFlightBytes.Add(byteCount)
	r.Replica.Submit(command, func(outcome tournament.Outcome) {
		remaining := r.capacity.inFlightBytes.Add(-byteCount)
		if remaining/logWindowBytes < (remaining+byteCount)/logWindowBytes {
			for _, shared := range r.capacity.tiers {
				shared.schedulers[dependsOnStore].Wake()
			}
		}
		done(outcome)
	})
}
