package priority

import (
	"net/http"
	"strconv"
	"sync"
	"time"
)

// Transport replaces the token in a request's path with a ticket. No response makes it send the token, because
// responses are not authenticated. It is safe for concurrent use.
type Transport struct {
	Next http.RoundTripper
	// clockOffsets maps a URL's host to the time.Duration by which its clock is ahead of the local one.
	clockOffsets sync.Map
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Referer() != "" {
		// After a redirect, http.Client copies the configured URL into this header.
		request = request.Clone(request.Context())
		request.Header.Del("Referer")
	}
	token, path := SplitPath(request.URL.Path)
	if token == "" {
		return t.Next.RoundTrip(request)
	}
	stored, _ := t.clockOffsets.Load(request.URL.Host)
	clockOffset, _ := stored.(time.Duration)
	startTime := time.Now()
	withTicket := request.Clone(request.Context())
	withTicket.URL.Path = PathPrefix + NewTicket(token, startTime.Add(clockOffset)) + path
	response, err := t.Next.RoundTrip(withTicket)
	if err != nil {
		return nil, err
	}
	if seconds, err := strconv.ParseInt(response.Header.Get(TimeHeader), 10, 64); err == nil {
		t.clockOffsets.Store(request.URL.Host, time.Unix(seconds, 0).Sub(startTime))
	}
	return response, nil
}
