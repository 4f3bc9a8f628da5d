package reconcile

import (
	"context"
	"errors"
	"fmt"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// RootSource is the part of opstack.Node that reads the roots of one rollup node.
type RootSource interface {
	fmt.Stringer
	GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error)
	GetExecutedRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error)
}

// CheckNewLinks returns an error unless a majority of nodes has executed each pair of consecutive epochs that the
// sorted roots have and previous lacks. A bridge accepts such a pair without checkpoints. A majority of the voters is
// no evidence for it, because a faulty host can write the certified roots of two forks to the state of each.
func CheckNewLinks(ctx context.Context, previous, roots []protocol.Root, nodes []RootSource) error {
	return checkLinks(ctx, previous, roots, nodes, false)
}

// CheckRetainedLinks is CheckNewLinks for a first file. It skips a pair that the nodes have pruned, because an earlier
// release has kept no other evidence of it.
func CheckRetainedLinks(ctx context.Context, roots []protocol.Root, nodes []RootSource) error {
	return checkLinks(ctx, nil, roots, nodes, true)
}

func checkLinks(ctx context.Context, previous, roots []protocol.Root, nodes []RootSource, skipsPruned bool) error {
	isKnown := map[rootKey]bool{}
	for _, root := range previous {
		isKnown[toRootKey(root)] = true
	}
	for index := 1; index < len(roots); index++ {
		parent, root := roots[index-1], roots[index]
		if parent.Epoch+1 != root.Epoch || (isKnown[toRootKey(parent)] && isKnown[toRootKey(root)]) {
			continue
		}
		err := checkLink(ctx, parent, root, nodes)
		if isSkipped := skipsPruned && errors.Is(err, opstack.ErrPruned); err != nil && !isSkipped {
			return fmt.Errorf("verify that epoch %d continues epoch %d: %w", root.Epoch, parent.Epoch, err)
		}
	}
	return nil
}

func checkLink(ctx context.Context, parent, root protocol.Root, nodes []RootSource) error {
	ctx, cancel := context.WithTimeout(ctx, historyPageTimeout)
	defer cancel()
	readRoots := func(ctx context.Context, node RootSource) (roots [2]protocol.Hash, err error) {
		roots[1], err = node.GetExecutedRoot(ctx, root.Epoch)
		if err == nil {
			roots[0], err = node.GetEpochRoot(ctx, parent.Epoch)
		}
		return roots, err
	}
	computed, err := opstack.QueryMajorityOf(ctx, nodes, readRoots)
	if reported := [2]protocol.Hash{parent.Root, root.Root}; err == nil && computed != reported {
		return fmt.Errorf("the voters have the roots %s, but the rollup nodes have %s", reported, computed)
	}
	return err
}
