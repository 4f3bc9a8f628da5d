package l1

import (
	"context"
	"net/http"
	"time"

	"arbiter/internal/wire/retry"
)

// hedgeDelay is the time without an answer after which a request is first repeated. Each further wait is twice as long.
const hedgeDelay = 4 * time.Second

// hedgingTransport repeats a request that a node has not answered, and returns the first outcome. The earlier copies
// keep running, so a slow node gets to answer. A repeated transaction has the same hash, and takes effect once.
type hedgingTransport struct {
	// next has read the whole body, which therefore outlives the context of its attempt.
	next *rateLimitTransport
}

// RoundTrip implements http.RoundTripper.
func (t hedgingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	const delayFactor = 2 // With one target, it also applies to the first wait.
	response, errs := retry.Hedge[*http.Response]{
		TargetCount: 1, Delay: hedgeDelay / delayFactor, DelayFactor: delayFactor,
		IsFinal: func(error) bool { return true },
		Attempt: func(ctx context.Context, _ int) (_ *http.Response, err error) {
			attempt := request.Clone(ctx)
			attempt.Body, err = request.GetBody()
			if err != nil {
				return nil, err
			}
			return t.next.RoundTrip(attempt)
		},
	}.Run(request.Context())
	if len(errs) > 0 {
		return nil, errs[len(errs)-1]
	}
	return response, nil
}
