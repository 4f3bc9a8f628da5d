package rollup

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/semaphore"

	"arbiter/protocol"
)

const (
	// requestTimeout bounds the reading of a request, and the computing and writing of its response.
	requestTimeout       = time.Minute
	maxBatchResponseSize = 64 << 20
	// witnessMemory admits four full-size witnesses at once. Encoding buffers and garbage multiply it by about 4.
	witnessMemory = 384 << 20
)

func newHandler(producer *producer) (http.Handler, error) {
	store, server := producer.writer.store, rpc.NewServer()
	server.SetBatchLimits(protocol.MaxSegmentCount, maxBatchResponseSize)
	mux := http.NewServeMux()
	mux.Handle("/{$}", server)
	mux.Handle("GET /v1/witnesses/{epoch}/{segment}", &witnessHandler{store: store, memory: semaphore.NewWeighted(witnessMemory)})
	return mux, errors.Join(
		server.RegisterName("eth", &ethAPI{store: store, producer: producer}),
		server.RegisterName("optimism", &optimismAPI{store: store}),
		server.RegisterName("rollup", &rollupAPI{store: store}),
	)
}

// witnessHandler serves encoded witnesses to executors.
type witnessHandler struct {
	store *store
	// memory bounds the bytes of the witnesses that exist at once.
	memory *semaphore.Weighted
}

func (h *witnessHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	epoch, epochErr := strconv.ParseUint(request.PathValue("epoch"), 10, 64)
	segment, segmentErr := strconv.ParseUint(request.PathValue("segment"), 10, 64)
	if segmentCount := h.store.genesis.SegmentCount(); epochErr != nil || segmentErr != nil || segment >= uint64(segmentCount) {
		http.Error(response, fmt.Sprintf("expected a decimal epoch and a decimal segment less than %d", segmentCount), http.StatusBadRequest)
		return
	}
	if err := h.writeWitness(response, request, protocol.Uint64(epoch), protocol.Uint64(segment)); errors.Is(err, errNotFound) {
		http.Error(response, err.Error(), http.StatusNotFound)
	} else if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
	}
}

// writeWitness returns an error only if it has written nothing.
func (h *witnessHandler) writeWitness(response http.ResponseWriter, request *http.Request, epoch, segment protocol.Uint64) error {
	size := min(h.store.config.getBulkWitnessSize(h.store.genesis), witnessMemory)
	if err := h.memory.Acquire(request.Context(), size); err != nil {
		return err
	}
	defer h.memory.Release(size)
	witness, err := h.store.buildWitness(request.Context(), epoch, segment)
	if err != nil {
		return err
	}
	prefix, err := witness.EncodePrefix()
	if err != nil {
		return err
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("Content-Length", strconv.Itoa(len(prefix)+len(witness.Ledger)))
	// The executor detects a truncated body by its Content-Length.
	_, _ = response.Write(prefix)
	_, _ = response.Write(witness.Ledger)
	return nil
}
