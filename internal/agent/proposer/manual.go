package proposer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// ReadCheckpoints returns the checkpoints of the epoch after parent on which a majority of the rollup nodes agrees.
// It serves a single proposal, without a running Proposer.
func ReadCheckpoints(
	ctx context.Context, arbiter *client.Client, rollup *opstack.Client, parent *protocol.Claim,
) ([]protocol.Hash, error) {
	epoch, err := arbiter.GetEpoch(ctx, parent.Epoch+1)
	if err != nil {
		return nil, err
	}
	if epoch.InputsRoot == nil {
		return nil, protocol.Errorf(protocol.ReasonEpochNotSealed, "epoch %d has no seal yet", epoch.Epoch)
	}
	readCheckpoints := func(ctx context.Context, node *opstack.Node) ([][]protocol.Hash, error) {
		checkpoints, err := readSealedCheckpoints(ctx, arbiter, node, parent, *epoch.InputsRoot)
		return [][]protocol.Hash{checkpoints}, err
	}
	epochs, err := opstack.QueryMajorityList(ctx, rollup, slices.Equal, readCheckpoints)
	if err != nil {
		return nil, err
	}
	return epochs[0], nil
}

// CheckRootUnresolved refuses the file of an earlier epoch. The default parent moves with each resolution, so a
// repeated command would otherwise propose that file for a later epoch, and forfeit the balance.
func CheckRootUnresolved(ctx context.Context, arbiter *client.Client, root protocol.Hash) error {
	for epoch, err := range client.IterateItems(ctx, arbiter.GetEpochs, 1) {
		if err != nil || epoch.Root == nil {
			return err
		}
		if *epoch.Root == root {
			return protocol.Errorf(protocol.ReasonEpochResolved,
				"--checkpoints ends with the root to which epoch %d has resolved, so this run has sent nothing; "+
					"to propose the file for another epoch, add --parent", epoch.Epoch)
		}
	}
	return nil
}

// readSealedCheckpoints refuses a node of another chain, whose checkpoints would forfeit the bond.
func readSealedCheckpoints(
	ctx context.Context, arbiter *client.Client, node *opstack.Node, parent *protocol.Claim, seal protocol.Hash,
) ([]protocol.Hash, error) {
	epochs, err := node.GetEpochs(ctx, parent.Epoch+1, 1)
	if err != nil {
		return nil, err
	}
	root, err := node.GetEpochRoot(ctx, parent.Epoch)
	if errors.Is(err, opstack.ErrPruned) {
		root, err = parent.Root, checkParentCertified(ctx, arbiter, parent)
	}
	inputsRoot := epochs[0].InputsRoot
	switch {
	case err != nil:
		return nil, err
	case root != parent.Root:
		return nil, fmt.Errorf("parent claim has root %s, but the rollup node has %s for epoch %d",
			parent.Root, root, parent.Epoch)
	case inputsRoot != nil && *inputsRoot != seal:
		return nil, fmt.Errorf("the seal has inputsRoot %s, but the rollup node has %s for epoch %d",
			seal, inputsRoot, parent.Epoch+1)
	}
	return epochs[0].Checkpoints, nil
}

// checkParentCertified returns an error unless the voters' rollup nodes have computed the root of parent.
func checkParentCertified(ctx context.Context, arbiter *client.Client, parent *protocol.Claim) error {
	certified, err := arbiter.GetRoot(ctx, parent.Epoch)
	if err == nil && certified != nil && certified.Root == parent.Root {
		return nil
	}
	if errors.Is(err, client.ErrSignersNotPinned) {
		return fmt.Errorf("the rollup node has pruned epoch %d, and %w: give --network", parent.Epoch, err)
	}
	return fmt.Errorf("the rollup node has pruned epoch %d, and no certificate confirms the parent claim's root %s",
		parent.Epoch, parent.Root)
}
