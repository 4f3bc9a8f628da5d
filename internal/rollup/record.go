package rollup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/inputlog"
)

// markerInterval bounds the age of a copy that can be written over a crashed node's files without changing its marker.
const markerInterval = 5 * time.Second

func (s *store) getHeadID() opstack.BlockID {
	head := s.head.Load()
	return opstack.BlockID{Hash: head.Hash, Number: uint64(head.Number)}
}

// loadRecord returns the input log's record for the named node. A node without [replication] has the name "", and
// peers then lists only that name.
func (s *store) loadRecord(name string, peers map[string]string) (inputlog.Record, error) {
	// These defaults describe an empty store or one of format version 1.
	head := s.head.Load().Number
	stored := storedRecord{Record: inputlog.Record{CommittedBlock: head, Accepted: inputlog.State{
		Page:      inputlog.Page{LastBlock: head},
		BaseBlock: head,
	}}}
	if err := s.readJSON([]byte{prefixRecord}, &stored); err != nil {
		return inputlog.Record{}, err
	}
	record := stored.Record
	isInGroup := record.Name != "" && stored.GenesisHash == s.genesis.Hash() && !record.Accepted.IsInitial
	isAlone := len(record.Accepted.Members) == 1 && record.Accepted.HasMember(record.Name)
	if name == "" && isInGroup && !isAlone {
		return record, fmt.Errorf("%w: data_dir belongs to %s of a group of nodes, and [replication] is missing",
			ErrChainMismatch, record.Name)
	}
	if record.Name == "" {
		// The terms of a node that ran alone only count its starts. A longer chain gets a later position.
		record.Accepted.Position = inputlog.Position{Version: uint64(record.Accepted.LastBlock)}
	}
	if name == "" || !isInGroup {
		record.IsTrusted = false
		record.Accepted.IsInitial = true
		record.Accepted.LeaderHead = s.getHeadID()
		record.Accepted.Members = nil
		for _, peer := range slices.Sorted(maps.Keys(peers)) {
			record.Accepted.Members = append(record.Accepted.Members, inputlog.Member{Name: peer, Address: peers[peer]})
		}
	}
	record.IsTrusted = record.IsTrusted && record.Name == name
	record.Name = name
	return record, nil
}

// copyGuard detects that a data directory is a copy, which may lack what the node has acknowledged since.
type copyGuard struct {
	store     *store
	directory string
	marker    datadir.Marker
}

// checkRecord stores record, as untrusted if the directory is a copy, and only then replaces the marker.
func (g *copyGuard) checkRecord(record *inputlog.Record, logger *slog.Logger) error {
	if err := g.store.readJSON([]byte{prefixMarker}, &g.marker); err != nil {
		return err
	}
	err := g.marker.Verify(g.directory, filepath.Join(g.directory, databaseName))
	if errors.Is(err, datadir.ErrCopied) {
		logger.Warn("data_dir is a copy; the node counts toward no majority until it has caught up")
		record.IsTrusted = false
	} else if err != nil {
		return err
	}
	if err := g.store.Save(*record, nil, true); err != nil {
		return err
	}
	return g.replaceMarker()
}

func (g *copyGuard) replaceMarker() error {
	marker, err := datadir.CreateMarker(vfs.Default, g.directory, filepath.Join(g.directory, databaseName))
	if err != nil {
		return err
	}
	if err := g.store.writeJSON(map[string]any{string(prefixMarker): marker}, pebble.Sync); err != nil {
		return err
	}
	if g.marker.Name != "" {
		_ = os.Remove(filepath.Join(g.directory, g.marker.Name)) // A copy may lack the file.
	}
	g.marker = marker
	return nil
}

// replaceMarkers replaces the marker periodically, and once more when ctx ends.
func (g *copyGuard) replaceMarkers(ctx context.Context) error {
	for ctx.Err() == nil {
		service.Sleep(ctx, markerInterval)
		if err := g.replaceMarker(); err != nil {
			return err
		}
	}
	return nil
}
