package opstack

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"arbiter/protocol"
)

// RollupConfig is the part of the result of optimism_rollupConfig that identifies a chain.
type RollupConfig struct {
	L1ChainID uint64           `json:"l1_chain_id"`
	L2ChainID ChainID          `json:"l2_chain_id"`
	Portal    protocol.Address `json:"deposit_contract_address"`
}

// ChainID is zero if the node gives a name instead of a number, as kona-node does for a well-known chain.
type ChainID uint64

// UnmarshalJSON implements json.Unmarshaler.
func (id *ChainID) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		return nil
	}
	return json.Unmarshal(data, (*uint64)(id))
}

// ChainDescription is what a new deployment needs to know about an existing chain.
type ChainDescription struct {
	RollupConfig
	// FinalizedBlock is the last block that a majority of the nodes has finalized.
	FinalizedBlock protocol.Uint64
}

// DescribeChain returns an error unless every node answers and follows the same chain, because a wrong URL would use
// up the one fault that a deployment tolerates.
func (c *Client) DescribeChain(ctx context.Context) (chain ChainDescription, err error) {
	var finalizedBlocks []protocol.Uint64
	for index, node := range c.nodes {
		var config RollupConfig
		if err := node.callMethod(ctx, &config, "optimism_rollupConfig"); err != nil {
			return chain, err
		}
		config.L2ChainID = cmp.Or(config.L2ChainID, chain.L2ChainID)
		chain.L2ChainID = cmp.Or(chain.L2ChainID, config.L2ChainID)
		if index > 0 && config != chain.RollupConfig {
			return chain, fmt.Errorf("%s follows %+v, but %s follows %+v", node, config, c.nodes[0], chain.RollupConfig)
		}
		chain.RollupConfig = config
		block, err := node.getFinalizedBlock(ctx)
		if err != nil {
			return chain, err
		}
		finalizedBlocks = append(finalizedBlocks, block)
	}
	slices.Sort(finalizedBlocks)
	chain.FinalizedBlock = finalizedBlocks[len(c.nodes)-protocol.Majority(len(c.nodes))]
	return chain, nil
}

// GetAnchorRoot returns the output root of a block that a majority of the nodes has finalized. It returns an error if
// any node has finalized another.
func (c *Client) GetAnchorRoot(ctx context.Context, block protocol.Uint64) (protocol.Hash, error) {
	root, err := QueryMajority(ctx, c, func(ctx context.Context, node *Node) (protocol.Hash, error) {
		return node.getOutputRoot(ctx, block)
	})
	if err != nil {
		return root, err
	}
	for _, node := range c.nodes {
		actual, err := node.getOutputRoot(ctx, block)
		if err == nil && actual != root {
			err = fmt.Errorf("%s has root %s at block %d, but the majority has %s", node, actual, block, root)
		}
		if err != nil && !errors.Is(err, ErrLagging) && !isUnexplained(err) {
			return root, err
		}
	}
	return root, nil
}

// CheckAnchor returns an error unless a majority of the nodes has the genesis root at the anchor block. A node that has
// pruned that block counts as having it, unless it reports another chain ID.
func (c *Client) CheckAnchor(ctx context.Context) error {
	_, err := QueryMajority(ctx, c, func(ctx context.Context, node *Node) (struct{}, error) {
		return struct{}{}, node.checkAnchor(ctx)
	})
	return err
}

func (n *Node) checkAnchor(ctx context.Context) error {
	root, err := n.GetEpochRoot(ctx, 0)
	if errors.Is(err, ErrPruned) {
		return n.checkChainID(ctx, n.genesis.ChainID)
	}
	if err == nil && root != n.genesis.GenesisRoot {
		return fmt.Errorf("%w: %s follows another chain: it has root %s at anchor block %d, expected %s",
			ErrUnknown, n, root, n.genesis.AnchorBlock, n.genesis.GenesisRoot)
	}
	return err
}

func (n *Node) checkChainID(ctx context.Context, expected protocol.Uint64) error {
	var config RollupConfig
	err := n.callMethod(ctx, &config, "optimism_rollupConfig")
	switch {
	case isMethodRefused(err):
		return nil
	case err == nil && config.L2ChainID != 0 && config.L2ChainID != ChainID(expected):
		return fmt.Errorf("%w: %s follows another chain: it has chain ID %d, expected %d",
			ErrUnknown, n, config.L2ChainID, expected)
	}
	return err
}

// ListFinalizedSeals returns a seal for each epoch after sealedEpoch that a majority of the nodes has finalized, up to
// limit. Its inputs root is the hash of one of those nodes' finalized L1 block. The error wraps ErrLagging if no
// majority has finalized sealedEpoch itself. A node of another chain casts no vote for a new epoch.
func (c *Client) ListFinalizedSeals(ctx context.Context, sealedEpoch, limit protocol.Uint64) ([]protocol.Seal, error) {
	hasSameEpoch := func(a, b protocol.Seal) bool { return a.Epoch == b.Epoch }
	listSeals := func(ctx context.Context, node *Node) (seals []protocol.Seal, err error) {
		status, err := node.GetSyncStatus(ctx)
		if err != nil {
			return nil, err
		}
		finalizedBlock := protocol.Uint64(status.FinalizedL2.Number)
		lastEpoch := min(countCompleteEpochs(c.genesis, finalizedBlock), sealedEpoch+limit)
		if lastEpoch < sealedEpoch {
			return nil, fmt.Errorf("%s: %w", node, newLaggingError(sealedEpoch, finalizedBlock))
		}
		// A finalized head is only a number. That of a longer chain would seal epochs that no honest agent can judge.
		if lastEpoch > sealedEpoch {
			if err := node.checkAnchor(ctx); err != nil {
				return nil, err
			}
			if status.FinalizedL1.Hash == (protocol.Hash{}) { // As after a restart of op-node, until it has polled L1.
				return nil, fmt.Errorf("%s reports no finalized L1 block", node)
			}
		}
		for epoch := sealedEpoch + 1; epoch <= lastEpoch; epoch++ {
			seals = append(seals, protocol.Seal{Epoch: epoch, InputsRoot: status.FinalizedL1.Hash})
		}
		return seals, nil
	}
	// A node without a new epoch casts no vote here. Its answer would end the query before that of a slower node.
	seals, err := QueryMajorityList(ctx, c, hasSameEpoch,
		func(ctx context.Context, node *Node) ([]protocol.Seal, error) {
			seals, err := listSeals(ctx, node)
			if len(seals) == 0 {
				return nil, cmp.Or(err, ErrLagging)
			}
			return seals, nil
		})
	if err == nil || ctx.Err() != nil {
		return seals, err
	}
	_, err = QueryMajority(ctx, c, func(ctx context.Context, node *Node) (struct{}, error) {
		_, err := listSeals(ctx, node)
		return struct{}{}, err
	})
	return nil, err
}
