package priority

import (
	"net/http"
	"strconv"
	"sync"
	"time"
)

// Transport replaces the token in a request's path with a ticket. It is safe for concurrent use.
type Transport struct {
	Next http.RoundTripper
	// servers maps a URL's host to its serverState.
	servers sync.Map
}

type serverState struct {
	// clockOffset is the server's time minus the local time.
	clockOffset time.Duration
	// needsToken marks an earlier release. It is never set after a response with TimeHeader.
	needsToken bool
}

func (t *Transport) getServerState(host string) serverState {
	stored, _ := t.servers.Load(host)
	state, _ := stored.(serverState)
	return state
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	token, path := SplitPath(request.URL.Path)
	if token == "" {
		return t.Next.RoundTrip(request)
	}
	state := t.getServerState(request.URL.Host)
	if state.needsToken {
		return t.sendRequest(request)
	}
	withTicket := request.Clone(request.Context())
	withTicket.URL.Path = PathPrefix + NewTicket(token, time.Now().Add(state.clockOffset)) + path
	response, err := t.sendRequest(withTicket)
	if err != nil || response.StatusCode != http.StatusForbidden || !t.getServerState(request.URL.Host).needsToken {
		return response, err
	}
	// The second release refuses a ticket before it acts on the request.
	repeated := request.Clone(request.Context())
	if request.Body != nil {
		if request.GetBody == nil {
			return response, nil
		}
		repeated.Body, err = request.GetBody()
	}
	_ = response.Body.Close()
	if err != nil {
		return nil, err
	}
	return t.sendRequest(repeated)
}

// sendRequest updates the serverState from the response. Other statuses than 200 and 403 can be a proxy's own.
func (t *Transport) sendRequest(request *http.Request) (*http.Response, error) {
	startTime := time.Now()
	response, err := t.Next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if seconds, err := strconv.ParseInt(response.Header.Get(TimeHeader), 10, 64); err == nil {
		t.servers.Store(request.URL.Host, serverState{clockOffset: time.Unix(seconds, 0).Sub(startTime)})
	} else if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusForbidden {
		t.servers.LoadOrStore(request.URL.Host, serverState{needsToken: true})
	}
	return response, nil
}
