package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/statefile"
)

// maxConcurrentSyncs lets the file system combine the syncs of a base's files.
const maxConcurrentSyncs = 16

// Staging is the generation that receives a snapshot. The manifest does not name it before Commit, so it has no effect
// until then. A directory has at most one. Its owner must call Commit or Close.
type Staging struct {
	directory *Directory
	name      string
	// snapshot is the header of the state that the generation holds.
	snapshot Snapshot
	db       *database
	// reader resolves references in the segments that the generation shares with its base.
	reader reader
	// failureContext is cancelled with the first failure of db.
	failureContext context.Context
	fail           context.CancelCauseFunc
}

// StageSnapshot writes a whole snapshot to a new generation, which it deletes after an error.
func (d *Directory) StageSnapshot(snapshot Snapshot) (*Staging, error) {
	s, err := d.createStaging("")
	if err != nil {
		return nil, err
	}
	s.snapshot = snapshot
	loader := s.db.newTableLoader(0)
	err = Catch(func() {
		for key, value := range snapshot.Pairs {
			loader.setPair(key, value)
		}
	})
	if err := errors.Join(err, loader.finishTables()); err != nil {
		return nil, errors.Join(err, s.Close(), d.fs.RemoveAll(s.getPath()))
	}
	return s, nil
}

// openBase returns the best base for a patch that can be opened: the generation of an interrupted patch, a clone of the
// current generation, or an empty one.
func (d *Directory) openBase() (*Staging, error) {
	if d.hasUnusableBase.Load() {
		s, err := d.createStaging("")
		d.hasUnusableBase.Store(err != nil)
		return s, err
	}
	if names, _ := d.listPartialGenerations(); len(names) > 0 {
		if s, err := d.openStaging(names[0], true); err == nil {
			return s, nil
		}
	}
	if current := d.Manifest().Generation; current != "" {
		if s, err := d.createStaging(current); err == nil {
			return s, nil
		}
	}
	return d.createStaging("")
}

// createStaging clones the generation baseName, or starts empty if that is "".
func (d *Directory) createStaging(baseName string) (*Staging, error) {
	if err := d.removeUnusedGenerations(); err != nil {
		return nil, err
	}
	name := generationPrefix + rand.Text()
	path := filepath.Join(d.path, name)
	err := Catch(func() {
		Abort(d.fs.MkdirAll(path, 0o700))
		// The content makes a full disk fail here, and not in Pebble, which would end the process.
		Abort(statefile.WriteSyncedFile(d.fs, filepath.Join(path, partialName), []byte(baseName+"\n")))
		for _, part := range []string{stateDirectoryName, logDirectoryName} {
			Abort(d.fs.MkdirAll(filepath.Join(path, part), 0o700))
			if baseName != "" {
				d.cloneFiles(filepath.Join(d.path, baseName, part), filepath.Join(path, part))
			}
		}
	})
	var s *Staging
	if err == nil {
		s, err = d.openStaging(name, baseName != "")
	}
	if err != nil {
		return nil, errors.Join(err, d.fs.RemoveAll(path))
	}
	return s, nil
}

// cloneFiles links the tables and the segments, whose referenced bytes never change, and copies Pebble's other files.
func (d *Directory) cloneFiles(sourceDirectory, targetDirectory string) {
	names, err := d.fs.List(sourceDirectory)
	Abort(err)
	for _, name := range names {
		source, target := filepath.Join(sourceDirectory, name), filepath.Join(targetDirectory, name)
		if isImmutable(name) {
			Abort(vfs.LinkOrCopy(d.fs, source, target))
		} else if filepath.Base(sourceDirectory) == stateDirectoryName {
			Abort(vfs.Copy(d.fs, source, target))
		}
	}
}

func isImmutable(name string) bool {
	return strings.HasSuffix(name, tableSuffix) || strings.HasSuffix(name, raftlog.SegmentSuffix)
}

func (d *Directory) openStaging(name string, hasDatabase bool) (*Staging, error) {
	s := &Staging{directory: d, name: name}
	statePath := s.getPath(stateDirectoryName)
	names, err := d.fs.List(statePath)
	for _, name := range names {
		if strings.HasPrefix(name, ingestPrefix) {
			err = errors.Join(err, d.fs.Remove(filepath.Join(statePath, name)))
		}
	}
	if err != nil {
		return nil, err
	}
	s.failureContext, s.fail = context.WithCancelCause(context.Background())
	options := newPebbleOptions(d.fs, s.fail)
	options.ErrorIfNotExists = hasDatabase
	if s.db, err = openDatabase(statePath, options, s.fail); err != nil {
		s.fail(err)
		return nil, err
	}
	s.reader = reader{s.db.getReader, raftlog.OpenSegments(d.fs, s.getPath(logDirectoryName))}
	return s, nil
}

func (s *Staging) getPath(elements ...string) string {
	return filepath.Join(s.directory.path, s.name, filepath.Join(elements...))
}

// GetSnapshot returns the staged state. Its Pairs are readable until Commit or Close.
func (s *Staging) GetSnapshot() Snapshot {
	snapshot := s.snapshot
	snapshot.Pairs = s.reader.Scan(nil, nil)
	return snapshot
}

// secureBase makes the generation's present files durable, and verifies its tables. The base can be a copy that nobody
// has synced, or have damage in a block that no scan reads.
func (s *Staging) secureBase(ctx context.Context) {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	var listErr error
	for _, part := range []string{stateDirectoryName, logDirectoryName} {
		names, err := s.directory.fs.List(s.getPath(part))
		listErr = errors.Join(listErr, err)
		for _, name := range names {
			if !isImmutable(name) || ctx.Err() != nil {
				continue
			}
			syncs.Go(func() error {
				// A compaction can have replaced a table.
				if err := s.directory.syncFile(s.getPath(part, name)); !errors.Is(err, os.ErrNotExist) {
					return err
				}
				return nil
			})
		}
	}
	syncs.Go(func() error {
		return statefile.SyncDirectory(s.directory.fs, s.getPath(logDirectoryName))
	})
	syncs.Go(s.syncParents)
	Abort(errors.Join(listErr, syncs.Wait()))
	Abort(s.db.verifyTables(ctx, 1, math.MaxUint64))
}

func (s *Staging) syncParents() error {
	for _, parent := range []string{s.getPath(), s.directory.path, filepath.Dir(s.directory.path)} {
		if err := statefile.SyncDirectory(s.directory.fs, parent); err != nil {
			return err
		}
	}
	return nil
}

// complete closes s, and makes it a durable generation with an empty log.
func (s *Staging) complete(state raftlog.HardState) error {
	d, position := s.directory, s.snapshot.Position
	state.Commit = position.Index
	err := Catch(func() {
		batch := s.db.pebble.NewBatch()
		defer batch.Close()
		setPosition(batch, position)
		Abort(batch.Set(clusterKey, s.snapshot.Cluster, nil))
		Abort(batch.Commit(pebble.NoSync))
		Abort(flushDatabase(s.failureContext, s.db.pebble))
	})
	if err = errors.Join(err, s.Close()); err == nil {
		err = Catch(func() {
			Abort(raftlog.Create(d.fs, s.getPath(logDirectoryName), position.Index, position.Term, state))
			Abort(d.fs.Remove(s.getPath(partialName)))
			Abort(s.syncParents())
		})
	}
	if err != nil {
		d.hasUnusableBase.Store(true)
		return errors.Join(err, d.fs.RemoveAll(s.getPath()))
	}
	return nil
}

// Close keeps the generation as the base of the next patch. It does nothing after Commit or another Close.
func (s *Staging) Close() error {
	db := s.db
	if db == nil {
		return nil
	}
	s.db = nil
	s.fail(errClosed)
	return errors.Join(db.pebble.Close(), s.reader.log.Close())
}
