package executor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	// fetchTimeout frees the slot of a job whose rollup node has stopped responding.
	fetchTimeout     = time.Minute
	maxErrorBodySize = 512
)

// witnessSource downloads witnesses from a rollup node.
type witnessSource struct {
	baseURL string
	client  *http.Client
}

func newWitnessSource(rollupURL string, slotCount int) *witnessSource {
	return &witnessSource{
		baseURL: strings.TrimSuffix(rollupURL, "/"),
		client:  &http.Client{Timeout: fetchTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: slotCount, DisableCompression: true}},
	}
}

func (s *witnessSource) fetchWitness(ctx context.Context, epoch, segment protocol.Uint64) (*chain.Witness, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.baseURL+chain.FormatWitnessPath(epoch, segment), http.NoBody)
	if err != nil {
		return nil, err
	}
	reply, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(reply.Body, maxErrorBodySize))
		return nil, fmt.Errorf("rollup node answered with HTTP status %d: %q", reply.StatusCode, bytes.TrimSpace(message))
	}
	if reply.ContentLength < 0 || reply.ContentLength > chain.MaxWitnessSize {
		return nil, fmt.Errorf("witness has Content-Length %d, expected 0 to %d", reply.ContentLength, chain.MaxWitnessSize)
	}
	data := make([]byte, reply.ContentLength)
	if _, err := io.ReadFull(reply.Body, data); err != nil {
		return nil, fmt.Errorf("read witness: %w", err)
	}
	return chain.DecodeWitness(data)
}
