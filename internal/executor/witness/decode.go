package witness

import (
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/internal/rollup/chain"
)

const (
	// maxValuesPerBlock exceeds the number of transactions, their fields and the trie nodes that a full block can need.
	maxValuesPerBlock = 1 << 15
	// chunkListDepth counts the nested lists of variable length: a body, its start, and that one's nodes.
	chunkListDepth = 3
	// witnessListDepth adds the witness and its bodies.
	witnessListDepth = 2 + chunkListDepth
)

func (s *Source) decodeWitness(data []byte) (*chain.Witness, error) {
	limit := s.layout.BlocksPerSegment*maxValuesPerBlock + s.layout.SegmentCount
	if err := checkValueCount(data, witnessListDepth, limit); err != nil {
		return nil, err
	}
	return chain.DecodeWitness(data)
}

// checkValueCount precedes the decoding of a node's data, in which an RLP value of one byte takes tens of bytes.
func checkValueCount(data []byte, depth, limit int) error {
	if content, _, err := rlp.SplitList(data); err == nil && countValues(content, depth, limit) > limit {
		return fmt.Errorf("malformed witness: it has more than %d RLP values", limit)
	}
	return nil
}

// countValues counts the values in a list's content, to the given depth. It stops above limit or at invalid RLP.
func countValues(content []byte, depth, limit int) (count int) {
	for depth > 0 && count <= limit {
		kind, inner, rest, err := rlp.Split(content)
		if err != nil {
			break
		}
		count++
		if kind == rlp.List {
			count += countValues(inner, depth-1, limit-count)
		}
		content = rest
	}
	return count
}
