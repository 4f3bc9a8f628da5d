package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// divergenceError is the ErrDiverged of one node for one resolved root.
type divergenceError struct {
	epoch                  protocol.Uint64
	resolvedRoot, nodeRoot protocol.Hash
	node                   RollupNode
	// isConfirmed is set if the node has the last resolved root, so that it can't be on another chain.
	isConfirmed bool
}

func (e *divergenceError) Unwrap() error { return ErrDiverged }

func (e *divergenceError) Error() string {
	return fmt.Sprintf("%s: epoch %d resolved to %s, but %s computes %s",
		ErrDiverged, e.epoch, e.resolvedRoot, e.node, e.nodeRoot)
}

// compareRoot returns nil as soon as one node confirms a resolved root. Otherwise it joins the nodes' errors.
func (t *Tracker) compareRoot(ctx context.Context, epoch protocol.Uint64, resolvedRoot protocol.Hash) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.mutex.Lock()
	nodes := t.listConfirmingNodes()
	timeout := t.getComparisonTimeout()
	t.mutex.Unlock()
	isConfirmed := len(nodes) > 0
	if !isConfirmed {
		for _, s := range t.sources {
			nodes = append(nodes, s.node)
		}
	}
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			root, err := node.GetEpochRoot(ctx, epoch)
			if err == nil && root != resolvedRoot {
				err = &divergenceError{
					epoch: epoch, resolvedRoot: resolvedRoot, nodeRoot: root, node: node, isConfirmed: isConfirmed,
				}
			}
			results <- err
		}()
	}
	var errs []error
	for range nodes {
		err := <-results
		if err == nil {
			return nil
		}
		if errors.Is(err, ErrDiverged) || errors.Is(err, opstack.ErrPruned) {
			time.AfterFunc(timeout, cancel)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}
