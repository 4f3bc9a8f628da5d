package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"arbiter/internal/executor"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/harness/bench/timetable"
	"arbiter/internal/harness/testworker"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
)

const (
	maxWorkerCount = 4096
	// pendingWorkInterval bounds the error of the time from which FaultDelay counts.
	pendingWorkInterval = 20 * time.Millisecond
)

// Fleet describes the workers of a run, and the faults of proving.
type Fleet struct {
	// Workers that differ from the product's run BenchBinary.
	BenchBinary string
	// WorkerSlots of 0 is 1.
	Workers, WorkerSlots int
	SleepingWorkers      bool
	LyingWorkers         int

	// The following happen FaultDelay after an executor first has pending work.
	FaultDelay                time.Duration
	LateWorkers               int
	SlowWorkers               int
	Slowdown                  float64
	KillScheduler, KillProver bool
	ChurnPercent              int
	ChurnInterval             time.Duration
}

func (s *Scenario) validateFleet() error {
	problems := []error{
		config.CheckRange("--workers", s.Workers, 0, maxWorkerCount),
		config.CheckRange("--worker-slots", s.WorkerSlots, 0, wire.MaxSlotCount),
		config.CheckRange("--late-workers", s.LateWorkers, 0, maxWorkerCount),
		config.CheckRange("--lying-workers", s.LyingWorkers, 0, max(0, s.Workers)),
		config.CheckRange("--slow-workers", s.SlowWorkers, 0, max(0, s.Workers-s.LyingWorkers)),
		config.CheckRange("--churn-percent", s.ChurnPercent, 0, 100),
		config.CheckRange("--fault-delay", s.FaultDelay, 0, maxDuration),
	}
	if s.SlowWorkers > 0 {
		problems = append(problems, config.CheckRange("--slowdown", s.Slowdown, 1, maxCount))
		if !s.SleepingWorkers {
			problems = append(problems, errors.New("--slow-workers requires --sleeping-workers"))
		}
	}
	if s.ChurnPercent > 0 {
		problems = append(problems, config.CheckRange("--churn-interval", s.ChurnInterval, time.Second, maxDuration))
	}
	if s.KillScheduler && max(s.Executors, s.Hosts) < 2 {
		problems = append(problems, errors.New("--kill-scheduler requires several --executors or --hosts"))
	}
	if s.hasFleetFaults() && s.Rounds > 1 {
		problems = append(problems, errors.New("the faults of --fault-delay happen once, so they require --rounds 1"))
	}
	return errors.Join(problems...)
}

func (f *Fleet) hasFleetFaults() bool {
	return f.LateWorkers+f.SlowWorkers+f.ChurnPercent > 0 || f.KillScheduler || f.KillProver
}

// startWorkers returns once an executor lists all of --workers. The liars are the last ones.
func (r *runner) startWorkers(ctx context.Context) error {
	for index := range r.Workers {
		behavior := testworker.Behavior{Sleeps: r.SleepingWorkers}
		if index >= r.Workers-r.LyingWorkers {
			behavior.Fault = testworker.Lie
		} else if r.SlowWorkers > 0 && (r.FaultDelay > 0 || index < r.SlowWorkers) {
			behavior.Fault, behavior.Slowdown, behavior.WaitsForSignal = testworker.Slow, r.Slowdown, r.FaultDelay > 0
		}
		if _, err := r.startWorker(behavior); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	return r.cluster.WaitForWorkers(ctx, r.cluster.Workers)
}

// startWorker returns the time just before the start of the process.
func (r *runner) startWorker(behavior testworker.Behavior) (time.Time, error) {
	process, err := testworker.AddWorker(r.cluster.Devnet, r.BenchBinary, max(1, r.WorkerSlots), behavior)
	if err != nil {
		return time.Time{}, err
	}
	return time.Now(), process.Start()
}

// injectFleetFaults is the only activity that adds workers.
func (r *round) injectFleetFaults(ctx context.Context) (err error) {
	var scheduler *devnet.Process
	err = service.WaitUntil(ctx, pendingWorkInterval, func() (err error) {
		scheduler, err = r.cluster.FindScheduler(ctx)
		return err
	})
	if err != nil || !service.Sleep(ctx, r.FaultDelay) {
		return err
	}
	r.Logger.Info("injecting the faults of proving", "scheduler", scheduler.Name)
	if r.KillScheduler {
		r.collector.PollSources(ctx)
		r.cluster.KillProcess(scheduler)
	}
	if r.KillProver {
		r.collectMetrics(ctx, r.cluster.Prover)
		r.cluster.Prover.Kill()
		err = r.cluster.Prover.Start()
	}
	if r.SlowWorkers > 0 && r.FaultDelay > 0 {
		err = errors.Join(err, r.slowBusyWorkers(ctx))
	}
	r.lateStartTimes = map[string]time.Time{}
	for range r.LateWorkers {
		startTime, startError := r.startWorker(testworker.Behavior{Sleeps: r.SleepingWorkers})
		if startError != nil {
			return startError
		}
		r.lateStartTimes[r.cluster.Workers[len(r.cluster.Workers)-1].Name] = startTime
	}
	r.hasInjectedFaults = true
	if err == nil && r.ChurnPercent > 0 {
		err = r.replaceWorkers(ctx)
	}
	return err
}

func (r *round) slowBusyWorkers(ctx context.Context) error {
	listed, err := r.cluster.ListWorkers(ctx)
	if err != nil {
		return err
	}
	busy := slices.DeleteFunc(slices.Clone(r.cluster.Workers[:r.Workers-r.LyingWorkers]), func(p *devnet.Process) bool {
		return !slices.ContainsFunc(listed, func(w executor.WorkerInfo) bool {
			return w.ID == p.Name && w.BusySlotCount > 0
		})
	})
	if len(busy) < r.SlowWorkers {
		return fmt.Errorf("%d workers are busy after --fault-delay, expected %d", len(busy), r.SlowWorkers)
	}
	for _, index := range r.seed.Derive("slow workers").NewRandom().Perm(len(busy))[:r.SlowWorkers] {
		busy[index].Signal(testworker.FaultSignal)
	}
	return nil
}

// replaceWorkers kills a share of the workers at once, and starts as many new ones, until ctx ends.
func (r *round) replaceWorkers(ctx context.Context) error {
	random := r.seed.Derive("churn").NewRandom()
	for next := time.Now(); service.Sleep(ctx, time.Until(next)); next = next.Add(r.ChurnInterval) {
		running := slices.DeleteFunc(slices.Clone(r.cluster.Workers), func(p *devnet.Process) bool {
			return !p.IsRunning()
		})
		random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
		victims := running[:int(math.Round(float64(len(running)*r.ChurnPercent)/100))]
		r.cluster.KillProcesses(victims)
		for range victims {
			if _, err := r.startWorker(testworker.Behavior{Sleeps: r.SleepingWorkers}); err != nil {
				return err
			}
		}
		r.report.ReplacedWorkers += len(victims)
	}
	return nil
}

// reportFleet needs the histories of a round that has resolved.
func (r *round) reportFleet(histories []timetable.History) {
	report := &r.report
	report.SleepingWorkers = r.SleepingWorkers
	if r.hasFleetFaults() && !r.hasInjectedFaults {
		r.violations.Addf("the round ended before the faults of --fault-delay")
	}
	var firstTasks measure.Latencies
	for _, history := range histories {
		if history.IsWorker {
			report.Workers++
		}
		if startTime, isLate := r.lateStartTimes[history.Name]; isLate && len(history.Records) > 0 {
			firstTasks.Record(history.GetFirstTaskTime().Sub(startTime))
			report.LateWorkersWithTask++
		}
	}
	report.MaxStartToFirstTaskMs = firstTasks.GetMaxMs()
	report.MedianStartToFirstTaskMs = firstTasks.GetQuantileMs(0.5)
	report.WorkerPeakRSSBytes = cluster.CombineUsage(r.cluster.Workers).PeakRSSBytes
}

// startProvers deposits all bonds first, so that the processes start together at the returned time.
func (r *round) startProvers(ctx context.Context) (startTime time.Time, err error) {
	provers := r.cluster.GetProcesses(deployment.Prover)
	for _, prover := range provers {
		err = errors.Join(err, r.cluster.DepositBond(ctx, prover.Signer))
	}
	startTime = time.Now()
	for _, prover := range provers {
		err = errors.Join(err, prover.Start())
	}
	return startTime, err
}
