package chain

import (
	"context"
	"errors"
	"fmt"

	"arbiter/protocol"
)

// Span selects consecutive blocks of a witness, and identifies the state before them.
type Span struct {
	Epoch, Segment protocol.Uint64
	// Start and End are indexes of Witness.Bodies. End is excluded.
	Start, End int
	// PreRoot is the output root of the block before Start.
	PreRoot protocol.Hash
	// ParentHash is the parent hash of that block. It is needed only if Start is positive, and PreRoot verifies it.
	ParentHash protocol.Hash
}

// Execute checks the witness against seal and preRoot, and returns the output root after the segment.
// The seal's epoch is at least 1, and segment is less than the genesis's segment count.
func (w *Witness) Execute(
	ctx context.Context, genesis *protocol.Genesis, seal protocol.Seal, segment protocol.Uint64, preRoot protocol.Hash,
) (postRoot protocol.Hash, err error) {
	if err := w.CheckInputs(genesis, seal, segment); err != nil {
		return postRoot, err
	}
	span := Span{Epoch: seal.Epoch, Segment: segment, End: int(genesis.BlocksPerSegment), PreRoot: preRoot}
	err = w.ExecuteSpan(ctx, genesis, span, func(block *Block) { postRoot = block.ComputeOutputRoot() })
	return postRoot, err
}

// ExecuteSpan checks the state before span against its PreRoot, executes its blocks and passes each to onBlock.
// It does not check the inputs.
func (w *Witness) ExecuteSpan(ctx context.Context, genesis *protocol.Genesis, span Span, onBlock func(*Block)) error {
	state, err := w.openState(ctx, genesis, span)
	if err != nil {
		return err
	}
	for _, body := range w.Bodies[span.Start:span.End] {
		block, err := state.executeBody(body, genesis.ChainID)
		if err := errors.Join(ctx.Err(), err); err != nil {
			return err
		}
		onBlock(block)
	}
	return nil
}

// ReplayBlocks executes the transfers of the first count blocks without computing any root, which takes a small part
// of the time. onBlock receives the number of finished blocks.
func (w *Witness) ReplayBlocks(ctx context.Context, count int, onBlock func(int)) error {
	_, err := w.replayTransfers(ctx, count, onBlock)
	return err
}

func (w *Witness) replayTransfers(ctx context.Context, count int, onBlock func(int)) (Ledger, error) {
	if len(w.Bodies) < count {
		return nil, fmt.Errorf("%w: %d blocks, expected %d", ErrInputsMismatch, len(w.Bodies), count)
	}
	if err := w.Ledger.CheckSize(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStateMismatch, err)
	}
	ledger := Ledger(MakeBuffer(len(w.Ledger)))
	copy(ledger, w.Ledger)
	for index, body := range w.Bodies[:count] {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		ledger.Apply(body.Transfers)
		onBlock(index + 1)
	}
	return ledger, nil
}

// openUserAccounts returns the users' accounts before the body with startIndex. Without that body's Start, it executes
// the signed transactions of all earlier bodies.
func (w *Witness) openUserAccounts(
	ctx context.Context, chainID protocol.Uint64, startIndex int,
) (*UserAccounts, error) {
	if startIndex < len(w.Bodies) && w.Bodies[startIndex].Start != nil {
		start := w.Bodies[startIndex].Start
		users := NewUserAccounts(nil, start.AccountsRoot)
		users.nodes.addNodes(start.Nodes)
		return users, nil
	}
	users := NewUserAccounts(nil, w.Parent.AccountsRoot)
	users.nodes.addNodes(w.Nodes)
	for _, body := range w.Bodies[:startIndex] {
		if err := errors.Join(ctx.Err(), users.applyTransactions(body, chainID)); err != nil {
			return nil, err
		}
	}
	_, err := users.Commit()
	return users, err
}

// openState returns the state before span. Only its output root authenticates it.
func (w *Witness) openState(ctx context.Context, genesis *protocol.Genesis, span Span) (*State, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if len(w.Bodies) < span.End {
		return nil, fmt.Errorf("%w: %d blocks, expected %d", ErrInputsMismatch, len(w.Bodies), span.End)
	}
	ledger, err := w.replayTransfers(ctx, span.Start, func(int) {})
	if err != nil {
		return nil, err
	}
	users, err := w.openUserAccounts(ctx, genesis.ChainID, span.Start)
	if err != nil {
		return nil, err
	}
	head := w.Parent
	head.Number = genesis.SegmentEndBlock(span.Epoch, span.Segment) - genesis.BlocksPerSegment +
		protocol.Uint64(span.Start)
	if span.Start > 0 {
		head.ParentHash, head.BodyHash = span.ParentHash, w.Bodies[span.Start-1].Hash()
	}
	head.AccountsRoot = users.root
	state, err := newState(users.nodes, &head, ledger)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStateMismatch, err)
	}
	if span.Start == 0 && state.head != w.Parent {
		return nil, fmt.Errorf("%w: the witness starts at block %d with hash %s, its data gives block %d with %s",
			ErrStateMismatch, w.Parent.Number, w.Parent.Hash, head.Number, state.head.Hash)
	}
	if actual := state.head.ComputeOutputRoot(); actual != span.PreRoot {
		return nil, fmt.Errorf("%w: the data gives output root %s for block %d, expected %s",
			ErrStateMismatch, actual, head.Number, span.PreRoot)
	}
	return state, nil
}
