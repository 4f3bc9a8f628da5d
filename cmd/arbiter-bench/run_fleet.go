package main

import (
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench"
)

func newFleetFlags(s *bench.Scenario) []cli.Flag {
	return []cli.Flag{
		newCountFlag("executors", &s.Executors, 0, "executors on one host; 0 is one"),
		newCountFlag("rollup-nodes", &s.RollupNodes, 0, "rollup nodes on one host; 3 confirm the workers' results"),
		newCountFlag("provers", &s.Provers, 0, "provers; 0 is one, or two with --hosts"),
		newSwitchFlag("late-prover", &s.LateProver, "start the provers after the seal: a backlog for --validity"),
		newCountFlag("workers", &s.Workers, 0, "worker processes"),
		newCountFlag("worker-slots", &s.WorkerSlots, 1, "tasks that each worker computes at once"),
		newSwitchFlag("sleeping-workers", &s.SleepingWorkers,
			"test only the scheduler: workers sleep for what a task costs beyond its real work"),
		newCountFlag("lying-workers", &s.LyingWorkers, 0, "those of --workers that return wrong roots"),
		newTimeFlag("fault-delay", &s.FaultDelay, "", "time from the first pending proof until the following faults"),
		newCountFlag("late-workers", &s.LateWorkers, 0, "further workers that start, empty, after --fault-delay"),
		newCountFlag("slow-workers", &s.SlowWorkers, 0,
			"busy sleeping workers that slow down after --fault-delay; without one, they are slow from their start"),
		&cli.FloatFlag{Name: "slowdown", Value: 5, Destination: &s.Slowdown, Usage: "factor by which they are slower"},
		newCountFlag("churn-percent", &s.ChurnPercent, 0,
			"share of the workers that is killed and replaced after --fault-delay, and after each --churn-interval"),
		&cli.DurationFlag{
			Name: "churn-interval", Value: 20 * time.Second, Destination: &s.ChurnInterval,
			Usage: "time between two such replacements",
		},
		newSwitchFlag("kill-scheduler", &s.KillScheduler, "kill the executor that has the jobs after --fault-delay"),
		newSwitchFlag("kill-prover", &s.KillProver, "kill and restart the first prover after --fault-delay"),
	}
}
