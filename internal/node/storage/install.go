package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/statefile"
)

const (
	generationPrefix = "generation-"
	divergedName     = "diverged"
	// partialName is a file in a generation that is still being written.
	partialName = "partial"
)

// Initialize fills an empty directory. The result has no marker, so it may be copied until it is first updated.
func (d *Directory) Initialize(name string, snapshot Snapshot) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	if len(names) > 1 { // The lock file is always there.
		return fmt.Errorf("data directory %s is not empty", d.path)
	}
	generation, err := d.writeGeneration(snapshot, raftlog.HardState{Term: snapshot.Position.Term})
	if err != nil {
		return err
	}
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	return d.saveManifest(Manifest{GenesisHash: snapshot.GenesisHash, Name: name, Generation: generation})
}

// Install atomically replaces the state with a snapshot, empties the log and applies change to the manifest.
// The previous content stays until the new one is durable. No Store may be open.
func (d *Directory) Install(snapshot Snapshot, state raftlog.HardState, change func(*Manifest)) error {
	generation, err := d.writeGeneration(snapshot, state)
	if err != nil {
		return err
	}
	previous := d.Manifest()
	if err := d.Update(func(manifest *Manifest) {
		manifest.GenesisHash = snapshot.GenesisHash
		manifest.Generation = generation
		manifest.UntrustedReason = ""
		manifest.HashMismatches = nil
		// An earlier release records a divergence only by its wall-clock time.
		if previous.DivergedGeneration == "" && previous.DivergedAt.After(previous.RecoveredAt) {
			manifest.DivergedGeneration = previous.Generation
		}
		change(manifest)
	}); err != nil {
		return err
	}
	return d.removeUnusedGenerations()
}

// keepDivergedGeneration keeps each state that a majority contradicted. After an undetected rollback of another
// member's volume, it can be the only copy of acknowledged entries.
func (d *Directory) keepDivergedGeneration() error {
	manifest := d.Manifest()
	generation := manifest.DivergedGeneration
	if generation == "" || generation == manifest.Generation {
		return nil
	}
	_, err := statefile.Quarantine(d.fs, filepath.Join(d.path, generation), divergedName)
	if errors.Is(err, os.ErrNotExist) { // It has been renamed before.
		return nil
	}
	return err
}

// Clear atomically makes the directory empty. No Store may be open.
func (d *Directory) Clear() error {
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	if err := d.fs.Remove(filepath.Join(d.path, manifestName)); err != nil {
		return err
	}
	d.mutex.Lock()
	d.manifest = Manifest{}
	d.loadErr = ErrEmpty
	d.mutex.Unlock()
	return statefile.SyncDirectory(d.fs, d.path) // The next Install deletes the generation.
}

func (d *Directory) writeGeneration(snapshot Snapshot, state raftlog.HardState) (string, error) {
	name := generationPrefix + rand.Text()
	path := filepath.Join(d.path, name)
	state.Commit = snapshot.Position.Index
	if err := d.fillGeneration(path, snapshot, state); err != nil {
		return "", errors.Join(err, d.fs.RemoveAll(path))
	}
	return name, nil
}

func (d *Directory) fillGeneration(path string, snapshot Snapshot, state raftlog.HardState) error {
	if err := d.removeUnusedGenerations(); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	partialPath := filepath.Join(path, partialName)
	if err := statefile.WriteSyncedFile(d.fs, partialPath, nil); err != nil {
		return err
	}
	logPath := filepath.Join(path, logDirectoryName)
	if err := raftlog.Create(d.fs, logPath, snapshot.Position.Index, snapshot.Position.Term, state); err != nil {
		return err
	}
	if err := d.writeState(filepath.Join(path, stateDirectoryName), snapshot); err != nil {
		return err
	}
	if err := d.fs.Remove(partialPath); err != nil {
		return err
	}
	for _, parent := range []string{path, d.path, filepath.Dir(d.path)} {
		if err := statefile.SyncDirectory(d.fs, parent); err != nil {
			return err
		}
	}
	return nil
}

// removeUnusedGenerations deletes what crashes have left. Without a manifest it keeps every complete generation,
// because one of them can be the previous content.
func (d *Directory) removeUnusedGenerations() error {
	if err := d.keepDivergedGeneration(); err != nil {
		return err
	}
	if current := d.Manifest().Generation; current != "" {
		return d.removeOthers(generationPrefix, current)
	}
	names, err := d.fs.List(d.path)
	for _, name := range names {
		path := filepath.Join(d.path, name)
		_, statErr := d.fs.Stat(filepath.Join(path, partialName))
		if statErr == nil && strings.HasPrefix(name, generationPrefix) {
			err = errors.Join(err, d.fs.RemoveAll(path))
		}
	}
	return err
}

func (d *Directory) writeState(path string, snapshot Snapshot) error {
	failureContext, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	db, err := openDatabase(path, newPebbleOptions(d.fs, fail), fail)
	if err != nil {
		return err
	}
	err = Catch(func() {
		Abort(db.ingestPairs(snapshot.Pairs))
		batch := db.pebble.NewBatch()
		defer batch.Close()
		setPosition(batch, snapshot.Position)
		Abort(batch.Set(clusterKey, snapshot.Cluster, nil))
		Abort(batch.Commit(pebble.NoSync))
		Abort(flushDatabase(failureContext, db.pebble))
	})
	return errors.Join(err, db.pebble.Close())
}
