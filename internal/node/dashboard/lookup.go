package dashboard

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/semaphore"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/wire/httpconn"
	"arbiter/protocol"
)

const (
	// maxLookups bounds the concurrent requests that visitors can cause to one service.
	maxLookups = 8
	// maxPortalLookups is lower, because the replica also reads deposits from its L1 node.
	maxPortalLookups = 2
	lookupTimeout    = 4 * time.Second
	// requestTimeout is below timeoutMs of rpc.js, after which the page reports the replica as unreachable.
	requestTimeout = 13 * time.Second
)

// argumentPattern matches a hex quantity or a hash.
var argumentPattern = regexp.MustCompile(`^0x[0-9a-fA-F]{1,64}$`)

// upstream is the nodes of a service that browsers can't call, because it has another origin and no TLS.
// Its URLs may hold credentials, so they and its errors never reach a visitor.
type upstream struct {
	urls   []string
	slots  *semaphore.Weighted
	client *http.Client
	// preferredIndex is the index of the node at which the last lookup ended.
	preferredIndex atomic.Int64
}

func newUpstream(urls []string, tlsConfig *tls.Config) *upstream {
	transport := httpconn.NewTransport()
	transport.Proxy = nil
	transport.TLSClientConfig = tlsConfig.Clone()
	transport.MaxIdleConnsPerHost = maxLookups
	transport.IdleConnTimeout = time.Second
	client := &http.Client{Transport: transport}
	return &upstream{urls: urls, slots: semaphore.NewWeighted(maxLookups), client: client}
}

// newHandler returns a handler that relays the result of one read-only method, with the path value "argument" if any.
func (u *upstream) newHandler(method string) http.HandlerFunc {
	return newLookupHandler(method, func(ctx context.Context, argument string) (any, error) {
		var arguments []any
		if argument != "" {
			arguments = append(arguments, argument)
		}
		return callUpstream[json.RawMessage](ctx, u, method, arguments...)
	})
}

// PortalReader returns what the L1 portal has recorded about the withdrawal with a hash.
type PortalReader func(ctx context.Context, hash protocol.Hash) (l1.WithdrawalState, error)

func newPortalHandler(readPortal PortalReader) http.HandlerFunc {
	slots := semaphore.NewWeighted(maxPortalLookups)
	return newLookupHandler("portal", func(ctx context.Context, argument string) (any, error) {
		if readPortal == nil {
			return nil, nil
		}
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer slots.Release(1)
		ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		return readPortal(ctx, common.HexToHash(argument))
	})
}

// newLookupHandler returns a handler that calls lookUp with the path value "argument".
func newLookupHandler(subject string, lookUp func(ctx context.Context, argument string) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		argument := request.PathValue("argument")
		if argument != "" && !argumentPattern.MatchString(argument) {
			http.Error(writer, "the argument is not a hex quantity or hash", http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		result, err := lookUp(ctx, argument)
		if err != nil {
			// The body tells this status from that of a reverse proxy whose replica is down.
			writeJSONWithStatus(writer, http.StatusBadGateway, map[string]string{"noAnswer": subject})
			return
		}
		writeJSON(writer, result)
	}
}

func callUpstream[T any](ctx context.Context, u *upstream, method string, arguments ...any) (T, error) {
	return queryUpstream(ctx, u, func(ctx context.Context, call opstack.CallFunc) (result T, err error) {
		err = call(ctx, &result, method, arguments...)
		return result, err
	})
}

// queryUpstream returns the result of query on the first node for which it succeeds.
func queryUpstream[T any](
	ctx context.Context, u *upstream, query func(context.Context, opstack.CallFunc) (T, error),
) (result T, _ error) {
	// The queue is first in, first out. A connection has one request in it, so all connections take turns.
	if err := u.slots.Acquire(ctx, 1); err != nil {
		return result, err
	}
	defer u.slots.Release(1)
	firstIndex := int(u.preferredIndex.Load())
	for offset := range u.urls {
		index := (firstIndex + offset) % len(u.urls)
		result, err := queryNode(ctx, u, u.urls[index], query)
		if err == nil {
			u.preferredIndex.Store(int64(index))
			return result, nil
		}
		if ctx.Err() != nil {
			// The next lookup skips the nodes that have failed, and also this one unless the visitor has left.
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				index = (index + 1) % len(u.urls)
			}
			u.preferredIndex.Store(int64(index))
			break
		}
	}
	return result, errors.New("no node answers")
}

func queryNode[T any](
	ctx context.Context, u *upstream, url string, query func(context.Context, opstack.CallFunc) (T, error),
) (result T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	connection, err := rpc.DialOptions(ctx, url, rpc.WithHTTPClient(u.client))
	if err != nil {
		return result, err
	}
	defer connection.Close()
	return query(ctx, connection.CallContext)
}

func writeJSON(writer http.ResponseWriter, value any) {
	writeJSONWithStatus(writer, http.StatusOK, value)
}

func writeJSONWithStatus(writer http.ResponseWriter, status int, value any) {
	header := writer.Header()
	header.Set("Content-Type", "application/json")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the visitor has disconnected.
}
