package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
)

const (
	restoreKind       = "restore"
	archiveOutageKind = "archive_outage"
	// archiveSnapshotInterval makes a run prune its archive.
	archiveSnapshotInterval = 15 * time.Second
)

// loseEveryDisk destroys the replicas under load, and follows the runbook of a restore from the archive.
func (i *injector) loseEveryDisk() {
	// The previous fault's governance action or pause is then older than anything that the archive may lack.
	i.waitForProgress()
	i.sleepBetween(history.MaxArchiveLag, history.MaxArchiveLag+time.Second)
	destroyedAt := i.recorder.Now()
	i.applyToEach(i.hosts, (*injector).pauseReplica, (*injector).killReplica, (*injector).wipeDisk)
	i.restoreCluster(destroyedAt, func(output string) {
		for _, voter := range i.replicas {
			i.abortOnError(os.Rename(filepath.Join(output, voter.Name), voter.GetDataDirectory()))
		}
		i.applyToEach(i.replicas, (*injector).startReplica)
	})
	nonVoter := i.hosts[len(i.replicas)]
	i.startReplica(nonVoter)
	i.waitUntil(i.addNonVotingMember)
	i.waitForRecovery()
}

// restoreCluster stops the other services, restores the lost voters, and starts the services again. startVoters gets
// the output directory of the restore.
func (i *injector) restoreCluster(destroyedAt time.Duration, startVoters func(output string)) {
	endNoProver := i.beginPeriod(history.PeriodNoProver)
	defer endNoProver()
	i.sourceLock.Lock()
	agents := slices.Concat(i.listBondedAgents(), i.monitors)
	rollups, bridges := i.GetProcesses(deployment.Rollup), i.GetProcesses(deployment.Bridge)
	for _, process := range slices.Concat(bridges, agents, rollups) {
		i.killProcess(process)
	}
	i.sourceLock.Unlock()

	output := filepath.Join(i.options.Directory, fmt.Sprintf("restored-%d", i.recorder.Now().Milliseconds()))
	start := i.recorder.Now()
	report, err := i.runRestore(i.ctx, bridges, output)
	if err != nil {
		i.abort(err)
		return
	}
	restore := &history.Restore{
		DestroyedAt: destroyedAt, RestoredAt: i.recorder.Now(), CommandTime: i.recorder.Now() - start,
		Archived: report.Source, Restored: report.Restored, FirstEventNumber: report.FirstEventNumber,
	}
	i.logger.Info("restored the cluster", "at", restore.RestoredAt, "lastEntry", report.Archive.Last.Index)
	i.orphanedClaims.observeRestore(report.Source.EventCount)
	i.firstEventNumber.Store(uint64(report.FirstEventNumber))
	startVoters(output)
	restore.StartedAt = i.recorder.Now()
	i.recorder.Add(history.Record{Restore: restore})
	for _, process := range slices.Concat(rollups, agents, bridges) {
		i.abortOnError(process.Start())
	}
	i.waitUntilReady(i.listBondedAgents()...)
	endNoProver()
	i.waitUntilReady(slices.Concat(rollups, i.monitors, bridges)...)
}

func (c *cluster) runRestore(
	ctx context.Context, bridges []*devnet.Process, output string,
) (report backup.RestoreReport, err error) {
	arguments := []string{
		"restore", "--json", "--genesis", c.GetGenesisPath(), "--source", c.options.getArchiveURL(), "--output", output,
	}
	for _, bridge := range bridges {
		arguments = append(arguments, "--bridge", bridge.GetDataDirectory())
	}
	command := exec.CommandContext(ctx, c.options.Binary, arguments...)
	command.Stderr = os.Stderr
	encoded, err := command.Output()
	if err != nil {
		return report, fmt.Errorf("%s: %w", command, err)
	}
	return report, json.Unmarshal(encoded, &report)
}

// failArchive makes the archive's directory unusable for longer than shortRetention, and then waits until it is
// current again.
func (i *injector) failArchive() {
	directory := i.options.getArchiveDirectory()
	// A writer can create the directory again between any two steps, so the path is a link that is replaced at once.
	setTarget := func(target string) {
		i.abortOnError(os.Symlink(target, directory+".new"))
		i.abortOnError(os.Rename(directory+".new", directory))
	}
	setTarget(os.DevNull)
	i.waitForProgress()
	i.sleepBetween(retentionTime/2, 2*retentionTime)
	setTarget(directory + archiveContentSuffix)
	i.waitForArchive()
}

// archiveContentSuffix turns the archive's path, which is a symbolic link, into its usual target.
const archiveContentSuffix = "-content"

func (c *cluster) createArchiveDirectory() error {
	directory := c.options.getArchiveDirectory()
	if err := os.Mkdir(directory+archiveContentSuffix, 0o700); err != nil {
		return err
	}
	return os.Symlink(directory+archiveContentSuffix, directory)
}

// waitForArchive waits until the archive has the entries that the leader has applied now.
func (i *injector) waitForArchive() {
	var expected float64
	i.waitUntil(func(ctx context.Context) error {
		leader := i.findLeader(ctx)
		if leader == nil {
			return errors.New("no voter leads")
		}
		applied, err := measure.ReadMetric(ctx, leader.GetMetricsURL(), "arbiter_replica_applied_index")
		if err != nil {
			return err
		}
		expected = cmp.Or(expected, applied)
		archived, err := measure.ReadMetric(ctx, leader.GetMetricsURL(), "arbiter_archive_index")
		if err == nil && archived < expected {
			return fmt.Errorf("the archive ends at entry %.0f, expected %.0f", archived, expected)
		}
		return err
	})
}
