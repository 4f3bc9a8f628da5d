package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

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
	staging, err := d.StageSnapshot(snapshot)
	if err != nil {
		return err
	}
	if err := staging.complete(raftlog.HardState{Term: snapshot.Position.Term}); err != nil {
		return err
	}
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	return d.saveManifest(Manifest{GenesisHash: snapshot.GenesisHash, Name: name, Generation: staging.name})
}

// Install is StageSnapshot and Staging.Commit.
func (d *Directory) Install(snapshot Snapshot, state raftlog.HardState, change func(*Manifest)) error {
	staging, err := d.StageSnapshot(snapshot)
	if err != nil {
		return err
	}
	return staging.Commit(state, change)
}

// Commit closes s, atomically makes it the directory's state with an empty log, and applies change to the manifest.
// The previous content stays until the new one is durable. No Store may be open.
func (s *Staging) Commit(state raftlog.HardState, change func(*Manifest)) error {
	if err := s.complete(state); err != nil {
		return err
	}
	d := s.directory
	previous := d.Manifest()
	if err := d.Update(func(manifest *Manifest) {
		manifest.GenesisHash = s.snapshot.GenesisHash
		manifest.Generation = s.name
		manifest.UntrustedReason = ""
		manifest.HashMismatches = nil
		// An earlier version records a divergence only by its wall-clock time.
		if previous.DivergedGeneration == "" && previous.DivergedAt.After(previous.RecoveredAt) {
			manifest.DivergedGeneration = previous.Generation
		}
		change(manifest)
	}); err != nil {
		return err
	}
	d.isVerified.Store(true)
	return d.removeUnusedGenerations()
}

// keepDivergedGeneration keeps each state that other voters contradicted. After an undetected rollback of another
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

// removeUnusedGenerations deletes what crashes have left. Without a manifest it keeps every complete generation,
// because one of them can be the previous content.
func (d *Directory) removeUnusedGenerations() error {
	if err := d.keepDivergedGeneration(); err != nil {
		return err
	}
	if current := d.Manifest().Generation; current != "" {
		return d.removeOthers(generationPrefix, current)
	}
	names, err := d.listPartialGenerations()
	for _, name := range names {
		err = errors.Join(err, d.fs.RemoveAll(filepath.Join(d.path, name)))
	}
	return err
}

func (d *Directory) listPartialGenerations() ([]string, error) {
	names, err := d.fs.List(d.path)
	return slices.DeleteFunc(names, func(name string) bool {
		_, statErr := d.fs.Stat(filepath.Join(d.path, name, partialName))
		return statErr != nil || !strings.HasPrefix(name, generationPrefix)
	}), err
}

// DiscardStaging deletes what an interrupted StagePatch has kept. No Staging may be open.
func (d *Directory) DiscardStaging() error { return d.removeUnusedGenerations() }
