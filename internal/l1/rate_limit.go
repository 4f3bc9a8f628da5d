package l1

import (
	"bytes"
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
	// maxRefusalSize is the size in bytes above which a response is not searched for rateLimitPattern.
	maxRefusalSize = 1024
)

// rateLimitPattern ignores the error code, because providers use the same one for a log query that is too large.
var rateLimitPattern = regexp.MustCompile(`(?i)rate.?limit|too many requests`)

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

// rateLimitTransport repeats a request that a provider has refused for its rate. A pause or a root needs about ten
// requests in sequence, so repeating all of them would never get past a provider whose burst is smaller.
type rateLimitTransport struct {
	next       http.RoundTripper
	retryDelay time.Duration
}

// sendRequest returns the last response, and whether that is still a refusal for the rate.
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
		canRetry := retryCount < maxRateLimitRetries && request.GetBody != nil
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
