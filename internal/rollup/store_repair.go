package rollup

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/statefile"
	"arbiter/internal/rollup/group"
)

// unusableStoreError is a failure to open the store or to rebuild the state from it.
type unusableStoreError struct{ error }

func (e unusableStoreError) Unwrap() error { return e.error }

// canExecuteAgain reports whether err is damage that the group's input log can repair. A log of the configured chain
// rules out a changed configuration, and a store that has not been migrated.
func (n *node) canExecuteAgain(logFS vfs.FS, err error) bool {
	_, isUnusable := errors.AsType[unusableStoreError](err)
	replication := n.settings.Replication
	if !isUnusable || errors.Is(err, ErrChainMismatch) || replication == nil || len(replication.Peers) < 2 {
		return false
	}
	chainHash := computeChainHash(n.domain.GenesisHash, &n.settings.Chain)
	return group.HasLogOfChain(logFS, string(n.settings.DataDir), chainHash)
}

// waitForDamage returns the store's unusableStoreError, or nil once ctx ends.
func (s *store) waitForDamage(ctx context.Context) error {
	select {
	case <-s.intact.Done():
	case <-ctx.Done():
	}
	return context.Cause(s.intact)
}

// moveStoreAside keeps the first damaged store and the latest one. Those in between were executed from the group's log.
func (n *node) moveStoreAside(fs vfs.FS, cause error) error {
	dataDir, name := string(n.settings.DataDir), databaseName+".damaged"
	if _, err := fs.Stat(filepath.Join(dataDir, name)); err == nil {
		name += ".latest"
		if err := fs.RemoveAll(filepath.Join(dataDir, name)); err != nil {
			return err
		}
	}
	damagedPath, err := statefile.Quarantine(fs, filepath.Join(dataDir, databaseName), name)
	n.runtime.Logger.Error("the chain store is unusable, so the chain is executed again",
		"kept_in", damagedPath, "error", cause)
	return err
}
