package chaos

import (
	"time"

	"arbiter/internal/harness/history"
)

const overlappingStepCount = 16

// overlapFaults injects faults without waiting for recovery, so that they interrupt elections, log replay and catch-up.
// No disk loses synced data, so every promise of safety must hold.
func (i *injector) overlapFaults() {
	steps := [][]func(*injector, *host){
		{(*injector).killReplica, (*injector).startReplica},
		{(*injector).killReplica, (*injector).dropUnsyncedWrites, (*injector).startReplica},
		{(*injector).disconnectReplica},
		{(*injector).reconnectReplica},
		{(*injector).reconnectReplica},
	}
	endDegraded := i.beginPeriod(history.PeriodDegraded)
	for range overlappingStepCount {
		i.applyToEach(i.orderReplicas()[:1], choose(i.random, steps)...)
		i.sleepBetween(0, 300*time.Millisecond)
	}
	setBlocked(i.replicas, i.replicas, false)
	endDegraded()
	i.waitForRecovery()
}

// interruptWithPowerLoss cuts the power of all replicas within maxDelay and restarts them, in one call of three.
func (i *injector) interruptWithPowerLoss(maxDelay time.Duration) {
	if i.random.IntN(3) > 0 {
		return
	}
	i.sleepBetween(0, maxDelay)
	endDegraded := i.beginPeriod(history.PeriodDegraded)
	i.applyToEach(
		i.replicas,
		(*injector).pauseReplica,
		(*injector).killReplica,
		(*injector).dropUnsyncedWrites,
		(*injector).startReplica,
	)
	endDegraded()
}
