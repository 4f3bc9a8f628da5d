package bridge

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

var version1Pin = datadir.Pin{Service: "bridge", FormatVersion: 1, GenesisHash: protocol.Hash{1}}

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
	require.NoError(t, withStore(dataDir, genesisHash, &pebble.Options{}, func(s *store) error {
		_, err := ReadRecord(dataDir, genesisHash)
		require.ErrorIs(t, err, datadir.ErrLocked)
		f := newTestFollower(arbiter, s)
		ctx := t.Context()
		return errors.Join(f.synchronizeControl(ctx), f.synchronizeReleases(ctx), f.custody.synchronizeLists(ctx))
	}))

	record, err := ReadRecord(dataDir, genesisHash)
	require.NoError(t, err)
	require.Equal(t, protocol.BridgeRecord{
		GenesisHash: genesisHash, Roots: arbiter.roots, Deposits: arbiter.deposits, Payouts: arbiter.payouts,
		RuleVersion: protocol.RuleVersion2, Releases: arbiter.releases, Bridge: arbiter.control,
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
	for index, epoch := range []protocol.Uint64{1, 2} {
		acceptedAt := time.Now().Add(time.Duration(index) * time.Hour)
		setText(tableRoots.makeNumberKey(epoch), `{"epoch":"%s","root":"%s","acceptedAt":"%s"}`,
			epoch, newClaim(t, epoch, 1).OutputRootProof.Hash(), acceptedAt.Format(time.RFC3339Nano))
	}
	require.NoError(t, s.Close())
}

func TestVersion1RecordPaysAloneUntilTheArbiterHasAllItsReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arbiter := &fakeArbiter{ruleVersion: protocol.RuleVersion1}
		arbiter.resolveEpoch(t)
		arbiter.resolveEpoch(t)
		fileSystem := vfs.NewMem()
		writeVersion1Record(t, "record", fileSystem)
		s := openTestStore(t, fileSystem)
		require.NoError(t, s.updateState((*transaction).migrateRecord))
		migrated, _ := startFollower(t, arbiter, s)
		empty, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		require.NoError(t, migrated.checkReadiness())
		require.ErrorIs(t, empty.checkReadiness(), errRecordIncomplete)
		requireOutcome(t, migrated, newClaim(t, 1, 1), time.Hour, ReasonAlreadyReleased)
		requireOutcome(t, migrated, newClaim(t, 2, 2), time.Hour, ReasonHoldActive)
		requireOutcome(t, migrated, newClaim(t, 1, 2), time.Hour, "")
		requireOutcome(t, empty, newClaim(t, 1, 1), 0, protocol.ReasonRecordIncomplete)

		arbiter.applyChange(func(a *fakeArbiter) { a.ruleVersion = protocol.RuleVersion2 })
		requireOutcome(t, migrated, newClaim(t, 1, 3), 0, "")
		requireOutcome(t, empty, newClaim(t, 1, 3), 0, protocol.ReasonRecordIncomplete)

		arbiter.applyChange(func(a *fakeArbiter) { a.bridges = []protocol.Address{bridgeSigner.Address()} })
		advanceClock(3 * pollInterval)
		for number := range uint64(3) {
			claim := newClaim(t, 1, number+1)
			require.Equal(t, claim.Withdrawal.Hash(), arbiter.releases[number].WithdrawalHash)
			requireOutcome(t, empty, claim, 0, ReasonAlreadyReleased)
		}
		requireOutcome(t, empty, newClaim(t, 1, 4), 0, "")
		requireOutcome(t, migrated, newClaim(t, 1, 4), 0, ReasonAlreadyReleased)
		requireBalance(t, migrated.store, 4*withdrawalWei)
		requireBalance(t, empty.store, 4*withdrawalWei)
	})
}

func TestOnlyTheOriginalVersion1DirectoryIsAuthoritative(t *testing.T) {
	original := filepath.Join(t.TempDir(), "original")
	lock, err := datadir.Open(original, version1Pin)
	require.NoError(t, err)
	writeVersion1Record(t, filepath.Join(original, storeDirectoryName), vfs.Default)
	require.NoError(t, lock.Close())
	time.Sleep(50 * time.Millisecond) // Birth times come from the kernel's coarse clock.
	copyDirectory := func() string {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		return directory
	}
	requireAuthority := func(directory string, expected bool) {
		require.NoError(t, withStore(directory, version1Pin.GenesisHash, &pebble.Options{}, func(s *store) error {
			require.Equal(t, expected, s.getHeader().IsAuthoritative)
			require.EqualValues(t, 1, s.getHeader().UnreplicatedCount)
			return nil
		}))
	}
	record, err := ReadRecord(original, version1Pin.GenesisHash)
	require.NoError(t, err)
	require.Len(t, record.Roots, 2)

	requireAuthority(copyDirectory(), false)
	require.NoError(t, os.Chmod(filepath.Join(original, storeDirectoryName, "LOCK"), 0o600))
	requireAuthority(original, true)
	requireAuthority(copyDirectory(), false)
	requireAuthority(original, true)
	_, err = datadir.Open(original, version1Pin)
	require.ErrorIs(t, err, datadir.ErrMismatch, "the first release refuses a migrated directory")
}

// overwriteInPlace makes target equal to source and keeps the inodes of common files, as rsync --inplace --delete does.
func overwriteInPlace(t *testing.T, source, target string) {
	visitFiles := func(root string, visit func(name string) error) {
		require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return visit(name)
		}))
	}
	visitFiles(target, func(name string) error {
		if _, err := os.Stat(filepath.Join(source, name)); err == nil {
			return nil
		}
		return os.Remove(filepath.Join(target, name))
	})
	visitFiles(source, func(name string) error {
		content, err := os.ReadFile(filepath.Join(source, name))
		return errors.Join(err, os.WriteFile(filepath.Join(target, name), content, 0o600))
	})
}

func TestAuthoritativeRecordThatIsRolledBackInPlacePaysNothing(t *testing.T) {
	for _, isBackupMigrated := range []bool{false, true} {
		t.Run(fmt.Sprint("isBackupMigrated=", isBackupMigrated), func(t *testing.T) {
			dataDir, backup := t.TempDir(), t.TempDir()
			lock, err := datadir.Open(dataDir, version1Pin)
			require.NoError(t, err)
			writeVersion1Record(t, filepath.Join(dataDir, storeDirectoryName), vfs.Default)
			require.NoError(t, lock.Close())
			time.Sleep(50 * time.Millisecond) // Birth times come from the kernel's coarse clock.
			payWithdrawal := func(hash protocol.Hash) error {
				return withStore(dataDir, version1Pin.GenesisHash, &pebble.Options{}, func(s *store) error {
					return s.releaseLocally(protocol.Release{WithdrawalHash: hash})
				})
			}
			if isBackupMigrated {
				require.NoError(t, payWithdrawal(protocol.Hash{1}))
			}
			require.NoError(t, os.CopyFS(backup, os.DirFS(dataDir)))
			require.NoError(t, payWithdrawal(protocol.Hash{2}))
			time.Sleep(50 * time.Millisecond)
			overwriteInPlace(t, backup, dataDir)
			require.Error(t, payWithdrawal(protocol.Hash{2}))
		})
	}
}
