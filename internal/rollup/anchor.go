package rollup

import (
	"errors"
	"fmt"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// formatShape returns the fields of a genesis that a new deployment of the same chain must keep.
func formatShape(genesis *protocol.Genesis) string {
	return fmt.Sprintf("chain_id=%d blocks_per_epoch=%d blocks_per_segment=%d",
		genesis.ChainID, genesis.BlocksPerEpoch, genesis.BlocksPerSegment)
}

func (s *store) saveShape() error {
	return s.writeJSON(prefixShape, formatShape(s.genesis))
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
func (s *store) checkContinuation() error {
	genesis := s.genesis
	var shape string
	if err := s.readJSON([]byte{prefixShape}, &shape); err != nil {
		return err
	}
	if shape == "" {
		return errors.New("start this version once with the former genesis file")
	}
	if shape != formatShape(genesis) {
		return fmt.Errorf("the chain has %s, the genesis file has %s", shape, formatShape(genesis))
	}
	anchor, err := s.readBlock(s.makeBlockKey(genesis.AnchorBlock))
	if err != nil {
		return fmt.Errorf("anchor block %d: %w", genesis.AnchorBlock, err)
	}
	_, err = s.readBytes(s.makeLedgerKey(genesis.AnchorBlock, 0))
	if errors.Is(err, errNotFound) {
		return fmt.Errorf("the epoch after anchor block %d is pruned, so no agent could settle it: "+
			"use the data_dir of another node, or a later anchor", genesis.AnchorBlock)
	}
	return errors.Join(err, checkAnchor(genesis, anchor))
}
