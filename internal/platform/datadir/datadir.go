// Package datadir locks a service's data directory and pins it to one service, format version and genesis.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	lockName = "arbiter.lock"
	pinName  = "arbiter.json"
)

var (
	// ErrLocked means that another process has the directory open.
	ErrLocked = errors.New("locked by another process")
	// ErrMismatch means that the directory was created with a different Pin.
	ErrMismatch = errors.New("incompatible content")
)

// Pin identifies the content of a data directory.
type Pin struct {
	Service       string        `json:"service"`
	FormatVersion int           `json:"formatVersion"`
	GenesisHash   protocol.Hash `json:"genesisHash"`
}

// Open creates the directory if necessary, locks it and checks its pin. Closing the result releases the lock.
func Open(path string, pin Pin) (io.Closer, error) { return OpenAndMigrate(path, pin, nil) }

// OpenAndMigrate is like Open, but calls migrate if the service's directory has an older format or another genesis.
// It replaces the pin if migrate succeeds. migrate runs again after a crash, so it must be idempotent.
func OpenAndMigrate(path string, pin Pin, migrate func(stored Pin) error) (io.Closer, error) {
	return OpenAndRepair(path, pin, func(Pin) bool { return false }, migrate)
}

// OpenAndRepair is like OpenAndMigrate, but replaces a differing pin if isDamaged reports that the directory's content
// belongs to pin. stored is zero if it cannot be decoded.
func OpenAndRepair(
	path string, pin Pin, isDamaged func(stored Pin) bool, migrate func(stored Pin) error,
) (io.Closer, error) {
	return lockDirectory(path, func() error { return checkPin(path, pin, isDamaged, migrate) })
}

// lockDirectory creates the directory if necessary, and keeps it locked if checkContent succeeds.
func lockDirectory(path string, checkContent func() error) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock := flock.New(filepath.Join(path, lockName))
	locked, err := lock.TryLock()
	if locked {
		err = checkContent()
	} else if err == nil {
		err = ErrLocked
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), lock.Close())
	}
	return lock, nil
}

// IsLocked reports whether a process has the directory open. It creates no file.
func IsLocked(path string) (bool, error) {
	lock := flock.New(filepath.Join(path, lockName), flock.SetFlag(os.O_RDONLY))
	isFree, err := lock.TryRLock()
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return !isFree, errors.Join(err, lock.Close())
}

func checkPin(directory string, expected Pin, isDamaged func(stored Pin) bool, migrate func(stored Pin) error) error {
	file, err := getPinFile(directory).LoadValue()
	var stored Pin
	switch {
	case file != nil:
		stored = file.Pin
	case err == nil:
		return writePin(directory, expected)
	case !errors.Is(err, statefile.ErrDamaged):
		return err
	}
	switch {
	case stored != expected && stored.FormatVersion <= expected.FormatVersion && isDamaged(stored):
		return writePin(directory, expected)
	case err != nil:
		return err
	case stored.Service != expected.Service:
		return fmt.Errorf("%w: service is %q, expected %q", ErrMismatch, stored.Service, expected.Service)
	case migrate != nil && stored != expected && stored.FormatVersion <= expected.FormatVersion:
		if err := migrate(stored); err != nil {
			return fmt.Errorf("%w: %w", ErrMismatch, err)
		}
		return writePin(directory, expected)
	case stored.FormatVersion != expected.FormatVersion:
		return fmt.Errorf("%w: format version is %d, expected %d", ErrMismatch, stored.FormatVersion,
			expected.FormatVersion)
	case stored.GenesisHash != expected.GenesisHash:
		return fmt.Errorf("%w: genesis is %s, expected %s", ErrMismatch, stored.GenesisHash, expected.GenesisHash)
	}
	return nil
}

// getPinFile reports all damage, because only the directory's other content shows whether the pin can be replaced.
func getPinFile(directory string) statefile.File[*pinFile] {
	path := filepath.Join(directory, pinName)
	return statefile.File[*pinFile]{Path: path, OnDamage: statefile.Refuse, OmitsChecksum: true}
}

func writePin(directory string, pin Pin) error {
	if err := getPinFile(directory).SaveValue(&pinFile{Pin: pin, Checksum: pin.computeChecksum()}); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(filepath.Clean(directory)))
}
