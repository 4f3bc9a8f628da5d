package rollup

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// addressRange selects the withdrawals with one sender or one target, from position start to before position end.
type addressRange struct {
	// prefix is prefixSender or prefixTarget.
	prefix     byte
	address    protocol.Address
	start, end position
}

// listLatestPositions returns the last maxCount positions of the union of ranges, in descending order.
func (s *store) listLatestPositions(ranges []addressRange, maxCount int) (positions []position, _ error) {
	for _, selected := range ranges {
		lowerBound := selected.start.makeAddressKey(selected.prefix, selected.address)
		upperBound := selected.end.makeAddressKey(selected.prefix, selected.address)
		err := s.useIterator(lowerBound, upperBound, func(iterator *pebble.Iterator) error {
			for count, isValid := 0, iterator.Last(); isValid && count < maxCount; count++ {
				positions = append(positions, position(iterator.Key()[1+len(selected.address):]))
				isValid = iterator.Prev()
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(positions, func(first, second position) int { return bytes.Compare(second[:], first[:]) })
	positions = slices.Compact(positions)
	return positions[:min(len(positions), maxCount)], nil
}
