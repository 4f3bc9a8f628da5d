package agent

import (
	"context"
	"fmt"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// divergenceError is the ErrDiverged for one resolved root.
type divergenceError struct {
	epoch                      protocol.Uint64
	resolvedRoot, computedRoot protocol.Hash
	// isConfirmed is set if the nodes have the last resolved root, so that they can't be on another chain.
	isConfirmed bool
}

func (e *divergenceError) Unwrap() error { return ErrDiverged }

func (e *divergenceError) Error() string {
	return fmt.Sprintf("%s: epoch %d resolved to %s, but the rollup computes %s",
		ErrDiverged, e.epoch, e.resolvedRoot, e.computedRoot)
}

// compareRoot returns nil if a majority of the nodes confirms a resolved root.
func (t *Tracker) compareRoot(ctx context.Context, epoch protocol.Uint64, resolvedRoot protocol.Hash) error {
	var nodes []RollupNode
	for _, s := range t.sources {
		nodes = append(nodes, s.node)
	}
	getRoot := func(ctx context.Context, node RollupNode) (protocol.Hash, error) {
		return node.GetEpochRoot(ctx, epoch)
	}
	root, err := opstack.QueryMajorityOf(ctx, nodes, getRoot)
	if err != nil || root == resolvedRoot {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &divergenceError{
		epoch: epoch, resolvedRoot: resolvedRoot, computedRoot: root, isConfirmed: t.isResolvedRootConfirmed(),
	}
}
