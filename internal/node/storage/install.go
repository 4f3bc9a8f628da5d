package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
)

const (
	generationPrefix = "generation-"
	installBatchSize = 1 << 20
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
	generation, err := d.writeGeneration(snapshot, HardState{Term: snapshot.Position.Term})
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.saveManifest(Manifest{GenesisHash: snapshot.GenesisHash, Name: name, Generation: generation})
}

// Install atomically replaces the state with a snapshot, empties the log and applies change to the manifest.
// The previous content stays until the new one is durable. No Store may be open.
func (d *Directory) Install(snapshot Snapshot, state HardState, change func(*Manifest)) error {
	generation, err := d.writeGeneration(snapshot, state)
	if err != nil {
		return err
	}
	if err := d.Update(func(manifest *Manifest) {
		manifest.GenesisHash, manifest.Generation, manifest.Suspicion = snapshot.GenesisHash, generation, ""
		change(manifest)
	}); err != nil {
		return err
	}
	return d.removeOthers(generationPrefix, generation)
}

func (d *Directory) writeGeneration(snapshot Snapshot, state HardState) (string, error) {
	name := generationPrefix + rand.Text()
	path := filepath.Join(d.path, name)
	state.Commit = snapshot.Position.Index
	if err := Catch(func() {
		if current := d.Manifest().Generation; current != "" {
			// A crash can have left a partial generation.
			Abort(d.removeOthers(generationPrefix, current))
		}
		Abort(createLog(d.fs, filepath.Join(path, logDirectoryName), snapshot.Position, state))
		Abort(d.writeState(filepath.Join(path, stateDirectoryName), snapshot))
		for _, parent := range []string{path, d.path, filepath.Dir(d.path)} {
			Abort(syncDirectory(d.fs, parent))
		}
	}); err != nil {
		return "", errors.Join(err, d.fs.RemoveAll(path))
	}
	return name, nil
}

func (d *Directory) writeState(path string, snapshot Snapshot) error {
	db, err := pebble.Open(path, newPebbleOptions(d.fs, func(error) {}))
	if err != nil {
		return err
	}
	err = Catch(func() {
		batch := db.NewBatch()
		defer batch.Close()
		for key, value := range snapshot.Pairs {
			if setTagged(batch, key, tagInline, value); batch.Len() >= installBatchSize {
				Abort(batch.Commit(pebble.NoSync))
				batch.Reset()
			}
		}
		setPosition(batch, snapshot.Position)
		Abort(batch.Set(clusterKey, snapshot.Cluster, nil))
		Abort(batch.Commit(pebble.NoSync))
		Abort(db.Flush())
	})
	return errors.Join(err, db.Close())
}
