package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

const entryInterval = 40 * time.Millisecond

var testGenesisHash = protocol.Hash{9}

// testMachine chains the data of its entries.
type testMachine struct {
	clusterID protocol.Hash
	position  storage.Position
}

func (m *testMachine) GetClusterID() protocol.Hash   { return m.clusterID }
func (m *testMachine) GetPosition() storage.Position { return m.position }

func (m *testMachine) ApplyEntry(entry *raftpb.Entry) error {
	hash := sha256.Sum256(append(m.position.StateHash[:], entry.GetData()...))
	m.position = storage.Position{Index: entry.GetIndex(), Term: entry.GetTerm(), StateHash: hash}
	return nil
}

func loadTestMachine(backup io.Reader) (Machine, error) {
	snapshot, _, err := storage.ReadBackup(backup, func(_, _ []byte) {})
	if err != nil {
		return nil, err
	}
	return &testMachine{protocol.Hash(snapshot.Cluster), snapshot.Position}, nil
}

// testCluster is one log, which all its voters have applied.
type testCluster struct {
	t           *testing.T
	directory   string
	log         *raft.MemoryStorage
	replacedIDs []protocol.Hash
	exportCount atomic.Int64

	mutex   sync.Mutex
	machine testMachine
}

func newTestCluster(t *testing.T, directory string, id byte) *testCluster {
	c := &testCluster{t: t, directory: directory, log: raft.NewMemoryStorage()}
	c.machine.clusterID = protocol.Hash{id}
	c.appendEntry("first")
	return c
}

func (c *testCluster) getPosition() storage.Position {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine.position
}

func (c *testCluster) appendEntry(data string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := &raftpb.Entry{Index: new(c.machine.position.Index + 1), Term: new(uint64(1)), Data: []byte(data)}
	require.NoError(c.t, c.log.Append([]*raftpb.Entry{entry}))
	require.NoError(c.t, c.machine.ApplyEntry(entry))
}

// appendFor appends entries that start with label, at a steady rate.
func (c *testCluster) appendFor(duration time.Duration, label string) {
	for range duration / entryInterval {
		c.appendEntry(fmt.Sprint(label, c.getPosition().Index))
		time.Sleep(entryInterval)
	}
}

func (c *testCluster) exportBackup(_ context.Context, output io.Writer) error {
	c.exportCount.Add(1)
	header, err := json.Marshal(storage.Snapshot{
		Version: storage.FormatVersion, Position: c.getPosition(), Cluster: c.machine.clusterID[:],
	})
	if err == nil {
		_, err = output.Write(record.Append(record.Append([]byte("arbiter snapshot\n"), header)))
	}
	return err
}

// startVoter returns a writer whose crash ends it without a last write.
func (c *testCluster) startVoter(rank int, snapshotInterval time.Duration) (writer *Writer, crash func()) {
	var hasCrashed atomic.Bool
	writer = NewWriter(Options{
		URL: "file://" + c.directory, GenesisHash: testGenesisHash, SnapshotInterval: snapshotInterval,
		Logger: slog.New(slog.DiscardHandler),
		GetView: func() (View, bool) {
			return c.getView(rank), !hasCrashed.Load()
		},
	})
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() { writer.Run(ctx) })
	crash = func() {
		hasCrashed.Store(true)
		cancel()
		group.Wait()
	}
	c.t.Cleanup(crash)
	return writer, crash
}

// writeArchive appends entries under one leader, until the archive has them all.
func (c *testCluster) writeArchive(duration time.Duration, label string) {
	_, crash := c.startVoter(0, 0)
	c.appendFor(duration, label)
	time.Sleep(2 * time.Second)
	crash()
}

func (c *testCluster) readArchive(options ReadOptions) (Report, error) {
	options.URL, options.GenesisHash = "file://"+c.directory, testGenesisHash
	return Read(c.t.Context(), options, loadTestMachine)
}

func (c *testCluster) requireComplete() Report {
	c.t.Helper()
	report, err := c.readArchive(ReadOptions{})
	require.NoError(c.t, err)
	require.Equal(c.t, c.getPosition(), report.Last)
	return report
}

func (c *testCluster) getPath(key string) string {
	return filepath.Join(c.directory, testGenesisHash.Hex(), c.machine.clusterID.Hex(), key)
}

func (c *testCluster) listPaths(directory string) []string {
	paths, err := filepath.Glob(c.getPath(directory + "/*"))
	require.NoError(c.t, err)
	return paths
}

func flipLastBit(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)-1] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestArchiveTrailsByLessThanASecondWithoutALeader(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		_, crashLeader := c.startVoter(0, 0)
		follower, _ := c.startVoter(1, 0)
		c.startVoter(2, 0)
		c.appendFor(time.Second, "")
		for step := range 50 {
			if step == 20 {
				require.Less(t, len(c.listPaths(logDirectory)), 20, "only the leader writes")
				crashLeader()
			}
			c.appendFor(3*entryInterval, "")
			report, err := c.readArchive(ReadOptions{})
			require.NoError(t, err)
			require.Less(t, time.Duration(c.getPosition().Index-report.Last.Index)*entryInterval, 700*time.Millisecond)
			require.Less(t, follower.lag.getAge(), 700*time.Millisecond)
		}
		time.Sleep(time.Second)
		c.requireComplete()
		require.Zero(t, follower.lag.getAge())
		require.EqualValues(t, 1, c.exportCount.Load())
	})
}

func TestArchiveContinuesAfterAnOutage(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		clocktest.RunTest(t, func(t *testing.T) {
			c := newTestCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
			leader, _ := c.startVoter(0, 0)
			c.startVoter(1, 0)
			c.appendFor(2*time.Second, "")
			time.Sleep(time.Second + time.Millisecond) // No writer is running.
			require.NoError(t, os.Rename(c.directory, c.directory+".away"))
			require.NoError(t, os.WriteFile(c.directory, nil, 0o600))
			c.appendFor(30*time.Second, "")
			require.Greater(t, leader.lag.getAge(), 29*time.Second)
			require.Positive(t, leader.failureCount.Load())
			require.Len(t, leader.lag.samples, maxSampleCount)
			if isCompacted {
				require.NoError(t, c.log.Compact(c.getPosition().Index-10))
			}
			require.NoError(t, os.Remove(c.directory))
			require.NoError(t, os.Rename(c.directory+".away", c.directory))
			c.appendFor(3*time.Second, "")
			time.Sleep(time.Second)
			require.Equal(t, isCompacted, c.requireComplete().SnapshotIndex > 100)
			require.Zero(t, leader.lag.getAge())
		})
	}
}

func TestFollowerWritesTheFirstSnapshotIfTheLeaderDoesNot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.startVoter(1, 0)
		c.startVoter(2, 0)
		c.appendFor(3*minRankDelay, "")
		time.Sleep(time.Second)
		c.requireComplete()
		require.EqualValues(t, 1, c.exportCount.Load())
	})
}

func TestFollowerLeavesABacklogToItsWriterUnlessThatStops(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.writeArchive(time.Second, "")
		root, err := openStore(t.Context(), "file://"+c.directory, false)
		require.NoError(t, err)
		defer root.bucket.Close()
		cluster := root.selectCluster(testGenesisHash, c.machine.clusterID)
		current, err := cluster.readHead(t.Context())
		require.NoError(t, err)
		current.HasBacklog = true
		require.NoError(t, cluster.putSegment(t.Context(), headKey, current, nil))

		follower, _ := c.startVoter(1, 0)
		c.appendFor(backlogDelay, "")
		require.Equal(t, current.Last.Index, follower.GetArchivedIndex())
		time.Sleep(2 * time.Second)
		c.requireComplete()
	})
}

func TestDeletedArchiveIsWrittenAgain(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.startVoter(0, 0)
		c.appendFor(2*time.Second, "")
		time.Sleep(time.Millisecond)
		require.NoError(t, os.RemoveAll(c.getPath("")))
		c.appendFor(snapshotCheckInterval+time.Second, "")
		time.Sleep(time.Second)
		c.requireComplete()
	})
}

// The files' times are real, so this test can't use the simulated clock.
func TestPruningKeepsTheLogOfEachRemainingSnapshot(t *testing.T) {
	c := newTestCluster(t, t.TempDir(), 1)
	_, crash := c.startVoter(0, 300*time.Millisecond)
	for c.exportCount.Load() <= 2*keptSnapshotCount {
		c.appendFor(entryInterval, "")
	}
	require.Eventually(t, func() bool {
		report, err := c.readArchive(ReadOptions{})
		return err == nil && report.SnapshotIndex == c.getPosition().Index &&
			len(c.listPaths(snapshotDirectory)) == keptSnapshotCount
	}, time.Minute, pollInterval)
	crash()
	c.writeArchive(entryInterval, "")

	snapshots := c.listPaths(snapshotDirectory)
	require.Greater(t, filepath.Base(c.listPaths(logDirectory)[0]), fmt.Sprintf("%020d", 4))
	flipLastBit(t, snapshots[1])
	flipLastBit(t, snapshots[2])
	require.Len(t, c.requireComplete().DamagedObjects, 2)
	flipLastBit(t, snapshots[0])
	_, err := c.readArchive(ReadOptions{})
	require.ErrorContains(t, err, "no intact snapshot")
}

func TestReadRefusesAGap(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, segments []string){
		"missing first":  func(t *testing.T, paths []string) { require.NoError(t, os.Remove(paths[0])) },
		"missing middle": func(t *testing.T, paths []string) { require.NoError(t, os.Remove(paths[3])) },
		"missing last":   func(t *testing.T, paths []string) { require.NoError(t, os.Remove(paths[len(paths)-1])) },
		"flipped bit":    func(t *testing.T, paths []string) { flipLastBit(t, paths[len(paths)-1]) },
		"empty":          func(t *testing.T, paths []string) { require.NoError(t, os.Truncate(paths[3], 0)) },
		"renamed":        func(t *testing.T, paths []string) { require.NoError(t, os.Rename(paths[4], paths[3])) },
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			c := newTestCluster(t, t.TempDir(), 1)
			c.writeArchive(3*time.Second, "")
			damage(t, c.listPaths(logDirectory))
			report, err := c.readArchive(ReadOptions{})
			require.ErrorIs(t, err, ErrGap, name)
			require.ErrorContains(t, err, fmt.Sprintf("--until-index %d ", report.Last.Index))

			partial, err := c.readArchive(ReadOptions{UntilIndex: report.Last.Index})
			require.NoError(t, err)
			require.Equal(t, report.Last, partial.Last)
			require.Equal(t, c.getPosition().Index, partial.Last.Index+partial.OmittedEntryCount)
		})
	}
}

func TestReadRefusesAFork(t *testing.T) {
	for name, mix := range map[string]func(own, other []string) (source, target string){
		"replaced segment": func(own, other []string) (string, string) { return other[3], own[3] },
		"replaced last":    func(own, other []string) (string, string) { return other[len(own)-1], own[len(own)-1] },
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			own, other := newTestCluster(t, t.TempDir(), 1), newTestCluster(t, t.TempDir(), 1)
			own.writeArchive(3*time.Second, "own")
			other.writeArchive(3*time.Second, "other")
			source, target := mix(own.listPaths(logDirectory), other.listPaths(logDirectory))
			require.NoError(t, os.Rename(source, filepath.Join(filepath.Dir(target), filepath.Base(source))))
			_, err := own.readArchive(ReadOptions{})
			require.ErrorIs(t, err, ErrFork, name)
		})
	}
}

func TestReadRefusesASnapshotOfAnotherHistory(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		own, other := newTestCluster(t, t.TempDir(), 1), newTestCluster(t, t.TempDir(), 1)
		for label, c := range map[string]*testCluster{"own": own, "other": other} {
			c.appendEntry(label)
			c.writeArchive(0, "")
			c.writeArchive(time.Second, "")
		}
		require.NoError(t, os.Rename(other.listPaths(snapshotDirectory)[0], own.listPaths(snapshotDirectory)[0]))
		_, err := own.readArchive(ReadOptions{})
		require.ErrorIs(t, err, ErrFork)
	})
}

func TestRolledBackClusterExtendsNoOtherHistory(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		lost := newTestCluster(t, t.TempDir(), 1)
		lost.writeArchive(3*time.Second, "lost")
		rolledBack := newTestCluster(t, lost.directory, 1)
		leader, _ := rolledBack.startVoter(0, 0)
		rolledBack.appendFor(2*time.Second, "")
		require.Greater(t, leader.lag.getAge(), time.Second)
		lost.requireComplete()

		rolledBack.appendFor(4*time.Second, "")
		time.Sleep(time.Second)
		require.Greater(t, rolledBack.requireComplete().SnapshotIndex, lost.getPosition().Index-1)
	})
}

func TestFollowerDoesNotTrustAHeadBeyondItsState(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		lost := newTestCluster(t, t.TempDir(), 1)
		lost.writeArchive(10*time.Second, "lost")
		c := newTestCluster(t, lost.directory, 1)
		c.startVoter(1, 0)
		c.appendFor(time.Second, "")
		time.Sleep(time.Millisecond)
		require.NoError(t, os.RemoveAll(c.getPath("")))
		c.appendFor(minRankDelay+2*time.Second, "")
		time.Sleep(time.Second)
		c.requireComplete()
	})
}

func TestReadSelectsTheClusterThatNoOtherHasReplaced(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		first := newTestCluster(t, t.TempDir(), 1)
		_, err := first.readArchive(ReadOptions{})
		require.ErrorContains(t, err, "no cluster of genesis")
		first.writeArchive(2*time.Second, "")
		second, third := newTestCluster(t, first.directory, 2), newTestCluster(t, first.directory, 3)
		second.replacedIDs = []protocol.Hash{first.machine.clusterID}
		second.writeArchive(time.Second, "")
		second.requireComplete()

		first.writeArchive(time.Second, "")
		_, err = first.readArchive(ReadOptions{})
		require.ErrorContains(t, err, "several clusters", "the restore was abandoned")

		third.replacedIDs = second.replacedIDs
		third.writeArchive(time.Second, "")
		_, err = third.readArchive(ReadOptions{})
		require.ErrorContains(t, err, "several clusters")
		report, err := third.readArchive(ReadOptions{ClusterID: first.machine.clusterID})
		require.NoError(t, err)
		require.Equal(t, first.getPosition(), report.Last)
	})
}

func TestSlowStoreEndsTheExport(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		paced := &pacedWriter{output: writer, start: time.Now()}
		paced.timer = time.AfterFunc(time.Hour, func() { reader.CloseWithError(errSlowUpload) })
		var group sync.WaitGroup
		group.Go(func() {
			for err := error(nil); err == nil; time.Sleep(2 * time.Second) {
				_, err = io.CopyN(io.Discard, reader, minUploadRate)
			}
		})
		var err error
		for err == nil {
			_, err = paced.Write(make([]byte, minUploadRate))
		}
		require.ErrorIs(t, err, errSlowUpload)
		require.Less(t, time.Since(paced.start), 2*time.Minute)
		group.Wait()
	})
}

func TestCheckURL(t *testing.T) {
	for _, text := range []string{"file:///a/b", "s3://bucket", "s3://bucket/a/b?region=x"} {
		require.NoError(t, CheckURL(text))
	}
	for _, text := range []string{"", "/a", "file://a/b", "s3:///a", "http://a", "s3://key:secret@a", "s3://%"} {
		require.Error(t, CheckURL(text), text)
		require.NotContains(t, CheckURL(text).Error(), "key:secret")
	}
}

func TestSegmentsGrowWithABacklog(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const entrySize = 1 << 20
		c := newTestCluster(t, t.TempDir(), 1)
		c.writeArchive(0, "")
		data := string(make([]byte, entrySize))
		for range 3 * minSegmentSize / entrySize {
			c.appendEntry(data)
		}
		c.writeArchive(0, "")
		require.Len(t, c.listPaths(logDirectory), 2, "the first upload gives the rate")
		c.requireComplete()
	})
}
