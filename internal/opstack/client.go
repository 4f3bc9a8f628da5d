package opstack

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/protocol"
)

var (
	// ErrUnknown means that the rollup node gave no usable answer. It says nothing about any root: retry.
	// Every error of a query for roots wraps it.
	ErrUnknown = errors.New("rollup data is unknown")
	// ErrLagging is the ErrUnknown of a node that answers but whose safe head is before the requested block.
	ErrLagging = fmt.Errorf("%w: the rollup node is lagging", ErrUnknown)
)

// Client reads from one rollup node. It does not retry, and is safe for concurrent use.
type Client struct {
	rpc     *rpc.Client
	genesis *protocol.Genesis
}

// NewClient returns a client for the node at url. With an HTTP URL, the node need not be running yet.
func NewClient(url string, genesis *protocol.Genesis) (*Client, error) {
	connection, err := rpc.Dial(url)
	if err != nil {
		return nil, fmt.Errorf("rollup node URL: %w", err)
	}
	return &Client{rpc: connection, genesis: genesis}, nil
}

// Close releases the connection.
func (c *Client) Close() { c.rpc.Close() }

// GetSyncStatus returns the node's unsafe and safe heads.
func (c *Client) GetSyncStatus(ctx context.Context) (status SyncStatus, err error) {
	err = c.callMethod(ctx, &status, "optimism_syncStatus")
	return status, err
}

// GetSafeEpoch returns the last epoch whose blocks are all safe.
func (c *Client) GetSafeEpoch(ctx context.Context) (protocol.Uint64, error) {
	status, err := c.GetSyncStatus(ctx)
	return protocol.Uint64(status.SafeL2.Number) / c.genesis.BlocksPerEpoch, err
}

// GetEpochRoot returns the output root of an epoch's last block. Epoch 0 gives the genesis root.
func (c *Client) GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	if epoch > math.MaxUint64/c.genesis.BlocksPerEpoch {
		return protocol.Hash{}, newUnsafeEpochError(epoch)
	}
	roots, err := c.getOutputRoots(ctx, []protocol.Uint64{c.genesis.EpochEndBlock(epoch)})
	if err != nil {
		return protocol.Hash{}, err
	}
	return roots[0], nil
}

func (c *Client) callMethod(ctx context.Context, result any, method string, arguments ...any) error {
	if err := c.rpc.CallContext(ctx, result, method, arguments...); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnknown, method, err)
	}
	return nil
}

// getOutputRoots reads the output roots of safe blocks in one batch.
func (c *Client) getOutputRoots(ctx context.Context, blocks []protocol.Uint64) ([]protocol.Hash, error) {
	const method = "optimism_outputAtBlock"
	outputs, batch := make([]Output, len(blocks)), make([]rpc.BatchElem, len(blocks))
	for index, block := range blocks {
		batch[index] = rpc.BatchElem{Method: method, Args: []any{block}, Result: &outputs[index]}
	}
	if err := c.rpc.BatchCallContext(ctx, batch); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrUnknown, method, err)
	}
	roots := make([]protocol.Hash, len(blocks))
	for index, block := range blocks {
		if err := batch[index].Error; err != nil {
			return nil, fmt.Errorf("%w: %s(%d): %w", ErrUnknown, method, block, err)
		}
		if err := checkOutput(&outputs[index], uint64(block)); err != nil {
			return nil, err
		}
		roots[index] = outputs[index].OutputRoot
	}
	return roots, nil
}

func checkOutput(output *Output, block uint64) error {
	switch {
	case output.SyncStatus == nil || output.GetProof().Hash() != output.OutputRoot:
		return fmt.Errorf("%w: the output of block %d is incomplete or inconsistent", ErrUnknown, block)
	case output.BlockRef.Number != block:
		return fmt.Errorf("%w: the output is for block %d, expected %d", ErrUnknown, output.BlockRef.Number, block)
	case output.SyncStatus.SafeL2.Number < block:
		return fmt.Errorf("%w: block %d is after safe block %d", ErrLagging, block, output.SyncStatus.SafeL2.Number)
	}
	return nil
}
