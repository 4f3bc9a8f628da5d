package bridge

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

var version1Pin = datadir.Pin{Service: "bridge", FormatVersion: 1, GenesisHash: protocol.Hash{1}}

func readWholeRecord(t *testing.T, dataDir string, genesisHash protocol.Hash) protocol.BridgeRecord {
	record, err := ReadRecord(dataDir, genesisHash)
	require.NoError(t, err)
	for release, err := range IterateReleases(dataDir, genesisHash) {
		require.NoError(t, err)
		record.Releases = append(record.Releases, release)
	}
	return record
}

func TestReadRecord(t *testing.T) {
	dataDir := filepath.Join(t.TempDir(), "bridge")
	genesisHash := protocol.Hash{1}
	_, err := ReadRecord(dataDir, genesisHash)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoDirExists(t, dataDir)

	arbiter := newArbiter()
	arbiter.appendItems(3)
	arbiter.control.DeniedEpoch = 3
	arbiter.releases = []Release{{Number: 1, Release: protocol.Release{WithdrawalHash: protocol.Hash{5}, Nonce: 9}}}
	arbiter.listRelease(newClaim(t, 1, 1).toRelease())
	require.NoError(t, withStore(dataDir, genesisHash, &pebble.Options{}, func(s *store) error {
		_, err := ReadRecord(dataDir, genesisHash)
		require.ErrorIs(t, err, datadir.ErrLocked)
		f := newTestFollower(arbiter, s)
		ctx := t.Context()
		return errors.Join(f.synchronizeControl(ctx), f.fetchRoots(ctx),
			f.synchronizeReleases(ctx), f.custody.synchronizeLists(ctx))
	}))

	record := readWholeRecord(t, dataDir, genesisHash)
	checkpoints := map[protocol.Hash][]protocol.Hash{}
	for _, root := range arbiter.roots {
		checkpoints[root.ClaimID] = []protocol.Hash{root.Root}
	}
	require.Equal(t, protocol.BridgeRecord{
		Signer:      bridgeSigner.Address(),
		Checkpoints: checkpoints,
		GenesisHash: genesisHash, Roots: arbiter.roots, Deposits: arbiter.deposits, Payouts: arbiter.payouts,
		RuleVersion: protocol.RuleVersion3, Releases: arbiter.releases, Bridge: arbiter.control,
	}, record)
	_, err = ReadRecord(dataDir, protocol.Hash{2})
	require.ErrorIs(t, err, datadir.ErrMismatch)
}

// writeVersion1Record writes two roots, accepted an hour apart, and the release of withdrawal 1, as version 1 did.
func writeVersion1Record(t *testing.T, directory string, fileSystem vfs.FS) {
	s, err := openStore(directory, &pebble.Options{FS: fileSystem})
	require.NoError(t, err)
	setText := func(key []byte, format string, args ...any) {
		require.NoError(t, s.db.Set(key, fmt.Appendf(nil, format, args...), pebble.Sync))
	}
	claim := newClaim(t, 1, 1)
	hash := claim.Withdrawal.Hash()
	setText([]byte("t"), `{"epoch":"0x2","depositCount":"0x0","payoutCount":"0x0","releaseCount":"0x1"}`)
	setText(makeReleaseKey(hash), `{"number":"0x1","withdrawalHash":"%s","epoch":"0x1","target":"%s","value":"0x7"}`,
		hash, recipient)
	setText(tableBalances.makeKey(recipient[:]...), `"0x7"`)
	arbiter := newArbiter()
	for index := range 2 {
		arbiter.resolveEpoch(t)
		root := arbiter.roots[index]
		acceptedAt := time.Now().Add(time.Duration(index) * time.Hour)
		setText(tableRoots.makeNumberKey(root.Epoch), `{"epoch":"%s","root":"%s","claimId":"%s","acceptedAt":"%s"}`,
			root.Epoch, root.Root, root.ClaimID, acceptedAt.Format(time.RFC3339Nano))
	}
	require.NoError(t, s.Close())
}

func TestVersion1RecordIsKeptWholeAndPaysNothingUntilTheListIsOpen(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.control.Open = false
		arbiter.resolveEpoch(t)
		arbiter.resolveEpoch(t)
		fileSystem := vfs.NewMem()
		writeVersion1Record(t, "record", fileSystem)
		s := openTestStore(t, fileSystem)
		require.NoError(t, s.updateState((*transaction).migrateRecord))
		f, _ := startFollower(t, arbiter, s)
		advanceClock(pollInterval)
		require.ErrorIs(t, f.checkReadiness(), errRecordIncomplete)
		requireOutcome(t, f, newClaim(t, 1, 1), 0, ReasonAlreadyReleased)
		requireOutcome(t, f, newClaim(t, 1, 2), 0, protocol.ReasonRecordIncomplete)

		arbiter.applyChange(func(a *fakeArbiter) {
			require.Equal(t, newClaim(t, 1, 1).Withdrawal.Hash(), a.releases[0].WithdrawalHash)
			a.control.Open = true
		})
		requireOutcome(t, f, newClaim(t, 2, 2), time.Hour, ReasonHoldActive)
		requireOutcome(t, f, newClaim(t, 1, 2), time.Hour, "")
		requireBalance(t, s, 2*withdrawalWei)
	})
}

func TestEarlierVersionsRefuseAMigratedDirectory(t *testing.T) {
	dataDir := t.TempDir()
	lock, err := datadir.Open(dataDir, version1Pin)
	require.NoError(t, err)
	writeVersion1Record(t, filepath.Join(dataDir, storeDirectoryName), vfs.Default)
	require.NoError(t, lock.Close())
	before, err := ReadRecord(dataDir, version1Pin.GenesisHash)
	require.NoError(t, err)
	require.Len(t, before.Roots, 2)

	require.NoError(t, withStore(dataDir, version1Pin.GenesisHash, &pebble.Options{}, func(s *store) error {
		require.EqualValues(t, 1, s.getHeader().UnreplicatedCount)
		return nil
	}))
	after, err := ReadRecord(dataDir, version1Pin.GenesisHash)
	require.NoError(t, err)
	require.Equal(t, before, after)
	for _, version := range []int{1, 2} {
		pin := version1Pin
		pin.FormatVersion = version
		_, err = datadir.Open(dataDir, pin)
		require.ErrorIs(t, err, datadir.ErrMismatch)
	}
}

func TestImportDoesNotMigrateTheDirectoryOfAnEarlierDeploymentsBridge(t *testing.T) {
	dataDir := t.TempDir()
	domain := &protocol.Domain{GenesisHash: version1Pin.GenesisHash}
	lock, err := datadir.Open(dataDir, version1Pin)
	require.NoError(t, err)
	writeVersion1Record(t, filepath.Join(dataDir, storeDirectoryName), vfs.Default)
	var credited []protocol.Hash
	listCredited := func(records stoppedRecords) error {
		return records.visitRemaining(func(page []Release) error {
			for _, release := range page {
				credited = append(credited, release.WithdrawalHash)
			}
			return nil
		})
	}
	require.ErrorIs(t, withStoppedRecords(domain, []string{dataDir}, listCredited), datadir.ErrLocked)
	require.NoError(t, lock.Close())

	require.NoError(t, withStoppedRecords(domain, []string{dataDir}, listCredited))
	require.Contains(t, credited, newClaim(t, 1, 1).Withdrawal.Hash())
	lock, err = datadir.Open(dataDir, version1Pin)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}
