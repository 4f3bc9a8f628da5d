package chain

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"arbiter/protocol"
)

// AvailabilityPath is the HTTP path at which a rollup node serves its Availability as JSON.
// It and the following paths version their encodings. Equal paths give equal bytes on all nodes of a chain.
const AvailabilityPath = "/v1/availability"

// Availability tells an executor which data to place.
type Availability struct {
	GenesisHash protocol.Hash   `json:"genesisHash"`
	HeadBlock   protocol.Uint64 `json:"headBlock"`
	// ResolvedEpoch is the last epoch that the node knows to be beyond dispute.
	ResolvedEpoch protocol.Uint64 `json:"resolvedEpoch"`
	// WitnessSize is the size in bytes of a witness without signed transactions.
	WitnessSize protocol.Uint64 `json:"witnessSize"`
}

// StartsHeader in the request for a witness permits bodies with their Start, which earlier versions cannot decode.
const StartsHeader = "Arbiter-Block-Starts"

// FormatWitnessPath returns the path of a complete witness.
func FormatWitnessPath(epoch, segment protocol.Uint64) string {
	return fmt.Sprintf("/v1/witnesses/%d/%d", epoch, segment)
}

// FormatPrefixPath returns the path of a witness that has only its first blockCount blocks, and no
// SegmentHashes. It exists as soon as those blocks do.
func FormatPrefixPath(path string, blockCount int) string {
	return fmt.Sprintf("%s/%d", path, blockCount)
}

// The patterns of the routes that rollup nodes and caches both serve.
const (
	LedgerPattern = "GET /v2/ledgers/{epoch}/{segment}"
	ChunksPattern = "GET /v2/chunks/{epoch}/{segment}/{start}/{blocks}"
)

// A rollup node compresses those two routes if a request's Accept-Encoding is ContentEncoding.
const (
	ContentEncoding       = "zstd"
	CompressionWindowSize = 1 << 20
)

// FormatManifestPath returns the path of the RLP of a Manifest with blockCount chunks, which may be 0.
func FormatManifestPath(epoch protocol.Uint64, segment, blockCount int) string {
	return fmt.Sprintf("/v2/manifests/%d/%d/%d", epoch, segment, blockCount)
}

// FormatLedgerPath returns the path of the ledger before a segment.
func FormatLedgerPath(epoch protocol.Uint64, segment int) string {
	return fmt.Sprintf("/v2/ledgers/%d/%d", epoch, segment)
}

// FormatChunksPath returns the path of the concatenated chunks of a segment's first blockCount blocks, without those
// before index start.
func FormatChunksPath(epoch protocol.Uint64, segment, start, blockCount int) string {
	return fmt.Sprintf("/v2/chunks/%d/%d/%d/%d", epoch, segment, start, blockCount)
}

// Selection is the values in a path. An omitted one is 0, except that BlockCount is the length of a segment.
type Selection struct {
	Epoch                      protocol.Uint64
	Segment, Start, BlockCount int
}

// ParseSelection reads and checks the values in a request's path.
func ParseSelection(genesis *protocol.Genesis, request *http.Request) (Selection, error) {
	var errs []error
	parseValue := func(name string, defaultValue, maxValue uint64) uint64 {
		text := request.PathValue(name)
		value, err := strconv.ParseUint(cmp.Or(text, strconv.FormatUint(defaultValue, 10)), 10, 64)
		if err != nil || value > maxValue {
			errs = append(errs, fmt.Errorf("expected a decimal %s of at most %d", name, maxValue))
			return 0
		}
		return value
	}
	blockCount := parseValue("blocks", uint64(genesis.BlocksPerSegment), uint64(genesis.BlocksPerSegment))
	selection := Selection{
		Epoch:      protocol.Uint64(parseValue("epoch", 0, math.MaxUint64)),
		Segment:    int(parseValue("segment", 0, uint64(genesis.SegmentCount()-1))),
		Start:      int(parseValue("start", 0, blockCount)),
		BlockCount: int(blockCount),
	}
	return selection, errors.Join(errs...)
}

// FormatSegmentHashesPath returns the path of a completed epoch's concatenated SegmentHashes.
func FormatSegmentHashesPath(epoch protocol.Uint64) string {
	return fmt.Sprintf("/v1/segment-hashes/%d", epoch)
}
