package rollup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"arbiter/internal/platform/gateway"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// maxBufferedWitnessSize is the size up to which witnesses are scheduled like calls, not like large downloads.
const maxBufferedWitnessSize = 1 << 20

// download is a route that serves executors. It supports Range requests.
type download struct {
	store  *store
	encode func(context.Context, selection) ([]byte, error)
}

// selection is an epoch whose parent is complete, a valid segment index, and a number of that segment's first blocks.
type selection struct{ epoch, segment, blockCount protocol.Uint64 }

func registerDownloads(server *gateway.Server, s *store, bandwidthMbps int) {
	witnessSize := s.config.GetBulkWitnessSize(s.genesis)
	limit := newBandwidthLimit(cmp.Or(bandwidthMbps, defaultDownloadMbps))
	handleBulk := func(pattern string, handler http.Handler) { server.HandleDownload(pattern, limit.wrap(handler)) }
	if witnessSize <= maxBufferedWitnessSize {
		handleBulk = server.Handle
	}
	for _, suffix := range []string{"/{epoch}/{segment}", "/{epoch}/{segment}/{blocks}"} {
		handleBulk("GET /v1/witnesses"+suffix, download{s, s.encodeWitness})
		handleBulk("GET /v1/segments"+suffix, download{s, s.encodeSegment})
	}
	encodeLedger := func(ctx context.Context, selected selection) ([]byte, error) {
		return s.rebuildLedger(ctx, s.genesis.EpochEndBlock(selected.epoch-1))
	}
	handleBulk("GET /v1/ledgers/{epoch}", download{s, encodeLedger})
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

func (d download) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	epoch, epochErr := strconv.ParseUint(request.PathValue("epoch"), 10, 64)
	segment, segmentErr := strconv.ParseUint(cmp.Or(request.PathValue("segment"), "0"), 10, 64)
	segmentCount := d.store.genesis.SegmentCount()
	if epochErr != nil || segmentErr != nil || segment >= uint64(segmentCount) {
		message := fmt.Sprintf("expected a decimal epoch and a decimal segment less than %d", segmentCount)
		http.Error(writer, message, http.StatusBadRequest)
		return
	}
	maxBlockCount := uint64(d.store.genesis.BlocksPerSegment)
	blockCount, err := strconv.ParseUint(cmp.Or(request.PathValue("blocks"), fmt.Sprint(maxBlockCount)), 10, 64)
	if err != nil || blockCount == 0 || blockCount > maxBlockCount {
		message := fmt.Sprintf("expected a decimal block count from 1 to %d", maxBlockCount)
		http.Error(writer, message, http.StatusBadRequest)
		return
	}
	if epoch == 0 || epoch > uint64(d.store.getCompletedEpoch())+1 {
		http.Error(writer, fmt.Sprintf("epoch %d: %v", epoch, errNotProduced), http.StatusNotFound)
		return
	}
	data, err := d.encode(request.Context(),
		selection{protocol.Uint64(epoch), protocol.Uint64(segment), protocol.Uint64(blockCount)})
	switch {
	case errors.Is(err, errNotFound):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		writer.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(data))
	}
}

func (s *store) encodeSegment(_ context.Context, selected selection) ([]byte, error) {
	witness, err := s.buildSegment(selected)
	if err != nil {
		return nil, err
	}
	return witness.EncodePrefix()
}

// encodeWitness omits the segment hashes while the epoch is incomplete, and for a part of a segment.
func (s *store) encodeWitness(ctx context.Context, selected selection) ([]byte, error) {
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

// getResolvedEpoch returns 0 until the arbiter has answered.
func (s *store) getResolvedEpoch() protocol.Uint64 {
	if resolved := s.resolved.Load(); resolved != nil {
		return s.genesis.EpochOfBlock(resolved.block)
	}
	return 0
}
