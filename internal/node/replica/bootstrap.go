package replica

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// BootstrapOptions is the first state of a new cluster. The options of its members differ only in Name.
type BootstrapOptions struct {
	Domain *protocol.Domain
	// ClusterID is random, and never used for a second cluster.
	ClusterID protocol.Hash
	Name      string
	Members   []Member
	// State is the content of the state machine's store. Nil means genesis.
	State tournament.Reader
	// ContinuesChain closes the list of releases of the genesis state, also if the anchor block is 0.
	ContinuesChain bool
	// SignerChanges is the history of a restored cluster's signers. Its later versions are at least MinSignerVersion,
	// which must exceed every version that the lost cluster can have used.
	SignerChanges    []protocol.SignerChange
	MinSignerVersion protocol.Uint64
}

// Bootstrap creates the data directory of one founding member. Nothing else creates a cluster.
func Bootstrap(dataDir string, options BootstrapOptions) error {
	return bootstrapDirectory(vfs.Default, dataDir, options)
}

func bootstrapDirectory(fs vfs.FS, dataDir string, options BootstrapOptions) error {
	initialMembers, err := membership.New(options.ClusterID, options.Members)
	if err != nil {
		return err
	}
	if initialMembers.FindMember(membership.ComputeID(options.Name)) == nil {
		return fmt.Errorf("replica %q is not one of the members", options.Name)
	}
	if len(options.SignerChanges) > 0 {
		initialMembers = initialMembers.InheritSigners(options.SignerChanges, options.MinSignerVersion)
	}
	record, err := initialMembers.Encode()
	if err != nil {
		return err
	}
	if options.State == nil {
		options.State = tournament.NewMemoryStore()
		if options.ContinuesChain {
			options.State = tournament.NewContinuedState(options.Domain)
		}
	}
	directory, err := storage.OpenDirectory(fs, dataDir)
	if err != nil {
		return err
	}
	directory.StopWaiting() // A command reports a full disk.
	return errors.Join(directory.Initialize(options.Name, storage.Snapshot{
		GenesisHash: options.Domain.GenesisHash,
		Position:    storage.Position{Index: 1, Term: 1, StateHash: options.ClusterID},
		Cluster:     record,
		Pairs:       options.State.Scan(nil, nil),
	}), directory.Close())
}
