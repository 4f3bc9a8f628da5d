package rollup

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// formatShape returns the fields of a genesis that a new deployment of the same chain must keep.
func formatShape(genesis *protocol.Genesis) string {
	return fmt.Sprintf("chain_id=%d blocks_per_epoch=%d blocks_per_segment=%d",
		genesis.ChainID, genesis.BlocksPerEpoch, genesis.BlocksPerSegment)
}

func (s *store) saveShape() error {
	return s.writeJSON(map[string]any{string(prefixShape): formatShape(s.genesis)}, pebble.Sync)
}

// checkAnchor returns an ErrChainMismatch if block is the genesis's anchor block and has another output root.
func checkAnchor(genesis *protocol.Genesis, block *chain.Block) error {
	if block.Number != genesis.AnchorBlock || block.ComputeOutputRoot() == genesis.GenesisRoot {
		return nil
	}
	return fmt.Errorf("%w: [chain] and data_dir give block %d the output root %s, the genesis file has %s",
		ErrChainMismatch, block.Number, block.ComputeOutputRoot(), genesis.GenesisRoot)
}

// checkContinuation returns nil if the chain that another deployment left in data_dir can continue under genesis.
func checkContinuation(fs vfs.FS, settings *Config, genesis *protocol.Genesis) (err error) {
	store, err := openStore(fs, string(settings.DataDir), genesis, &settings.Chain)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.close()) }()
	var shape string
	if err := store.readJSON([]byte{prefixShape}, &shape); err != nil {
		return err
	}
	if shape == "" {
		return errors.New("start this release once with the former genesis file")
	}
	if shape != formatShape(genesis) {
		return fmt.Errorf("the chain has %s, the genesis file has %s", shape, formatShape(genesis))
	}
	anchor, err := store.readBlock(store.makeBlockKey(genesis.AnchorBlock))
	if err != nil {
		return fmt.Errorf("anchor block %d: %w", genesis.AnchorBlock, err)
	}
	_, err = store.readBytes(store.makeLedgerKey(genesis.AnchorBlock, 0))
	if errors.Is(err, errNotFound) {
		return fmt.Errorf("the epoch after anchor block %d is pruned, so no agent could settle it: "+
			"use the data_dir of another node, or a later anchor", genesis.AnchorBlock)
	}
	return errors.Join(err, checkAnchor(genesis, anchor))
}
