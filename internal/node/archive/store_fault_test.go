package archive

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func (c *testCluster) getView(rank int) View {
	return View{
		ClusterID: c.machine.clusterID, Position: c.getPosition(), Rank: rank, Log: c.log,
		ExportBackup:         c.exportBackup,
		WaitForConfirmation:  func(context.Context, uint64) error { return nil },
		ListReplacedClusters: func() ([]protocol.Hash, error) { return c.replacedIDs, nil },
	}
}

// startVoterWith runs a leader whose views edit has changed.
func (c *testCluster) startVoterWith(edit func(*View)) *Writer {
	writer := NewWriter(Options{
		URL: "file://" + c.directory, GenesisHash: testGenesisHash, Logger: slog.New(slog.DiscardHandler),
		GetView: func() (View, bool) {
			view := c.getView(0)
			edit(&view)
			return view, true
		},
	})
	var group sync.WaitGroup
	group.Go(func() { writer.Run(c.t.Context()) })
	c.t.Cleanup(group.Wait)
	return writer
}

// waitForIdleWriters returns at an instant at which no writer runs, after the last entry has been archived.
func waitForIdleWriters() { time.Sleep(time.Second + time.Millisecond) }

func TestArchiveContinuesAfterTheStoreReturnsToAnOlderState(t *testing.T) {
	for name, absence := range map[string]time.Duration{"brief": 0, "long": 2 * snapshotCheckInterval} {
		clocktest.RunTest(t, func(t *testing.T) {
			c := newTestCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
			c.startVoter(0, 0)
			c.appendFor(2*time.Second, "")
			waitForIdleWriters()
			// A mount point without its file system accepts writes.
			require.NoError(t, os.Rename(c.directory, c.directory+".unmounted"))
			c.appendFor(time.Second+absence, "")
			waitForIdleWriters()
			require.NoError(t, os.RemoveAll(c.directory))
			require.NoError(t, os.Rename(c.directory+".unmounted", c.directory))
			c.appendFor(entryInterval, "")
			waitForIdleWriters()
			report, err := c.readArchive(ReadOptions{})
			require.NoError(t, err, name)
			require.Equal(t, c.getPosition(), report.Last)
		})
	}
}

func TestSnapshotReplacesADeletedSegment(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		leader, _ := c.startVoter(0, 0)
		c.appendFor(2*time.Second, "")
		time.Sleep(3 * time.Minute)
		require.Zero(t, leader.failureCount.Load())
		require.NoError(t, os.Remove(c.listPaths(logDirectory)[3]))
		time.Sleep(3 * time.Minute)
		c.requireComplete()
		require.EqualValues(t, 1, leader.failureCount.Load())
		require.EqualValues(t, 2, c.exportCount.Load())
	})
}

func TestLateWriteOfTheHeadCausesNoSnapshot(t *testing.T) {
	for _, rank := range []int{0, 1} {
		clocktest.RunTest(t, func(t *testing.T) {
			c := newTestCluster(t, t.TempDir(), 1)
			c.startVoter(rank, 0)
			c.appendFor(2*minRankDelay, "")
			waitForIdleWriters()
			oldHead, err := os.ReadFile(c.getPath(headKey))
			require.NoError(t, err)
			c.appendFor(2*time.Second, "")
			waitForIdleWriters()
			require.NoError(t, c.log.Compact(c.getPosition().Index-1))
			require.NoError(t, os.WriteFile(c.getPath(headKey), oldHead, 0o600))
			c.appendFor(time.Second, "")
			waitForIdleWriters()
			c.requireComplete()
			require.EqualValues(t, 1, c.exportCount.Load())
		})
	}
}

// The log that accumulates during a long upload can be compacted before a writer has copied it.
func TestLogIsArchivedDuringTheUploadOfANeededSnapshot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const uploadDuration = 10 * time.Second
		c := newTestCluster(t, t.TempDir(), 1)
		leader := c.startVoterWith(func(view *View) {
			view.ExportBackup = func(ctx context.Context, output io.Writer) error {
				err := c.exportBackup(ctx, output)
				time.Sleep(uploadDuration)
				_ = c.log.Compact(c.getPosition().Index - uint64(time.Second/entryInterval))
				return err
			}
		})
		c.appendFor(uploadDuration/2, "")
		require.Zero(t, leader.GetArchivedIndex(), "no restore can use the log yet")
		c.appendFor(uploadDuration, "")
		waitForIdleWriters()
		count, age := c.exportCount.Load(), leader.lag.getAge()
		report, err := c.readArchive(ReadOptions{})
		time.Sleep(3 * uploadDuration)
		require.NoError(t, err)
		require.Equal(t, c.getPosition(), report.Last)
		require.EqualValues(t, 1, count)
		require.Zero(t, age)
	})
}

func TestDeposedLeaderReportsNoRollback(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		current := newTestCluster(t, t.TempDir(), 1)
		current.writeArchive(3*time.Second, "")
		deposed := newTestCluster(t, current.directory, 1)
		leader, _ := deposed.startVoter(0, 0)
		deposed.appendFor(time.Second, "")
		time.Sleep(5 * time.Second)
		require.Zero(t, leader.failureCount.Load())
		time.Sleep(time.Minute)
		require.Positive(t, leader.failureCount.Load(), "only the leader of a rolled-back cluster stays behind")
		current.requireComplete()
	})
}

func TestRolledBackClusterExportsNothingBelowTheNewestSnapshot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		lost := newTestCluster(t, t.TempDir(), 1)
		lost.appendFor(10*time.Second, "lost")
		lost.writeArchive(time.Second, "lost")
		flipLastBit(t, lost.getPath(headKey))
		rolledBack := newTestCluster(t, lost.directory, 1)
		leader, _ := rolledBack.startVoter(0, 0)
		rolledBack.startVoter(1, 0)
		rolledBack.appendFor(time.Second, "")
		time.Sleep(time.Minute)
		require.Zero(t, rolledBack.exportCount.Load())
		require.Positive(t, leader.failureCount.Load())
		lost.requireComplete()
	})
}

func TestReadReportsAMissingHead(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.writeArchive(time.Second, "")
		require.Empty(t, c.requireComplete().DamagedObjects)
		require.NoError(t, os.Remove(c.getPath(headKey)))
		require.Equal(t, []string{headKey}, c.requireComplete().DamagedObjects)
	})
}

// A symbolic link to itself stands for a directory without read permission, which root could read.
func TestReadRefusesAnUnreadableDirectory(t *testing.T) {
	for _, key := range []string{"", logDirectory, snapshotDirectory, headKey} {
		clocktest.RunTest(t, func(t *testing.T) {
			first := newTestCluster(t, t.TempDir(), 1)
			first.writeArchive(time.Second, "")
			second := newTestCluster(t, first.directory, 2)
			second.replacedIDs = append(second.replacedIDs, first.machine.clusterID)
			second.writeArchive(time.Second, "")
			require.NoError(t, os.RemoveAll(second.getPath(key)))
			require.NoError(t, os.Symlink(second.getPath(key), second.getPath(key)))
			_, err := second.readArchive(ReadOptions{})
			require.ErrorContains(t, err, "symbolic links", key)
		})
	}
}

func TestDirectoryCanBeListedDuringUploads(t *testing.T) {
	root, err := openStore(t.Context(), "file://"+t.TempDir(), false)
	require.NoError(t, err)
	defer root.bucket.Close()
	directory := root.selectDirectory(logDirectory)
	done := make(chan error, 1)
	go func() {
		var err error
		for number := 0; number < 300 && err == nil; number++ {
			err = directory.putObject(t.Context(), fmt.Sprint(number), io.MultiReader())
		}
		done <- err
	}()
	var listErr error
	for len(done) == 0 && listErr == nil {
		_, listErr = directory.listObjects(t.Context())
	}
	require.NoError(t, <-done)
	require.NoError(t, listErr)
}

// The other writer is behind this follower's own segments, as it is about every second time.
func TestFollowerWithABacklogYieldsToAnotherWriter(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.writeArchive(time.Second, "")
		root, err := openStore(t.Context(), "file://"+c.directory, false)
		require.NoError(t, err)
		defer root.bucket.Close()
		cluster := root.selectCluster(testGenesisHash, c.machine.clusterID)
		other, err := cluster.readHead(t.Context())
		require.NoError(t, err)
		follower, _ := c.startVoter(1, 0)
		c.appendFor(time.Second, "")
		waitForIdleWriters()
		ownIndex := follower.GetArchivedIndex()
		require.Greater(t, ownIndex, other.Last.Index)

		other.HasBacklog = true
		for range 2 * backlogDelay / time.Second {
			other.WrittenAt = time.Now()
			require.NoError(t, cluster.putSegment(t.Context(), headKey, other, nil))
			c.appendFor(time.Second, "")
		}
		require.Equal(t, ownIndex, follower.GetArchivedIndex())
		time.Sleep(backlogDelay + time.Second)
		c.requireComplete()
	})
}
