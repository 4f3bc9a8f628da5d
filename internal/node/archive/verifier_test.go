package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/platform/clocktest"
)

// alteredLog has other data in the entry with index.
type alteredLog struct {
	Log
	index uint64
}

func (l alteredLog) Entries(low, high, maxSize uint64) (entries []*raftpb.Entry, err error) {
	stored, err := l.Log.Entries(low, high, maxSize)
	for _, entry := range stored {
		if entry = proto.CloneOf(entry); entry.GetIndex() == l.index {
			entry.Data = []byte("altered")
		}
		entries = append(entries, entry)
	}
	return entries, err
}

// writeDivergedSegment runs a leader that archives two entries in one segment, from a view that diverge has changed.
func (c *testCluster) writeDivergedSegment(diverge func(view *View, firstIndex uint64)) (leader *Writer, key string) {
	var divergedIndex atomic.Uint64
	leader = c.startVoterWith(func(view *View) {
		if index := divergedIndex.Load(); index != 0 {
			diverge(view, index)
		}
	})
	c.appendFor(2*time.Second, "")
	waitForIdleWriters()
	firstIndex := c.getPosition().Index + 1
	divergedIndex.Store(firstIndex)
	c.appendEntry("first")
	c.appendEntry("second")
	waitForIdleWriters()
	divergedIndex.Store(0)
	return leader, formatSegmentKey(firstIndex, entryID{Index: firstIndex + 1, Term: 1})
}

func divergeState(view *View, _ uint64) { view.Position.StateHash[0]++ }

func divergeLog(view *View, firstIndex uint64) { view.Log = alteredLog{view.Log, firstIndex} }

func TestLaterSegmentRefutesTheStateHashOfADivergedVoter(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		_, key := c.writeDivergedSegment(divergeState)
		_, err := c.readArchive(ReadOptions{})
		require.ErrorIs(t, err, ErrFork, "nothing shows yet which hash is right")
		require.ErrorContains(t, err, key)

		c.appendFor(time.Second, "")
		waitForIdleWriters()
		require.Equal(t, []string{key}, c.requireComplete().DivergedSegments)
	})
}

func TestStateHashOfAnEarlierEntryEndsNoDispute(t *testing.T) {
	r := logReader{disputedSegments: []string{"key"}, disputedIndex: 5, mismatch: ErrFork}
	r.confirmHash(4)
	require.ErrorIs(t, r.mismatch, ErrFork)
	r.confirmHash(5)
	require.NoError(t, r.mismatch)
}

func TestUnconfirmedStateIsNotArchived(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.startVoterWith(func(view *View) {
			view.WaitForConfirmation = func(context.Context, uint64) error { return errors.New("diverged") }
		})
		c.appendFor(2*time.Second, "")
		require.Positive(t, c.exportCount.Load())
		require.Empty(t, c.listPaths(snapshotDirectory))
		require.Empty(t, c.listPaths(logDirectory))
	})
}

func TestSnapshotReplacesADamagedObject(t *testing.T) {
	for directory, snapshotCount := range map[string]int{logDirectory: 2, snapshotDirectory: 1} {
		clocktest.RunSubtest(t, directory, func(t *testing.T) {
			c := newTestCluster(t, t.TempDir(), 1)
			leader, _ := c.startVoter(0, 0)
			c.appendFor(2*time.Second, "")
			waitForIdleWriters()
			flipLastBit(t, c.listPaths(directory)[0])
			_, err := c.readArchive(ReadOptions{})
			require.Error(t, err)

			time.Sleep(3 * verificationInterval)
			c.requireComplete()
			require.EqualValues(t, 1, leader.failureCount.Load())
			require.EqualValues(t, 2, c.exportCount.Load())
			require.Len(t, c.listPaths(snapshotDirectory), snapshotCount)
		})
	}
}

func TestDamagedSnapshotOfTheCurrentStateIsOverwritten(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.startVoter(0, 0)
		waitForIdleWriters()
		flipLastBit(t, c.listPaths(snapshotDirectory)[0])
		time.Sleep(3 * verificationInterval)
		c.requireComplete()
		require.EqualValues(t, 2, c.exportCount.Load())
	})
}

func TestUnreadableObjectCausesNoSnapshot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		leader, _ := c.startVoter(0, 0)
		c.appendFor(2*time.Second, "")
		waitForIdleWriters()
		path := c.listPaths(snapshotDirectory)[0]
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Symlink(filepath.Base(path), path))
		time.Sleep(3 * verificationInterval)
		require.Positive(t, leader.failureCount.Load())
		require.EqualValues(t, 1, c.exportCount.Load())
	})
}

func TestSnapshotReplacesASegmentWithAnAlteredEntry(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.writeDivergedSegment(divergeLog)
		c.appendFor(time.Second, "")
		waitForIdleWriters()
		_, err := c.readArchive(ReadOptions{})
		require.ErrorIs(t, err, ErrFork)
		time.Sleep(2 * verificationInterval)
		c.requireComplete()
	})
}

func TestRolledBackLeaderComparesNoLostEntry(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		lost := newTestCluster(t, t.TempDir(), 1)
		lost.writeArchive(3*time.Second, "lost")
		rolledBack := newTestCluster(t, lost.directory, 1)
		rolledBack.startVoter(0, 0)
		rolledBack.appendFor(2*time.Second, "")
		time.Sleep(3 * verificationInterval)
		require.Zero(t, rolledBack.exportCount.Load())
		lost.requireComplete()
	})
}

// Known issue archive-2.
func TestSnapshotReplacesAnAlteredEntryThatTheLogNoLongerHas(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, t.TempDir(), 1)
		c.writeDivergedSegment(divergeLog)
		c.appendFor(time.Second, "")
		waitForIdleWriters()
		require.NoError(t, c.log.Compact(c.getPosition().Index-1))
		time.Sleep(5 * verificationInterval)
		_, err := c.readArchive(ReadOptions{})
		knownissue.ExpectFailure(t, errors.Is(err, ErrFork), "an altered entry stays in the archive")
	})
}
