package rollup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"arbiter/internal/platform/gateway"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// maxBufferedWitnessSize is the size up to which witnesses are scheduled like calls, not like large downloads.
const maxBufferedWitnessSize = 1 << 20

var errNoBlocks = errors.New("expected a positive block count")

// download is a route that serves executors. It supports Range requests.
type download struct {
	store  *store
	encode func(context.Context, selection) ([]byte, error)
}

// selection is an epoch whose parent is complete, a valid segment index, and a number of that segment's first blocks.
type selection struct {
	epoch, segment, blockCount protocol.Uint64
	// start is the index of the first of those blocks whose chunk is sent.
	start int
	// hasStarts selects a Start in each body, in place of the witness's Nodes.
	hasStarts bool
}

// registerDownloads also serves /v1/segments and /v1/ledgers, from which earlier versions' executors prefetch.
func registerDownloads(server *gateway.Server, s *store, limit *bandwidthLimit) {
	witnessSize := s.config.GetBulkWitnessSize(s.genesis)
	handleBulk := func(pattern string, handler http.Handler) { server.HandleDownload(pattern, limit.wrap(handler)) }
	if witnessSize <= maxBufferedWitnessSize {
		handleBulk = server.Handle
	}
	for _, suffix := range []string{"/{epoch}/{segment}", "/{epoch}/{segment}/{blocks}"} {
		handleBulk("GET /v1/witnesses"+suffix, download{s, s.encodeWitness})
		handleBulk("GET /v1/segments"+suffix, download{s, s.encodeSegment})
	}
	handleBulk("GET /v1/ledgers/{epoch}", download{s, s.encodeLedger})
	handleBulk(chain.LedgerPattern, compressResponses(download{s, s.encodeLedger}))
	chunks := newChunkServer(s)
	server.HandleDownload(chain.ChunksPattern, limit.wrap(compressResponses(http.HandlerFunc(chunks.serveChunks))))
	server.Handle("GET /v2/manifests/{epoch}/{segment}/{blocks}", download{s, chunks.encodeManifest})
	encodeHashes := func(_ context.Context, selected selection) ([]byte, error) {
		return s.getSegmentHashes(selected.epoch)
	}
	server.Handle("GET /v1/segment-hashes/{epoch}", download{s, encodeHashes})
	genesisHash := s.genesis.Hash()
	server.Handle("GET "+chain.AvailabilityPath, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(chain.Availability{
			GenesisHash:   genesisHash,
			HeadBlock:     s.head.Load().Number,
			ResolvedEpoch: s.getResolvedEpoch(),
			WitnessSize:   protocol.Uint64(witnessSize),
		})
	}))
}

// parseSelection answers the request itself unless it selects an epoch whose parent is complete.
func (s *store) parseSelection(writer http.ResponseWriter, request *http.Request) (_ selection, isValid bool) {
	selected, err := chain.ParseSelection(s.genesis, request)
	switch {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	case selected.Epoch == 0 || selected.Epoch > s.getCompletedEpoch()+1:
		writeDownloadError(writer, fmt.Errorf("epoch %d: %w", selected.Epoch, errNotProduced))
	default:
		return selection{
			epoch: selected.Epoch, segment: protocol.Uint64(selected.Segment), start: selected.Start,
			blockCount: protocol.Uint64(selected.BlockCount),
			// The starts of full blocks would exceed the memory for a buffered response.
			hasStarts: request.Header.Get(chain.StartsHeader) != "" &&
				s.config.GetBulkWitnessSize(s.genesis) > maxBufferedWitnessSize,
		}, true
	}
	return selection{}, false
}

func writeDownloadError(writer http.ResponseWriter, err error) {
	code := http.StatusInternalServerError
	if errors.Is(err, errNotFound) {
		code = http.StatusNotFound
	} else if errors.Is(err, errNoBlocks) {
		code = http.StatusBadRequest
	}
	http.Error(writer, err.Error(), code)
}

func (d download) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	selected, isValid := d.store.parseSelection(writer, request)
	if !isValid {
		return
	}
	data, err := d.encode(request.Context(), selected)
	if err != nil {
		writeDownloadError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(data))
}

func (s *store) encodeSegment(_ context.Context, selected selection) ([]byte, error) {
	if selected.blockCount == 0 {
		return nil, errNoBlocks
	}
	witness, err := s.buildSegment(selected)
	if err != nil {
		return nil, err
	}
	return witness.EncodePrefix()
}

// encodeWitness omits the segment hashes while the epoch is incomplete, and for a part of a segment.
func (s *store) encodeWitness(ctx context.Context, selected selection) ([]byte, error) {
	if selected.blockCount == 0 {
		return nil, errNoBlocks
	}
	witness, err := s.buildSegment(selected)
	if err != nil {
		return nil, err
	}
	if selected.epoch <= s.getCompletedEpoch() && selected.blockCount == s.genesis.BlocksPerSegment {
		segmentHashes, err := s.getSegmentHashes(selected.epoch)
		if err != nil {
			return nil, err
		}
		witness.SegmentHashes = protocol.BytesToHashes(segmentHashes)
	}
	ledger, err := s.rebuildLedger(ctx, witness.Parent.Number)
	if err != nil {
		return nil, err
	}
	prefix, err := witness.EncodePrefix()
	return slices.Concat(prefix, ledger), err
}

func (s *store) encodeLedger(ctx context.Context, selected selection) ([]byte, error) {
	parent, err := s.getParentBlock(selected)
	if err != nil {
		return nil, err
	}
	return s.rebuildLedger(ctx, parent.Number)
}

// getParentBlock returns the block before the selected ones.
func (s *store) getParentBlock(selected selection) (*chain.Block, error) {
	return s.getBlock(s.genesis.SegmentEndBlock(selected.epoch, selected.segment) - s.genesis.BlocksPerSegment)
}

// getResolvedEpoch returns 0 until the arbiter has answered.
func (s *store) getResolvedEpoch() protocol.Uint64 {
	if resolved := s.resolved.Load(); resolved != nil {
		return s.genesis.EpochOfBlock(resolved.block)
	}
	return 0
}
