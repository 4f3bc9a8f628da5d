package chaos

import (
	"context"
	"syscall"
	"time"

	"arbiter/internal/devnet"
	"arbiter/internal/history"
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

func (i *injector) waitUntilReady(process *devnet.Process) {
	ctx, cancel := context.WithTimeout(i.ctx, recoveryTimeout)
	defer cancel()
	i.abortOnError(process.WaitUntilReady(ctx))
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

// outlastRetention keeps a minority down until, with shortRetention, it needs a snapshot.
func (i *injector) outlastRetention() {
	targets, _ := i.chooseMinority()
	i.applyToEach(targets, (*injector).killReplica)
	i.waitForProgress()
	i.sleepBetween(retentionTime+500*time.Millisecond, retentionTime+time.Second)
	i.applyToEach(targets, (*injector).startReplica)
	i.interruptWithPowerLoss(400 * time.Millisecond)
	i.waitForRecovery()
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
	i.sleepBetween(window+100*time.Millisecond, window+time.Second)
	endOutage()
	i.applyToEach(targets, method.heal)
	endDegraded()
	i.waitForRecovery()
}
