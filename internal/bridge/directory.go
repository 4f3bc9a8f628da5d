package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

const (
	formatVersion      = 4
	storeDirectoryName = "record"
)

// withStore calls action while it holds the lock of a data directory with this genesis. A read-only store must have
// reached its watermark. A writable one is migrated first, and reads what it has lost from the arbiter again.
func withStore(dataDir string, genesisHash protocol.Hash, options *pebble.Options, action func(*store) error) error {
	lock, err := lockDirectory(dataDir, genesisHash, options.ReadOnly)
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := openStore(filepath.Join(dataDir, storeDirectoryName), options)
	if err != nil {
		return err
	}
	if options.ReadOnly {
		err = checkWatermark(options.FS, dataDir, s.getHeader())
	} else {
		file := loadWatermarkFile(options.FS, dataDir)
		file.genesisHash = genesisHash
		err = s.prepareForWrites(file)
	}
	if err == nil {
		err = action(s)
	}
	return errors.Join(err, s.Close())
}

// withStoreCopy calls action on a migrated temporary copy of dataDir, so that a bridge of an earlier version can
// still open dataDir.
func withStoreCopy(dataDir string, genesisHash protocol.Hash, action func(*store) error) error {
	lock, err := lockDirectory(dataDir, genesisHash, true)
	if err != nil {
		return err
	}
	defer lock.Close()
	copyDirectory, err := os.MkdirTemp("", "arbiter-bridge-record-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(copyDirectory)
	if err := copyDataDirectory(dataDir, copyDirectory); err != nil {
		return fmt.Errorf("copy the data directory to TMPDIR: %w", err)
	}
	return withStore(copyDirectory, genesisHash, &pebble.Options{}, action)
}

// copyDataDirectory copies the store, also through a symbolic link, and the files beside it. It omits other
// directories, such as archived records and lost+found.
func copyDataDirectory(dataDir, target string) error {
	entries, err := os.ReadDir(dataDir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			continue
		}
		content, err := os.ReadFile(filepath.Join(dataDir, entry.Name()))
		if err == nil {
			err = os.WriteFile(filepath.Join(target, entry.Name()), content, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return os.CopyFS(filepath.Join(target, storeDirectoryName), os.DirFS(filepath.Join(dataDir, storeDirectoryName)))
}

func (s *store) prepareForWrites(file *watermarkFile) error {
	err := s.updateState(func(t *transaction) error {
		t.inheritWatermark(file.saved)
		return t.migrateRecord()
	})
	if err == nil {
		s.watermark = file
		file.raiseTo(s.getHeader(), s.getHeader())
	}
	return err
}

func lockDirectory(dataDir string, genesisHash protocol.Hash, isReadOnly bool) (io.Closer, error) {
	pin := datadir.Pin{Service: "bridge", FormatVersion: formatVersion, GenesisHash: genesisHash}
	// A watermark names the genesis only after the pin has been written.
	hasOwnWatermark := func(datadir.Pin) bool {
		saved := loadWatermarkFile(vfs.Default, dataDir).savedGenesisHash
		return !isReadOnly && saved != protocol.Hash{} && saved == genesisHash
	}
	lock, mismatch := datadir.OpenAndRepair(dataDir, pin, hasOwnWatermark, nil)
	if !errors.Is(mismatch, datadir.ErrMismatch) {
		return lock, mismatch
	}
	err := mismatch
	for earlier := pin; err != nil && earlier.FormatVersion > 1; {
		earlier.FormatVersion--
		lock, err = datadir.Open(dataDir, earlier)
	}
	if err != nil {
		return nil, mismatch
	}
	if isReadOnly {
		return lock, nil
	}
	if err := datadir.ReplacePin(dataDir, pin); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func checkStoreExists(dataDir string) error {
	if _, err := os.Stat(filepath.Join(dataDir, storeDirectoryName)); err != nil {
		return fmt.Errorf("%s is not the data directory of a bridge: %w", dataDir, err)
	}
	return nil
}

// ReadRecord returns what a stopped bridge has taken from the arbiter, except for the listed releases: see
// IterateReleases. It changes nothing.
func ReadRecord(dataDir string, genesisHash protocol.Hash) (protocol.BridgeRecord, error) {
	record := protocol.BridgeRecord{GenesisHash: genesisHash}
	if err := checkStoreExists(dataDir); err != nil {
		return record, err
	}
	err := withStore(dataDir, genesisHash, &pebble.Options{ReadOnly: true}, func(s *store) error {
		var rootsError, depositsError, payoutsError error
		recorded := s.getHeader()
		record.Bridge = recorded.Control
		record.Signer = recorded.Signer
		record.IsPartial = recorded.RequiresSigner && recorded.Signer == protocol.Address{}
		record.EndedFreezeMs = recorded.EndedFreezeMs
		record.Roots, rootsError = readRange[protocol.Root](s, tableRoots, 1, recorded.Epoch)
		record.Deposits, depositsError = readRange[protocol.DepositRecord](s, tableDeposits, 1, recorded.DepositCount)
		record.Payouts, payoutsError = readRange[protocol.Payout](s, tablePayouts, 1, recorded.PayoutCount)
		rules, rulesError := readValue[recordedRules](s, tableRules.makeKey())
		if rules != nil {
			record.RuleVersion = rules.RuleVersion
			record.Governance = rules.Governance
			record.RevokedCertificates = rules.RevokedCertificates
		}
		links, linksError := scanTable[rootLink](s.db, tableCheckpoints.makeKey(), math.MaxInt)
		record.Checkpoints = map[protocol.Hash][]protocol.Hash{}
		for _, link := range links {
			record.Checkpoints[link.ClaimID] = protocol.BytesToHashes(link.Checkpoints)
		}
		unlisted, unlistedError := scanTable[Release](s.db, tableUnreplicated.makeKey(), math.MaxInt)
		for _, release := range unlisted {
			// The releases of rule version 1 reach the arbiter with the import that opens its list.
			if recorded.Control.Open || release.Proof != nil {
				record.UnlistedReleases = append(record.UnlistedReleases, release.Release)
			}
		}
		return cmp.Or(rootsError, linksError, depositsError, payoutsError, unlistedError, rulesError)
	})
	return record, err
}

// IterateReleases yields the prefix of the arbiter's list that a stopped bridge has recorded. It changes nothing, and
// ends after it yields an error.
func IterateReleases(dataDir string, genesisHash protocol.Hash) iter.Seq2[Release, error] {
	return func(yield func(Release, error) bool) {
		isStopped := false
		err := withStore(dataDir, genesisHash, &pebble.Options{ReadOnly: true}, func(s *store) error {
			return visitReplicated(s.db, s.getHeader().getReplicatedCount(), func(release Release) bool {
				isStopped = !yield(release, nil)
				return !isStopped
			})
		})
		if err != nil && !isStopped {
			yield(Release{}, err)
		}
	}
}
