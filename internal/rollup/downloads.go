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
	store *store
	// encode gets an epoch whose parent is complete, and a valid segment index.
	encode func(ctx context.Context, epoch, segment protocol.Uint64) ([]byte, error)
}

func registerDownloads(server *gateway.Server, s *store, bandwidthMbps int) {
	witnessSize := s.config.GetBulkWitnessSize(s.genesis)
	limit := newBandwidthLimit(cmp.Or(bandwidthMbps, defaultDownloadMbps))
	handleBulk := func(pattern string, handler http.Handler) { server.HandleDownload(pattern, limit.wrap(handler)) }
	if witnessSize <= maxBufferedWitnessSize {
		handleBulk = server.Handle
	}
	handleBulk("GET /v1/witnesses/{epoch}/{segment}", download{s, s.encodeWitness})
	handleBulk("GET /v1/segments/{epoch}/{segment}", download{s, s.encodeSegment})
	encodeLedger := func(ctx context.Context, epoch, _ protocol.Uint64) ([]byte, error) {
		return s.rebuildLedger(ctx, s.genesis.EpochEndBlock(epoch-1))
	}
	handleBulk("GET /v1/ledgers/{epoch}", download{s, encodeLedger})
	encodeHashes := func(_ context.Context, epoch, _ protocol.Uint64) ([]byte, error) {
		return s.getSegmentHashes(epoch)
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
	if epoch == 0 || epoch > uint64(d.store.getCompletedEpoch())+1 {
		http.Error(writer, fmt.Sprintf("epoch %d: %v", epoch, errNotProduced), http.StatusNotFound)
		return
	}
	data, err := d.encode(request.Context(), protocol.Uint64(epoch), protocol.Uint64(segment))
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

func (s *store) encodeSegment(_ context.Context, epoch, segment protocol.Uint64) ([]byte, error) {
	witness, err := s.buildSegment(epoch, segment)
	if err != nil {
		return nil, err
	}
	return witness.EncodePrefix()
}

// encodeWitness omits the segment hashes while the epoch is incomplete.
func (s *store) encodeWitness(ctx context.Context, epoch, segment protocol.Uint64) ([]byte, error) {
	witness, err := s.buildSegment(epoch, segment)
	if err != nil {
		return nil, err
	}
	if epoch <= s.getCompletedEpoch() {
		segmentHashes, err := s.getSegmentHashes(epoch)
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
