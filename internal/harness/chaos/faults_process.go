package chaos

import (
	"context"
	"slices"
	"syscall"
	"time"

	"arbiter/internal/harness/history"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

// maxHoldTime is the longest that a minority's fault lasts after the majority has resumed.
const maxHoldTime = 800 * time.Millisecond

// killProcess fails the run if the process has exited by itself.
func (i *injector) killProcess(process *devnet.Process) {
	if !process.IsRunning() {
		i.abortOnError(process.DescribeExit())
	}
	process.Kill()
}

// waitUntilReady starts the timeout of an agent only when no fault impairs its sources.
func (i *injector) waitUntilReady(processes ...*devnet.Process) {
	agents := slices.Concat(i.listBondedAgents(), i.monitors)
	if slices.ContainsFunc(processes, func(process *devnet.Process) bool { return slices.Contains(agents, process) }) {
		i.sourceLock.RLock()
		defer i.sourceLock.RUnlock()
	}
	for _, process := range processes {
		ctx, cancel := context.WithTimeout(i.ctx, i.getTimeout())
		i.abortOnError(process.WaitUntilReady(ctx))
		cancel()
	}
}

// startAll starts the processes, and then waits until each is ready.
func (i *injector) startAll(processes ...*devnet.Process) {
	for _, process := range processes {
		i.abortOnError(process.Start())
	}
	i.waitUntilReady(processes...)
}

// crashAll kills the processes for at most maxDowntime. It calls changeData, if set, on each data directory.
func (i *injector) crashAll(processes []*devnet.Process, maxDowntime time.Duration, changeData func(string) error) {
	for _, process := range processes {
		i.killProcess(process)
	}
	i.sleepBetween(0, maxDowntime)
	for _, process := range processes {
		if changeData != nil {
			i.abortOnError(changeData(process.GetDataDirectory()))
		}
	}
}

func (i *injector) restartAll(processes []*devnet.Process, maxDowntime time.Duration, changeData func(string) error) {
	i.crashAll(processes, maxDowntime, changeData)
	i.startAll(processes...)
}

func (i *injector) pauseProcess(process *devnet.Process, duration time.Duration) {
	process.Signal(syscall.SIGSTOP)
	i.sleepBetween(duration/2, duration)
	process.Signal(syscall.SIGCONT)
}

func signalAll(processes []*devnet.Process, signal syscall.Signal) {
	for _, process := range processes {
		process.Signal(signal)
	}
}

func (i *injector) killReplica(target *host)   { i.killProcess(target.Process) }
func (i *injector) stopReplica(target *host)   { i.abortOnError(target.Stop()) }
func (i *injector) startReplica(target *host)  { i.abortOnError(target.Start()) }
func (i *injector) pauseReplica(target *host)  { target.Signal(syscall.SIGSTOP) }
func (i *injector) resumeReplica(target *host) { target.Signal(syscall.SIGCONT) }

// holdFault lets the majority work for a while without the failed replicas.
func (i *injector) holdFault() {
	i.waitForProgress()
	i.sleepBetween(0, maxHoldTime)
}

func (i *injector) failMinority(inject, heal func(*injector, *host)) {
	targets, _ := i.chooseMinority()
	i.applyToEach(targets, inject)
	i.holdFault()
	i.applyToEach(targets, heal)
	i.waitForRecovery()
}

func (i *injector) killMinority() { i.failMinority((*injector).killReplica, (*injector).startReplica) }
func (i *injector) terminateMinority() {
	i.failMinority((*injector).stopReplica, (*injector).startReplica)
}
func (i *injector) pauseMinority() {
	i.failMinority((*injector).pauseReplica, (*injector).resumeReplica)
}

// outlastRetention keeps a minority down for longer than retentionTime. With shortRetention a target must then install
// a snapshot. Slow maintenance passes extend the retention, so the downtime doubles until one does.
func (i *injector) outlastRetention() {
	targets, _ := i.chooseMinority()
	initial := listGenerations(targets)
	for downtime := retentionTime; downtime < recoveryTimeout && i.ctx.Err() == nil; downtime *= 2 {
		i.applyToEach(targets, (*injector).killReplica)
		i.waitForProgress()
		i.sleepBetween(downtime+500*time.Millisecond, downtime+time.Second)
		i.applyToEach(targets, (*injector).startReplica)
		i.interruptWithPowerLoss(400 * time.Millisecond)
		i.waitForRecovery()
		if !i.hasShortRetention() || !slices.Equal(listGenerations(targets), initial) {
			return
		}
		i.logger.Info("no target needed a snapshot", "at", i.recorder.Now(), "downtime", downtime)
	}
	i.abort(errNoSnapshot)
}

func listGenerations(targets []*host) (generations []string) {
	for _, target := range targets {
		generations = append(generations, target.ListGenerations()...)
	}
	return generations
}

// loseQuorum kills, pauses or isolates each replica of a majority, for longer than the challenge window.
func (i *injector) loseQuorum() {
	method := choose(i.random, []struct{ inject, heal func(*injector, *host) }{
		{(*injector).killReplica, (*injector).startReplica},
		{(*injector).pauseReplica, (*injector).resumeReplica},
		{(*injector).disconnectReplica, (*injector).reconnectReplica},
	})
	targets, _ := i.splitReplicas(protocol.Majority(len(i.replicas)))
	endDegraded := i.beginPeriod(history.PeriodDegraded)
	i.applyToEach(targets, method.inject)
	// SIGSTOP takes effect some time after it is sent.
	i.sleepBetween(pollInterval, pollInterval)
	endOutage := i.beginPeriod(history.PeriodOutage)
	i.sleepBetween(i.window+100*time.Millisecond, i.window+time.Second)
	endOutage()
	i.applyToEach(targets, method.heal)
	endDegraded()
	i.waitForRecovery()
}
