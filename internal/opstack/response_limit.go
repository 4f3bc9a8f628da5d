package opstack

import (
	"context"
	"net/http"
	"strings"

	"arbiter/internal/wire/quorum"
)

// These limit the body of one HTTP response after decompression, so that a faulty node cannot exhaust the memory of the
// processes that read it. Decoded JSON can take 50 times its size, and maxConcurrency batches of outputs run at once.
const (
	// maxOutputsSize is about twice the size of maxBatchSize outputs.
	maxOutputsSize = 512 << 10
	// maxEpochsSize is about three times the reference rollup's largest answer.
	maxEpochsSize = 4 << 20
	// maxExecutionDataSize covers the receipt of a transaction that fills a block with logs.
	maxExecutionDataSize = 32 << 20
)

type responseLimitKey struct{}

// withResponseLimit returns the context for calls of method through a limitedTransport.
func withResponseLimit(ctx context.Context, method string) context.Context {
	var limit int64
	switch namespace, _, _ := strings.Cut(method, "_"); namespace {
	case "optimism", "opp2p":
		limit = maxOutputsSize
	case "rollup":
		limit = maxEpochsSize
	default:
		limit = maxExecutionDataSize
	}
	return context.WithValue(ctx, responseLimitKey{}, limit)
}

// limitedTransport applies the limit that withResponseLimit has added to a request's context, and records the NodeID.
type limitedTransport struct{ next http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	if err == nil {
		quorum.RecordNodeID(request.Context(), NodeID(response.Header.Get(NodeIDHeader)))
		limit, _ := request.Context().Value(responseLimitKey{}).(int64)
		response.Body = http.MaxBytesReader(nil, response.Body, limit)
	}
	return response, err
}
