package replica

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// BootstrapOptions is the first state of a new cluster. The seeds of its members differ only in Name.
type BootstrapOptions struct {
	Domain *protocol.Domain
	// ClusterID is random, and never used for a second cluster.
	ClusterID protocol.Hash
	Name      string
	Members   []Member
	// State is the content of the state machine's store. Nil means genesis.
	State tournament.Reader
}

// Bootstrap creates the data directory of one founding member. Nothing else creates a cluster.
func Bootstrap(dataDir string, seed BootstrapOptions) error {
	founders, err := newCluster(seed.ClusterID, seed.Members)
	if err != nil {
		return err
	}
	if founders.find(getMemberID(seed.Name)) == nil {
		return fmt.Errorf("replica %q is not one of the members", seed.Name)
	}
	record, err := json.Marshal(founders)
	if err != nil {
		return err
	}
	if seed.State == nil {
		seed.State = tournament.NewMemoryStore()
	}
	directory, err := storage.OpenDirectory(vfs.Default, dataDir)
	if err != nil {
		return err
	}
	return errors.Join(directory.Initialize(seed.Name, storage.Snapshot{
		GenesisHash: seed.Domain.GenesisHash,
		Position:    storage.Position{Index: 1, Term: 1, StateHash: seed.ClusterID},
		Cluster:     record,
		Pairs:       seed.State.Scan(nil, nil),
	}), directory.Close())
}
