package l1

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"time"

	"arbiter/internal/platform/service"
)

const (
	// The retries of one request span more than a second, which is the period of most providers' limits.
	rateLimitRetryDelay = 150 * time.Millisecond
	maxRateLimitRetries = 8
	// maxRetryDelayFactor is the ratio of the longest delay to the first, where delays double.
	maxRetryDelayFactor = 16
	// maxQuotaWait outlasts a quota per minute. A quota per day or month ends the request with an error.
	maxQuotaWait = 2 * time.Minute
	// maxRefusalSize is the size in bytes above which a response is not searched for rateLimitPattern.
	maxRefusalSize = 1024
)

// rateLimitPattern ignores the error code, because providers use the same one for a log query that is too large.
var rateLimitPattern = regexp.MustCompile(`(?i)rate.?limit|request rate|too many requests`)

// limitExceededPattern matches the error of EIP-1474, which means a rate limit for any request but a log query.
var limitExceededPattern = regexp.MustCompile(`(?i)"code":\s*-32005\b|"limit exceeded`)

func isRateLimited(request *http.Request, response *http.Response, responseBody []byte) bool {
	switch {
	case response.StatusCode == http.StatusTooManyRequests:
		return true
	case len(responseBody) > maxRefusalSize:
		return false
	}
	return rateLimitPattern.Match(responseBody) || (limitExceededPattern.Match(responseBody) && !isLogQuery(request))
}

func isLogQuery(request *http.Request) bool {
	reader, err := request.GetBody()
	if err != nil {
		return false
	}
	body, _ := io.ReadAll(reader)
	return bytes.Contains(body, []byte(`"eth_getLogs"`))
}

type quotaWaitKey struct{}

// WithQuotaWait returns a context whose L1 requests wait for the next period of a provider's quota, instead of failing
// after a second. It suits a sequence of reads that a failure would start again.
func WithQuotaWait(ctx context.Context) context.Context {
	return context.WithValue(ctx, quotaWaitKey{}, true)
}

func hasQuotaWait(request *http.Request) bool { return request.Context().Value(quotaWaitKey{}) != nil }

// rateLimitTransport repeats a request that a provider has refused for its rate. A pause or a root needs about ten
// requests in sequence, so repeating all of them would never get past a provider whose burst is smaller.
type rateLimitTransport struct {
	next       http.RoundTripper
	retryDelay time.Duration
}

func (t rateLimitTransport) getMaxRetryDelay() time.Duration {
	return maxRetryDelayFactor * t.retryDelay
}

// sendRequest returns the last response, and whether that is still a refusal for the rate. It leaves the retries of a
// request from WithQuotaWait to its caller.
func (t rateLimitTransport) sendRequest(request *http.Request) (*http.Response, bool, error) {
	for retryCount := 0; ; retryCount++ {
		response, err := t.next.RoundTrip(request)
		if err != nil {
			return nil, false, err
		}
		body, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return nil, false, err
		}
		response.Body = io.NopCloser(bytes.NewReader(body))
		canRetry := retryCount < maxRateLimitRetries && request.GetBody != nil && !hasQuotaWait(request)
		isLimited := isRateLimited(request, response, body)
		if !canRetry || !isLimited || !service.Sleep(request.Context(), t.retryDelay) {
			return response, isLimited, nil
		}
		request = request.Clone(request.Context())
		request.Body, err = request.GetBody()
		if err != nil {
			return nil, false, err
		}
	}
}
