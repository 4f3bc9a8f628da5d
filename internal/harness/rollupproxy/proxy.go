// Package rollupproxy makes a rollup node look slow, limited, pruned, reorganizing or broken to its clients.
package rollupproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/time/rate"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// maxIdleConnections exceeds the concurrent calls of a deployment's agents, so that no call needs a new connection.
const maxIdleConnections = 128

// Faults is the behaviour of a Proxy. The zero value forwards every request.
type Faults struct {
	// OutputDelay is added to each optimism_outputAtBlock. As in op-node, the calls of one batch run in sequence.
	OutputDelay time.Duration
	// IsSerial makes the delays of concurrent requests add up too.
	IsSerial bool
	// HidesEpochs answers rollup_getEpochs with "method not found", as op-node does.
	HidesEpochs bool
	// HidesTraces answers opstack.TracePath with HTTP 404, as a node of an earlier version does.
	HidesTraces bool
	// ForbidsEpochs answers a request that contains rollup_getEpochs with HTTP 403.
	ForbidsEpochs bool
	// MaxBatchSize, if positive, refuses larger batches with one error object.
	MaxBatchSize int
	// CallsPerSecond, if positive, refuses excess calls with HTTP 429. It is also the burst size.
	CallsPerSecond int
	// FirstRetainedBlock refuses the outputs and storage proofs of earlier blocks, as a pruned geth does.
	FirstRetainedBlock protocol.Uint64
	// ForkBlock, if positive, gives it and all later blocks other roots and inputs, and keeps the finalized head before
	// it. Clearing the field is then a reorganization of safe blocks.
	ForkBlock protocol.Uint64
	// FinalizesFork reports the fork as finalized, as a node on another chain does.
	FinalizesFork bool
	// KeepsInputs gives the fork the sealed inputs, as a node does that lies or has a bug in its execution.
	KeepsInputs bool
	// CloseInterval, if positive, closes the connection of every CloseInterval-th request without a response.
	CloseInterval uint64
	// IsSilent leaves each request unanswered until the faults change.
	IsSilent bool
}

// NewLie returns the faults of a node that reports the sealed inputs, with wrong roots from firstBlock on.
func NewLie(firstBlock protocol.Uint64) Faults {
	return Faults{ForkBlock: firstBlock, FinalizesFork: true, KeepsInputs: true}
}

// state is one setting of the faults.
type state struct {
	Faults
	limiter *rate.Limiter
	// replaced closes at the next SetFaults.
	replaced chan struct{}
}

// Proxy is an HTTP server in front of one rollup node. It is safe for concurrent use.
type Proxy struct {
	// URL replaces the node's URL in a client's configuration. JSON-RPC requests may add any path or query.
	URL string

	server    *httptest.Server
	transport *http.Transport
	upstream  *rpc.Client
	downloads *httputil.ReverseProxy
	genesis   *protocol.Genesis

	state        atomic.Pointer[state]
	requestCount atomic.Uint64
	outputCount  atomic.Uint64
	serialMutex  sync.Mutex
}

// Listen starts a proxy without faults on a free loopback port. nodeURL is an HTTP URL.
func Listen(nodeURL string, genesis *protocol.Genesis) (*Proxy, error) {
	target, err := url.Parse(nodeURL)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleConnections}
	upstream, err := rpc.DialOptions(context.Background(), nodeURL,
		rpc.WithHTTPClient(&http.Client{Transport: transport}))
	if err != nil {
		return nil, err
	}
	p := &Proxy{upstream: upstream, downloads: httputil.NewSingleHostReverseProxy(target), genesis: genesis}
	p.transport = transport
	p.downloads.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) {
		writer.WriteHeader(http.StatusBadGateway)
	}
	p.SetFaults(Faults{})
	p.server = httptest.NewServer(p)
	p.URL = p.server.URL
	return p, nil
}

// Close ends all requests and stops the proxy.
func (p *Proxy) Close() {
	p.SetFaults(Faults{CloseInterval: 1})
	p.server.CloseClientConnections()
	p.server.Close()
	p.upstream.Close()
	p.transport.CloseIdleConnections()
}

// SetFaults replaces the faults of all later requests.
func (p *Proxy) SetFaults(faults Faults) {
	next := &state{Faults: faults, limiter: rate.NewLimiter(rate.Inf, 0), replaced: make(chan struct{})}
	if faults.CallsPerSecond > 0 {
		next.limiter = rate.NewLimiter(rate.Limit(faults.CallsPerSecond), faults.CallsPerSecond)
	}
	previous := p.state.Swap(next)
	if previous != nil {
		close(previous.replaced)
	}
}

// CountOutputs returns the number of outputs that the proxy has served.
func (p *Proxy) CountOutputs() int { return int(p.outputCount.Load()) }

// ServeHTTP implements http.Handler. Only CloseInterval and IsSilent apply to witness downloads.
func (p *Proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	faults := p.state.Load()
	body, err := io.ReadAll(request.Body)
	if faults.IsSilent {
		select {
		case <-faults.replaced:
		case <-request.Context().Done():
		}
	}
	requestNumber := p.requestCount.Add(1)
	if err != nil || faults.IsSilent || (faults.CloseInterval > 0 && requestNumber%faults.CloseInterval == 0) {
		panic(http.ErrAbortHandler)
	}
	if _, epoch, isTrace := strings.Cut(request.URL.Path, opstack.TracePath); isTrace {
		p.serveTraces(writer, request, &faults.Faults, epoch)
		return
	}
	if request.Method != http.MethodPost {
		p.downloads.ServeHTTP(writer, request)
		return
	}
	result, status := p.answerRequest(request.Context(), faults, body)
	if status != http.StatusOK {
		// Like some gateways, the proxy echoes the path, which may hold an API key.
		http.Error(writer, fmt.Sprint(http.StatusText(status), ": ", request.RequestURI), status)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(result) // The client may have left.
}

func (p *Proxy) answerRequest(ctx context.Context, faults *state, body []byte) (result any, status int) {
	isBatch := bytes.HasPrefix(bytes.TrimSpace(body), []byte("["))
	if !isBatch {
		body = fmt.Appendf(nil, "[%s]", body)
	}
	var calls []call
	err := json.Unmarshal(body, &calls)
	switch {
	case err != nil || len(calls) == 0:
		return nil, http.StatusBadRequest
	case faults.ForbidsEpochs && slices.ContainsFunc(calls, func(c call) bool { return c.Method == epochsMethod }):
		return nil, http.StatusForbidden
	case faults.MaxBatchSize > 0 && len(calls) > faults.MaxBatchSize:
		return response{Version: "2.0", Error: &callError{Code: -32600, Message: "batch too large"}}, http.StatusOK
	case !faults.limiter.AllowN(time.Now(), len(calls)):
		return nil, http.StatusTooManyRequests
	}
	responses := make([]response, len(calls))
	for index, c := range calls {
		responses[index], err = p.answerCall(ctx, &faults.Faults, c)
		if err != nil {
			return nil, http.StatusBadGateway
		}
	}
	if isBatch {
		return responses, http.StatusOK
	}
	return responses[0], http.StatusOK
}
