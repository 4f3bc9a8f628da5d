package chain

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/protocol"
)

// MaxWitnessSize limits an encoded witness, in bytes.
const MaxWitnessSize = 1 << 30

// ErrInputsMismatch means that block bodies are not those that a seal commits to.
var ErrInputsMismatch = errors.New("transaction data does not match the seal")

// Witness is all that the re-execution of one segment, or of its first blocks, needs. None of it is trusted. Its
// execution does not modify it, so several goroutines may share it.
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
		body, err := DecodeBody(element)
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, body)
	}
	return bodies, nil
}

// DecodeBody returns a body whose transfers share memory with its RLP.
func DecodeBody(data []byte) (body Body, _ error) {
	fields := []any{&body.Transactions, &body.Transfers}
	if elements, _ := rlp.SplitListValues(data); len(elements) > len(fields) {
		fields = append(fields, &body.Start)
	}
	err := decodeFields(data, fields...)
	return body, err
}

// HashInputs returns the leaf of the epoch's inputs tree for Bodies, as the segment that ends at lastBlock.
func (w *Witness) HashInputs(lastBlock protocol.Uint64) protocol.Hash {
	bodyHashes := make([]protocol.Hash, len(w.Bodies))
	for index, body := range w.Bodies {
		bodyHashes[index] = body.Hash()
	}
	return HashSegment(lastBlock, bodyHashes)
}

// CheckInputs returns an error unless Bodies are the blocks of a segment to which seal commits.
func (w *Witness) CheckInputs(genesis *protocol.Genesis, seal protocol.Seal, segment protocol.Uint64) error {
	if len(w.Bodies) != int(genesis.BlocksPerSegment) {
		return fmt.Errorf("%w: %d blocks, expected %d", ErrInputsMismatch, len(w.Bodies), genesis.BlocksPerSegment)
	}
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
