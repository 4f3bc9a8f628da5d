package chain

import (
	"fmt"

	"arbiter/protocol"
)

// AvailabilityPath is the HTTP path at which a rollup node serves its Availability as JSON.
// It and the following paths version their encodings. Equal paths give equal bytes on all nodes of a chain.
const AvailabilityPath = "/v1/availability"

// Availability tells an executor which data to prefetch.
type Availability struct {
	GenesisHash protocol.Hash   `json:"genesisHash"`
	HeadBlock   protocol.Uint64 `json:"headBlock"`
	// ResolvedEpoch is the last epoch that the node knows to be beyond dispute.
	ResolvedEpoch protocol.Uint64 `json:"resolvedEpoch"`
	// WitnessSize is the size in bytes of a witness without signed transactions.
	WitnessSize protocol.Uint64 `json:"witnessSize"`
}

// FormatWitnessPath returns the path of a complete witness.
func FormatWitnessPath(epoch, segment protocol.Uint64) string {
	return fmt.Sprintf("/v1/witnesses/%d/%d", epoch, segment)
}

// FormatSegmentPath returns the path of a witness without Ledger and SegmentHashes. It exists before the epoch ends.
func FormatSegmentPath(epoch, segment protocol.Uint64) string {
	return fmt.Sprintf("/v1/segments/%d/%d", epoch, segment)
}

// FormatPrefixPath returns the path of a witness or a segment that has only its first blockCount blocks, and no
// SegmentHashes. It exists as soon as those blocks do.
func FormatPrefixPath(path string, blockCount int) string {
	return fmt.Sprintf("%s/%d", path, blockCount)
}

// FormatLedgerPath returns the path of the ledger before an epoch's first block.
func FormatLedgerPath(epoch protocol.Uint64) string { return fmt.Sprintf("/v1/ledgers/%d", epoch) }

// FormatSegmentHashesPath returns the path of a completed epoch's concatenated SegmentHashes.
func FormatSegmentHashesPath(epoch protocol.Uint64) string {
	return fmt.Sprintf("/v1/segment-hashes/%d", epoch)
}
