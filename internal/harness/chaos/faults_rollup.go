package chaos

import (
	"os"
	"slices"
	"time"

	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
)

// failRollup applies a fault to one node, which is usually the sequencer, and then lets the rollup work.
func (i *injector) failRollup(inject func(targets []*devnet.Process)) {
	if len(i.rollups) == 1 {
		endNoProver := i.beginPeriod(history.PeriodNoProver)
		inject(i.GetProcesses(deployment.Rollup))
		endNoProver()
	} else {
		target := choose(i.random, []*rollupNode{i.findSequencer(), choose(i.random, i.rollups)})
		i.logger.Info("chose a rollup node", "at", i.recorder.Now(), "target", target.Name)
		inject([]*devnet.Process{target.Process})
	}
	i.waitForRollups()
}

func (i *injector) waitForRollups() {
	i.waitUntilReady(i.GetProcesses(deployment.Rollup)...)
	i.sleepBetween(2*time.Second, 4*time.Second)
}

func (i *injector) crashRollup() {
	i.failRollup(func(targets []*devnet.Process) { i.restartAll(targets, i.getSafeDowntime(), nil) })
}

func (i *injector) pauseRollup() {
	i.failRollup(func(targets []*devnet.Process) { i.pauseProcess(targets[0], i.getSafeDowntime()) })
}

func (i *injector) wipeRollup() {
	i.failRollup(func(targets []*devnet.Process) { i.restartAll(targets, i.getSafeDowntime(), os.RemoveAll) })
}

func (i *injector) restoreRollup() {
	i.failRollup(func(targets []*devnet.Process) {
		i.copyData(targets[0])
		i.sleepBetween(100*time.Millisecond, 2*time.Second)
		i.restartAll(targets, i.getSafeDowntime(), restoreData)
	})
}

func (c *cluster) setRollupIsolated(target *rollupNode, isIsolated bool) {
	for _, peer := range c.rollups {
		if peer != target {
			target.links[peer.Name].SetBlocked(isIsolated)
			peer.links[target.Name].SetBlocked(isIsolated)
		}
	}
}

// isolateSequencer cuts the sequencer off from its followers, but not from the arbiter, and sends the user to it.
func (i *injector) isolateSequencer() (target *rollupNode, heal func()) {
	target = i.findSequencer()
	i.setRollupIsolated(target, true)
	endIsolated := i.recorder.BeginPeriod(history.Period{Kind: history.PeriodIsolated, Targets: []string{target.Name}})
	i.rollupIndex.Store(int64(slices.Index(i.rollups, target)))
	i.sleepBetween(3*withdrawalInterval, 1500*time.Millisecond)
	return target, func() {
		endIsolated()
		i.setRollupIsolated(target, false)
	}
}

// replaceIsolatedSequencer promotes a follower while the sequencer still runs and does not learn of it, and promotes
// another once all are connected again.
func (i *injector) replaceIsolatedSequencer() {
	former, heal := i.isolateSequencer()
	i.promoteOtherThan(former)
	i.sleepBetween(0, 2*time.Second)
	heal()
	i.sleepBetween(0, time.Second)
	i.promoteOtherThan(i.findSequencer())
	i.waitForRollups()
}

// loseSequencer destroys the sequencer's disk when it has blocks that no follower has.
func (i *injector) loseSequencer() {
	former, heal := i.isolateSequencer()
	i.crashAll([]*devnet.Process{former.Process}, 0, os.RemoveAll)
	heal()
	i.sleepBetween(0, 2*time.Second)
	i.startAll(former.Process)
	i.waitForRollups()
}

// loseHost destroys the processes and disks of one host at once: a replica, the sequencer and one instance of each
// other service. A replacement with the same keys starts after the others have worked for a window.
func (i *injector) loseHost() {
	targets, _ := i.splitReplicas(1)
	processes := []*devnet.Process{targets[0].Process, i.findSequencer().Process}
	for _, service := range []deployment.Service{
		deployment.Executor, deployment.Proposer, deployment.Prover, deployment.Monitor, deployment.Bridge,
	} {
		processes = append(processes, choose(i.random, i.GetProcesses(service)))
	}
	i.crashAll(processes, 0, os.RemoveAll)
	i.wipeDisk(targets[0])
	i.holdFault()
	i.sleepBetween(i.window, i.window+time.Second)
	i.startAll(processes...)
	i.waitForRecovery()
}
