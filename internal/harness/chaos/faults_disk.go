package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

const slowSyncLatency = 300 * time.Millisecond

// healthyDisk has the fsync time of an SSD.
var healthyDisk = faultfs.Conditions{SyncLatency: 500 * time.Microsecond}

func (i *injector) setDisks(targets []*host, disk faultfs.Conditions) {
	for _, target := range targets {
		i.abortOnError(target.updateConditions(func(conditions *hostConditions) { conditions.Disk = disk }))
	}
}

// losePower cuts the power of all replicas. A bare majority must then resume before the others return.
func (i *injector) losePower() {
	majority, others := i.splitReplicas(protocol.Majority(len(i.replicas)))
	// Slow disks make it likely that every replica has unsynced writes.
	i.setDisks(i.replicas, faultfs.Conditions{SyncLatency: i.chooseDuration(20*time.Millisecond, 60*time.Millisecond)})
	i.sleepBetween(200*time.Millisecond, 700*time.Millisecond)
	endDegraded := i.beginPeriod(history.PeriodDegraded)
	i.applyToEach(i.replicas, (*injector).pauseReplica, (*injector).killReplica)
	endOutage := i.beginPeriod(history.PeriodOutage)
	i.applyToEach(i.replicas, (*injector).dropUnsyncedWrites)
	i.setDisks(i.replicas, healthyDisk)
	i.sleepBetween(0, 1500*time.Millisecond)
	endOutage()
	i.applyToEach(majority, (*injector).startReplica)
	endDegraded()
	i.holdFault()
	i.applyToEach(others, (*injector).startReplica)
	i.waitForRecovery()
}

// dropUnsyncedWrites drops all of them, or tears them.
func (i *injector) dropUnsyncedWrites(target *host) {
	random := choose(i.random, []*rand.Rand{nil, i.forkRandom()})
	i.abortOnError(faultfs.DropUnsynced(target.GetDataDirectory(), getJournalDirectory(target.Directory), random))
}

// forkRandom returns a generator for a step whose number of draws depends on timing, so that later faults do not.
func (i *injector) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(i.random.Uint64(), 0)) }

func (i *injector) wipeDisk(target *host) {
	i.abortOnError(os.RemoveAll(target.GetDataDirectory()))
	i.abortOnError(os.RemoveAll(getJournalDirectory(target.Directory)))
}

// copySuffix turns the path of a data directory into that of its earlier copy.
const copySuffix = "-copy"

// copyData takes a consistent copy of a running process's files, as a volume snapshot does.
func (i *injector) copyData(process *devnet.Process) {
	process.Signal(syscall.SIGSTOP)
	defer process.Signal(syscall.SIGCONT)
	directory := process.GetDataDirectory()
	i.waitUntil(func(context.Context) error {
		return errors.Join(os.RemoveAll(directory+copySuffix), os.CopyFS(directory+copySuffix, os.DirFS(directory)))
	})
}

// restoreData replaces a data directory with the result of copyData.
func restoreData(directory string) error {
	return errors.Join(os.RemoveAll(directory), os.Rename(directory+copySuffix, directory))
}

func (i *injector) copyDisk(target *host) { i.copyData(target.Process) }

func (i *injector) restoreDisk(target *host) {
	i.wipeDisk(target)
	i.abortOnError(restoreData(target.GetDataDirectory()))
}

// restartWithChange restarts replicas with changed disks. Half of the time they also lose power while they recover.
func (i *injector) restartWithChange(targets []*host, changeDisk func(*injector, *host)) {
	i.applyToEach(targets, (*injector).killReplica, changeDisk, (*injector).startReplica)
	if i.random.IntN(2) == 0 {
		i.sleepBetween(20*time.Millisecond, 250*time.Millisecond)
		i.applyToEach(targets, (*injector).killReplica, (*injector).dropUnsyncedWrites, (*injector).startReplica)
	}
	i.waitForRecovery()
}

func (i *injector) wipeMinority() {
	targets, _ := i.chooseMinority()
	i.restartWithChange(targets, (*injector).wipeDisk)
}

func (i *injector) restoreMinority() {
	targets, _ := i.chooseMinority()
	i.applyToEach(targets, (*injector).copyDisk)
	i.holdFault()
	i.restartWithChange(targets, (*injector).restoreDisk)
}

func (i *injector) damageMinority() {
	targets, _ := i.chooseMinority()
	i.restartWithChange(targets, func(i *injector, target *host) {
		i.dropUnsyncedWrites(target)
		description, err := damageRandomFile(target.GetDataDirectory(), i.forkRandom())
		i.logger.Info("damaged a file", "damage", description)
		i.abortOnError(err)
	})
}

func (i *injector) fillDisks()  { i.failDisks(faultfs.Conditions{Full: true}) }
func (i *injector) stallDisks() { i.failDisks(faultfs.Conditions{Stalled: true}) }

// failDisks requires that the replicas leave service and that another one leads.
func (i *injector) failDisks(disk faultfs.Conditions) {
	targets, others := i.chooseMinority()
	i.setDisks(targets, disk)
	i.waitUntil(func(ctx context.Context) error {
		isReady := func(target *host) bool { return target.CheckReadiness(ctx) == nil }
		if slices.ContainsFunc(targets, isReady) || !slices.Contains(others, i.findLeader(ctx)) {
			return fmt.Errorf(
				"one of %v is still ready or no other replica leads, with disk conditions %+v",
				listNames(targets),
				disk,
			)
		}
		return nil
	})
	i.holdFault()
	i.setDisks(targets, healthyDisk)
	i.waitForRecovery()
}

// slowDownDisks leaves a majority with healthy disks, which must keep its speed even if the leader is slow.
func (i *injector) slowDownDisks() {
	targets, _ := i.chooseMinority()
	latency := i.chooseDuration(slowSyncLatency, 5*slowSyncLatency)
	i.setDisks(targets, faultfs.Conditions{SyncLatency: latency})
	i.sleepBetween(2*time.Second, 4*time.Second)
	i.holdFault()
	i.setDisks(targets, healthyDisk)
	// A slow replica stays ready. It is intact again once its last slow sync has ended and it has caught up.
	i.sleepBetween(latency, latency)
	for _, target := range targets {
		waitForResult(i, target.client.GetSummary)
	}
	i.waitForRecovery()
}

// electWithSlowDisk kills the largest possible minority, so that each election and commit needs a slow replica.
func (i *injector) electWithSlowDisk() {
	targets, others := i.splitReplicas(len(i.replicas) / 2)
	endDegraded := i.beginPeriod(history.PeriodDegraded)
	i.setDisks(others[:1], faultfs.Conditions{SyncLatency: slowSyncLatency})
	i.holdFault()
	i.applyToEach(targets, (*injector).killReplica)
	i.holdFault()
	i.setDisks(others[:1], healthyDisk)
	endDegraded()
	i.applyToEach(targets, (*injector).startReplica)
	i.waitForRecovery()
}

// changeMetadata changes the metadata of every running replica's files, and restarts all replicas at once. None may
// take its directory for a copy, because no majority would remain to recover from.
func (i *injector) changeMetadata() {
	for _, target := range i.replicas {
		i.abortOnError(changeFileMetadata(target.GetDataDirectory(), i.forkRandom()))
	}
	i.holdFault()
	endDegraded := i.beginPeriod(history.PeriodDegraded)
	i.applyToEach(i.replicas, (*injector).killReplica, (*injector).startReplica)
	endDegraded()
	i.waitForRecovery()
}

func (i *injector) wipeAfterAcknowledging()    { i.loseAcknowledgements((*injector).wipeDisk) }
func (i *injector) restoreAfterAcknowledging() { i.loseAcknowledgements((*injector).restoreDisk) }

// loseAcknowledgements is the case that plain Raft loses. A bare majority acknowledges writes and goes down. One of its
// replicas returns without them, and forms a majority with those that never had them. That majority must wait.
func (i *injector) loseAcknowledgements(changeDisk func(*injector, *host)) {
	majority, lagging := i.splitReplicas(protocol.Majority(len(i.replicas)))
	changed, holders := majority[0], majority[1:]
	i.applyToEach(lagging, (*injector).killReplica)
	i.waitForProgress()
	endDegraded := i.beginPeriod(history.PeriodDegraded)
	i.copyDisk(changed)
	endDegraded()
	i.waitForProgress()

	endDegraded = i.beginPeriod(history.PeriodDegraded)
	i.applyToEach(majority, (*injector).killReplica)
	endOutage := i.beginPeriod(history.PeriodOutage)
	changeDisk(i, changed)
	i.applyToEach(append(lagging, changed), (*injector).startReplica)
	i.sleepBetween(1500*time.Millisecond, 2*time.Second)
	endOutage()
	i.applyToEach(holders, (*injector).startReplica)
	endDegraded()
	i.waitForRecovery()
}
