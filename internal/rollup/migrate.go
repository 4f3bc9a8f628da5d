package rollup

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/platform/datadir"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// acceptorState is the part of a value under prefixRecord that the migration reads.
type acceptorState struct {
	// Name is empty for a node without [replication].
	Name           string          `json:"name"`
	GenesisHash    protocol.Hash   `json:"genesisHash"`
	IsTrusted      bool            `json:"isTrusted"`
	CommittedBlock protocol.Uint64 `json:"committedBlock"`
	// Accepted is the last proposal, which another node may know to be committed.
	Accepted struct {
		Term struct {
			Number uint64 `json:"number"`
			Leader string `json:"leader"`
		} `json:"term"`
		Version uint64 `json:"version"`
		Inputs  []struct {
			Block        protocol.Uint64 `json:"block"`
			Transactions [][]byte        `json:"transactions"`
		} `json:"inputs"`
		LastBlock protocol.Uint64 `json:"lastBlock"`
		Members   []struct {
			Name    string `json:"name"`
			Address string `json:"address"`
		} `json:"members"`
		// IsInitial means that no sequencer had published the proposal.
		IsInitial bool `json:"isInitial"`
	} `json:"accepted"`
}

func computeChainHash(genesisHash protocol.Hash, config *ChainConfig) protocol.Hash {
	return crypto.Keccak256Hash(genesisHash[:], formatChainConfig(config))
}

// migrateDirectory prepares a directory with an older format or another genesis. It changes nothing that an earlier
// version reads, so that version can still use the directory after a refusal or a crash.
func migrateDirectory(fs vfs.FS, settings *Config, domain *protocol.Domain, stored datadir.Pin) (err error) {
	directory := string(settings.DataDir)
	store, err := openStore(fs, directory, &domain.Genesis, &settings.Chain)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.close()) }()
	if err := store.checkChainConfig(); err != nil && !errors.Is(err, errNotFound) {
		return err
	}
	if stored.GenesisHash != domain.GenesisHash {
		if err := store.checkContinuation(); err != nil {
			return fmt.Errorf("genesis is %s, and the chain cannot continue under %s: %w",
				stored.GenesisHash, domain.GenesisHash, err)
		}
	}
	if stored.FormatVersion != 2 {
		return nil // Version 1 has only executed blocks.
	}
	seed, err := store.convertAcceptorState(directory)
	if err != nil {
		return err
	}
	return group.SaveSeed(directory, seed)
}

// convertAcceptorState returns the members and the unexecuted inputs of a store of format version 2.
func (s *store) convertAcceptorState(directory string) (*grouppb.Seed, error) {
	var state acceptorState
	var marker datadir.Marker
	err := errors.Join(s.readJSON([]byte{prefixRecord}, &state), s.readJSON([]byte{prefixMarker}, &marker))
	if err != nil {
		return nil, err
	}
	accepted := &state.Accepted
	seed := &grouppb.Seed{
		CommittedBlock: uint64(state.CommittedBlock), LastBlock: uint64(accepted.LastBlock),
		Position: fmt.Sprintf("%020d %s %020d", accepted.Term.Number, accepted.Term.Leader, accepted.Version),
	}
	if state.Name != "" && !accepted.IsInitial {
		seed.Name = state.Name
		seed.ChainHash = computeChainHash(state.GenesisHash, s.config).Bytes()
		seed.Members = map[string]string{}
		for _, member := range accepted.Members {
			seed.Members[member.Name] = member.Address
			seed.Shared = seed.GetShared() || member.Name != state.Name
		}
		seed.Intact = state.IsTrusted && marker.Verify(directory, filepath.Join(directory, databaseName)) == nil
	}
	seed.Inputs, err = s.readUnexecutedInputs()
	for _, inputs := range accepted.Inputs {
		if inputs.Block > state.CommittedBlock {
			uncommitted := &grouppb.BlockInputs{Block: uint64(inputs.Block), Transactions: inputs.Transactions}
			seed.Inputs = append(seed.Inputs, uncommitted)
		}
	}
	return seed, err
}

// readUnexecutedInputs also reads prefixMessages, to which an interrupted snapshot has moved some of them.
func (s *store) readUnexecutedInputs() (found []*grouppb.BlockInputs, err error) {
	head, err := s.readBlock([]byte{prefixHead})
	if err != nil && !errors.Is(err, errNotFound) {
		return nil, err
	}
	collect := func(inputs *grouppb.BlockInputs) bool {
		found = append(found, inputs)
		return true
	}
	movedErr := s.scanTransactions(prefixMessages, head.Number, collect)
	pendingErr := s.scanTransactions(prefixInputs, head.Number, collect)
	return found, errors.Join(movedErr, pendingErr)
}
