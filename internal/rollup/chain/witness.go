package chain

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/protocol"
)

// MaxWitnessSize limits an encoded witness, in bytes.
const MaxWitnessSize = 1 << 30

// ErrInputsMismatch means that block bodies are not those that a seal commits to.
var ErrInputsMismatch = errors.New("transaction data does not match the seal")

// Witness is all that the re-execution of one segment needs. None of it is trusted.
type Witness struct {
	// Parent is the block before the segment.
	Parent Block
	// Nodes are the trie nodes of Parent's state that the segment reads.
	Nodes  [][]byte
	Bodies []Body
	// SegmentHashes are the leaves of the epoch's inputs tree.
	SegmentHashes []protocol.Hash
	// Ledger is the ledger at Parent. It follows the RLP list of the other fields, so that neither side copies it.
	Ledger Ledger `rlp:"-"`
	// OnBlock, unless it is nil, is called after each block that Execute finishes.
	OnBlock func() `rlp:"-"`
}

// EncodePrefix returns the part of the encoding that precedes Ledger.
func (w *Witness) EncodePrefix() ([]byte, error) { return rlp.EncodeToBytes(w) }

// DecodeWitness returns a witness whose Ledger and transfers share memory with data.
func DecodeWitness(data []byte) (*Witness, error) {
	_, ledger, err := rlp.SplitList(data)
	witness := &Witness{Ledger: ledger}
	if err == nil {
		prefix := data[:len(data)-len(ledger)]
		err = decodeFields(prefix, &witness.Parent, &witness.Nodes, &witness.Bodies, &witness.SegmentHashes)
	}
	if err != nil {
		return nil, fmt.Errorf("malformed witness: %w", err)
	}
	return witness, nil
}

// decodeFields decodes the elements of an RLP list. Unlike rlp.DecodeBytes, it does not copy transfers.
func decodeFields(list []byte, fields ...any) error {
	elements, err := rlp.SplitListValues(list)
	if err != nil {
		return err
	}
	if len(elements) != len(fields) {
		return fmt.Errorf("list has %d elements, expected %d", len(elements), len(fields))
	}
	for index, element := range elements {
		switch field := fields[index].(type) {
		case *[]Body:
			*field, err = decodeBodies(element)
		case *Transfers:
			*field, _, err = rlp.SplitString(element)
		default:
			err = rlp.DecodeBytes(element, field)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func decodeBodies(list []byte) ([]Body, error) {
	elements, err := rlp.SplitListValues(list)
	if err != nil {
		return nil, err
	}
	var bodies []Body
	for _, element := range elements {
		var body Body
		if err := decodeFields(element, &body.Transactions, &body.Transfers); err != nil {
			return nil, err
		}
		bodies = append(bodies, body)
	}
	return bodies, nil
}

// CollectNodes sets Nodes by executing the signed transactions of Bodies on Parent.
func (w *Witness) CollectNodes(load NodeLoader, chainID protocol.Uint64) error {
	nodes := newNodeStore(nil)
	nodes.load = func(hash protocol.Hash) ([]byte, error) {
		node, err := load(hash)
		nodes.added[hash] = node
		w.Nodes = append(w.Nodes, node)
		return node, err
	}
	// Neither the ledger's content nor block boundaries affect which nodes are read.
	state, err := newState(nodes, &w.Parent, NewLedger(1))
	for index := 0; err == nil && index < len(w.Bodies); index++ {
		err = state.applyTransactions(w.Bodies[index], chainID)
	}
	return err
}

// Execute checks the witness against seal and preRoot, and returns the output root after the segment.
// It consumes Ledger. The seal's epoch is at least 1, and segment is less than the genesis's segment count.
func (w *Witness) Execute(
	ctx context.Context, genesis *protocol.Genesis, seal protocol.Seal, segment protocol.Uint64, preRoot protocol.Hash,
) (protocol.Hash, error) {
	if err := w.checkInputs(genesis, seal, segment); err != nil {
		return protocol.Hash{}, err
	}
	return w.ExecuteWithoutSeal(ctx, genesis, seal.Epoch, segment, preRoot)
}

// ExecuteWithoutSeal is Execute for a caller that compares HashInputs with the seal later.
func (w *Witness) ExecuteWithoutSeal(
	ctx context.Context, genesis *protocol.Genesis, epoch, segment protocol.Uint64, preRoot protocol.Hash,
) (protocol.Hash, error) {
	if err := ctx.Err(); err != nil {
		return protocol.Hash{}, err
	}
	if len(w.Bodies) != int(genesis.BlocksPerSegment) {
		return protocol.Hash{}, fmt.Errorf("%w: %d blocks, expected %d",
			ErrInputsMismatch, len(w.Bodies), genesis.BlocksPerSegment)
	}
	state, err := w.openState(genesis.SegmentEndBlock(epoch, segment)-genesis.BlocksPerSegment, preRoot)
	if err != nil {
		return protocol.Hash{}, err
	}
	for _, body := range w.Bodies {
		if err := errors.Join(ctx.Err(), state.applyTransactions(body, genesis.ChainID)); err != nil {
			return protocol.Hash{}, err
		}
		if _, err := state.FinishBlock(body.Transfers); err != nil {
			return protocol.Hash{}, err
		}
		if w.OnBlock != nil {
			w.OnBlock()
		}
	}
	return state.head.ComputeOutputRoot(), nil
}

// HashInputs returns the leaf of the epoch's inputs tree for Bodies, as the segment that ends at lastBlock.
func (w *Witness) HashInputs(lastBlock protocol.Uint64) protocol.Hash {
	bodyHashes := make([]protocol.Hash, len(w.Bodies))
	for index, body := range w.Bodies {
		bodyHashes[index] = body.Hash()
	}
	return HashSegment(lastBlock, bodyHashes)
}

func (w *Witness) checkInputs(genesis *protocol.Genesis, seal protocol.Seal, segment protocol.Uint64) error {
	if len(w.SegmentHashes) != genesis.SegmentCount() {
		return fmt.Errorf("%w: %d segment hashes, expected %d",
			ErrInputsMismatch, len(w.SegmentHashes), genesis.SegmentCount())
	}
	if actual := ComputeInputsRoot(w.SegmentHashes); actual != seal.InputsRoot {
		return fmt.Errorf("%w: inputs root is %s, expected %s", ErrInputsMismatch, actual, seal.InputsRoot)
	}
	actual := w.HashInputs(genesis.SegmentEndBlock(seal.Epoch, segment))
	if actual != w.SegmentHashes[segment] {
		return fmt.Errorf("%w: segment %d has hash %s, expected %s",
			ErrInputsMismatch, segment, actual, w.SegmentHashes[segment])
	}
	return nil
}

func (w *Witness) openState(parentNumber protocol.Uint64, preRoot protocol.Hash) (*State, error) {
	if actual := w.Parent.ComputeOutputRoot(); actual != preRoot || w.Parent.Number != parentNumber {
		return nil, fmt.Errorf("%w: the pre-state is block %d with output root %s, expected block %d with %s",
			ErrStateMismatch, w.Parent.Number, actual, parentNumber, preRoot)
	}
	nodes := newNodeStore(nil)
	for _, node := range w.Nodes {
		nodes.added[crypto.Keccak256Hash(node)] = node
	}
	return OpenState(nodes.getNode, &w.Parent, w.Ledger)
}

func (s *State) applyTransactions(body Body, chainID protocol.Uint64) error {
	for _, transaction := range body.Transactions {
		message, err := NewMessage(transaction, chainID)
		if err == nil {
			err = s.ApplyMessage(message)
		}
		if err != nil {
			return fmt.Errorf("transaction %s: %w", transaction.Hash(), err)
		}
	}
	return nil
}
