package monitor

import (
	"context"
	"maps"
	"sync"

	"arbiter/internal/platform/atomicfile"
	"arbiter/protocol"
)

// verifiedGames implements l1.GameRecord. It is safe for concurrent use, and only saveRoots waits for the disk.
type verifiedGames struct {
	// The goroutine of saveRoots owns file and saved.
	file  atomicfile.JSONFile[rootsByBlock]
	saved rootsByBlock

	mutex sync.Mutex
	roots rootsByBlock
}

type rootsByBlock = map[protocol.Uint64]protocol.Hash

func loadVerifiedGames(m *monitor) *verifiedGames {
	g := &verifiedGames{file: newStateFile[rootsByBlock](m, "verified_games"), roots: rootsByBlock{}}
	saved, err := g.file.LoadValue()
	if err != nil {
		m.Logger.Warn("ignoring the record of verified games", "error", err)
		return g
	}
	g.saved = saved
	maps.Copy(g.roots, saved)
	return g
}

// HasRoot implements l1.GameRecord.
func (g *verifiedGames) HasRoot(l2BlockNumber protocol.Uint64, root protocol.Hash) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	verified, exists := g.roots[l2BlockNumber]
	return exists && verified == root
}

// AddRoot implements l1.GameRecord.
func (g *verifiedGames) AddRoot(l2BlockNumber protocol.Uint64, root protocol.Hash) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.roots[l2BlockNumber] = root
}

func (g *verifiedGames) saveRoots(context.Context) error {
	g.mutex.Lock()
	roots := maps.Clone(g.roots)
	g.mutex.Unlock()
	if maps.Equal(roots, g.saved) {
		return nil
	}
	if err := g.file.SaveValue(roots); err != nil {
		return err
	}
	g.saved = roots
	return nil
}
