// Package storage keeps a replica's data directory: the Raft log, the replicated state, and the evidence that
// both are the ones which the replica last wrote.
package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/iomutex"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	// FormatVersion covers the manifest, the log, the layout of the state and snapshots.
	FormatVersion = 1
	// ruleVersionFormat is the version of a manifest whose RuleVersion is above 1. Releases that ignore that field
	// refuse such a directory, but can still open one that is at rule version 1.
	ruleVersionFormat = 2

	manifestName = "manifest"
	lockName     = "LOCK"
)

// The causes for which a data directory cannot be trusted.
var (
	ErrEmpty   = errors.New("the data directory is empty")
	ErrDamaged = record.ErrDamaged
	ErrCopied  = datadir.ErrCopied
)

// Manifest is the root of a data directory. Replacing it is the atomic step of every change to the layout.
type Manifest struct {
	Version     int           `json:"version"`
	GenesisHash protocol.Hash `json:"genesisHash"`
	Name        string        `json:"name"`
	// Generation is the subdirectory with the current log and state.
	Generation string `json:"generation"`
	// Marker is zero until the first start, so that a new directory can be copied to its host.
	Marker datadir.Marker `json:"marker"`
	// UntrustedReason is why the generation must not be used again, or "".
	UntrustedReason string `json:"suspicion"`
	Boot            Boot   `json:"boot"`
	// Peers holds the latest progress that each other replica of the cluster ClusterID has shown to this one.
	ClusterID protocol.Hash       `json:"clusterId"`
	Peers     map[string]Progress `json:"peers"`
	// Evidence holds the latest progress that each of those has authenticated. Only a non-voting replica gets any.
	Evidence map[string]Evidence `json:"evidence,omitempty"`
	// HashMismatches maps the Raft ID of each peer that disputes the state to the index at which their hashes differ.
	// It is empty once a majority has decided.
	HashMismatches map[uint64]uint64 `json:"hashMismatches,omitempty"`
	// RevokedCertificates holds the revoked serial numbers, for a start at which the state cannot be used.
	RevokedCertificates []protocol.Hash `json:"revokedCertificates,omitempty"`
	// RuleVersion is the highest rule version that the replica is known to have applied.
	RuleVersion uint64 `json:"ruleVersion,omitzero"`
	// RecoveredAt and DivergedAt are the wall-clock times of the last recovery and divergence, for monitoring.
	RecoveredAt time.Time `json:"recoveredAt,omitzero"`
	DivergedAt  time.Time `json:"divergedAt,omitzero"`
	// DivergedGeneration is the last generation that other voters contradicted. It is renamed once replaced.
	DivergedGeneration string `json:"divergedGeneration,omitzero"`
}

// Boot identifies one start of a replica. (RecoveryIndex, Count) increases with every start.
type Boot struct {
	// RecoveryIndex is the log index at which the replica last recovered from its peers.
	RecoveryIndex uint64 `json:"recoveryIndex"`
	Count         uint64 `json:"count"`
	// Nonce distinguishes two starts from the same disk image.
	Nonce uint64 `json:"nonce"`
}

// Progress is a term, and a log index in that term, that a replica had on disk during one boot.
type Progress struct {
	Boot  Boot   `json:"boot"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Evidence is a replica's Progress with a MAC that only this replica can compute.
type Evidence struct {
	Progress
	MAC protocol.Hash `json:"mac"`
}

// Directory is a locked data directory. It is safe for concurrent use.
type Directory struct {
	fs    vfs.FS
	space *spaceWaiter
	path  string
	lock  io.Closer

	// hasFailedFlush is set from a background failure of a store until a flush has succeeded again.
	hasFailedFlush atomic.Bool
	// isVerified is set from Staging.Commit, whose every byte has just been read or written, until the next OpenStore.
	isVerified atomic.Bool
	// hasUnusableBase is set after a failure of a staging's files, until the next staging has started empty.
	hasUnusableBase atomic.Bool

	// updateMutex is held during writes of the manifest. It precedes mutex, which is never held during I/O.
	updateMutex iomutex.Mutex
	mutex       sync.Mutex
	manifest    Manifest
	// loadErr is why the manifest that was found cannot be trusted. Install clears it.
	loadErr error
}

// OpenDirectory creates and locks a data directory. Untrusted content is not an error here: see Verify.
func OpenDirectory(fs vfs.FS, path string) (*Directory, error) {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	lock, err := fs.Lock(filepath.Join(path, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %s, which another process may be using: %w", path, err)
	}
	space := &spaceWaiter{fs: fs, probePath: filepath.Join(path, "space-probe")}
	d := &Directory{fs: vfs.OnDiskFull(fs, space.wait), space: space, path: path, lock: lock}
	d.loadErr = d.loadManifest()
	if d.loadErr != nil && !IsUntrusted(d.loadErr) {
		return nil, errors.Join(d.loadErr, d.Close())
	}
	return d, nil
}

// IsUntrusted reports whether err means that the directory's content has to be replaced.
func IsUntrusted(err error) bool {
	return errors.Is(err, ErrEmpty) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrCopied)
}

func (d *Directory) loadManifest() error {
	payload, err := record.ReadFile(d.fs, filepath.Join(d.path, manifestName))
	if errors.Is(err, os.ErrNotExist) {
		return ErrEmpty
	}
	if err != nil {
		return err
	}
	if err := decodeVersioned(payload, ruleVersionFormat, &d.manifest); err != nil {
		return fmt.Errorf("data directory %s: %w", d.path, err)
	}
	return d.manifest.Marker.Verify(d.path, filepath.Join(d.path, d.manifest.Generation))
}

// decodeVersioned decodes a JSON object whose version field is from 1 to maxVersion.
func decodeVersioned(payload []byte, maxVersion int, target any) error {
	var header struct {
		Version int `json:"version"`
	}
	if err := json.Unmarshal(payload, &header); err != nil {
		return err
	}
	if header.Version < 1 || header.Version > maxVersion {
		return fmt.Errorf("format version is %d, but this program reads up to version %d", header.Version, maxVersion)
	}
	return json.Unmarshal(payload, target)
}

// Verify returns why the directory's content cannot be trusted, or nil.
func (d *Directory) Verify() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.loadErr == nil && d.manifest.UntrustedReason != "" {
		return errors.New(d.manifest.UntrustedReason)
	}
	return d.loadErr
}

// Manifest returns the current manifest, which is zero if none could be read. Its maps are read-only.
func (d *Directory) Manifest() Manifest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.manifest
}

// Update durably changes the manifest. Every earlier copy of the directory is then recognizable as a copy.
func (d *Directory) Update(change func(*Manifest)) error {
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	manifest := d.Manifest()
	change(&manifest)
	marker, err := datadir.CreateMarker(d.fs, d.path, filepath.Join(d.path, manifest.Generation))
	if err != nil {
		return err
	}
	manifest.Marker = marker
	if err := d.saveManifest(manifest); err != nil {
		return err
	}
	return d.removeOthers(datadir.MarkerPrefix, manifest.Marker.Name)
}

func (d *Directory) saveManifest(manifest Manifest) error {
	manifest.Version = FormatVersion
	if manifest.RuleVersion > 1 {
		manifest.Version = ruleVersionFormat
	}
	payload, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	path := filepath.Join(d.path, manifestName)
	if err := statefile.WriteSyncedFile(d.fs, path+".new", record.Append(nil, payload)); err != nil {
		return err
	}
	if err := d.fs.Rename(path+".new", path); err != nil {
		return err
	}
	d.mutex.Lock()
	d.manifest = manifest
	d.loadErr = nil
	d.mutex.Unlock()
	return statefile.SyncDirectory(d.fs, d.path)
}

// removeOthers deletes the entries that start with prefix, except current.
func (d *Directory) removeOthers(prefix, current string) error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && name != current {
			err = errors.Join(err, d.fs.RemoveAll(filepath.Join(d.path, name)))
		}
	}
	return err
}

// IsFull reports whether writes are waiting for free space.
func (d *Directory) IsFull() bool { return d.space.waiterCount.Load() > 0 }

// StopWaiting makes writes to a full disk fail instead of waiting, so that the process can exit.
func (d *Directory) StopWaiting() { d.space.isStopped.Store(true) }

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }
