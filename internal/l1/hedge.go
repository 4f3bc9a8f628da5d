package l1

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"arbiter/internal/wire/retry"
)

// hedgeDelay is the time without an answer after which a request is first repeated. Each further wait is twice as long.
const hedgeDelay = 4 * time.Second

// hedgingTransport repeats a request that a node has not answered, and returns the first outcome. The earlier copies
// keep running, so a slow node gets to answer, and a refusal counts only once every copy has failed. A refusal is an
// HTTP error, a rate limit or a connection that the node closes or resets.
// A repeated transaction has the same hash, and takes effect once.
type hedgingTransport struct {
	// next has read the whole body, which therefore outlives the context of its attempt.
	next *rateLimitTransport
}

// RoundTrip implements http.RoundTripper. It waits for a quota between hedges, so that the wait starts no copies.
func (t hedgingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	backoff := retry.Backoff{Min: t.next.retryDelay, Max: t.next.getMaxRetryDelay()}
	deadline := time.Now().Add(maxQuotaWait)
	for {
		response, err := t.sendHedged(request)
		refusal, isRefusal := errors.AsType[statusError](err)
		if !isRefusal {
			return response, err
		}
		canWait := refusal.isRateLimit && hasQuotaWait(request) && time.Now().Before(deadline)
		if !canWait || !backoff.Wait(request.Context()) {
			return refusal.response, nil
		}
	}
}

func (t hedgingTransport) sendHedged(request *http.Request) (*http.Response, error) {
	const delayFactor = 2 // With one target, it also applies to the first wait.
	response, errs := retry.Hedge[*http.Response]{
		TargetCount: 1, Delay: hedgeDelay / delayFactor, DelayFactor: delayFactor,
		IsFinal: isConnectFailure,
		Attempt: func(ctx context.Context, _ int) (_ *http.Response, err error) {
			attempt := request.Clone(ctx)
			attempt.Body, err = request.GetBody()
			if err != nil {
				return nil, err
			}
			response, isLimited, err := t.next.sendRequest(attempt)
			if err == nil && (isLimited || response.StatusCode >= http.StatusBadRequest) {
				return nil, statusError{response, isLimited}
			}
			return response, err
		},
	}.Run(request.Context())
	if len(errs) == 0 {
		return response, nil
	}
	return nil, errs[len(errs)-1]
}

// isConnectFailure reports whether the node accepts no connection, in which case no earlier copy is awaited.
func isConnectFailure(err error) bool {
	if failure, isNetError := errors.AsType[net.Error](err); isNetError && failure.Timeout() {
		return true
	}
	failure, isOpError := errors.AsType[*net.OpError](err)
	return isOpError && (failure.Op == "dial" || failure.Op == "proxyconnect") && !errors.Is(err, syscall.ECONNRESET)
}

// statusError carries a response with an HTTP error status or a rate limit error.
type statusError struct {
	response    *http.Response
	isRateLimit bool
}

func (e statusError) Error() string { return e.response.Status }
