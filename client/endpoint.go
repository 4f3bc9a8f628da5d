package client

import (
	"context"
	"fmt"
	"net/url"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

var webSocketSchemes = map[string]string{"http": "ws", "https": "wss", "ws": "ws", "wss": "wss"}

// endpoint is one replica and its current link.
type endpoint struct {
	url   string
	link  atomic.Pointer[link]
	dials singleflight.Group
}

func newEndpoint(address string) (*endpoint, error) {
	parsed, err := url.Parse(address)
	if err != nil || webSocketSchemes[parsed.Scheme] == "" || parsed.Host == "" {
		return nil, fmt.Errorf("endpoint %q: expected an http, https, ws or wss URL", address)
	}
	parsed.Scheme = webSocketSchemes[parsed.Scheme]
	return &endpoint{url: parsed.String()}, nil
}

func (e *endpoint) getOpenLink() *link {
	if link := e.link.Load(); link != nil && link.lifetime.Err() == nil {
		return link
	}
	return nil
}

// getLink returns the open link, or dials one. Concurrent callers share one dial.
func (e *endpoint) getLink(ctx context.Context, deployment *deployment) (*link, error) {
	if ctx.Err() != nil {
		return nil, newUnreachableError(e.url, ctx.Err())
	}
	if link := e.getOpenLink(); link != nil {
		return link, nil
	}
	select {
	case result := <-e.dials.DoChan("", func() (any, error) { return e.dialLink(deployment) }):
		return result.Val.(*link), result.Err
	case <-ctx.Done():
		return nil, newUnreachableError(e.url, ctx.Err())
	}
}

func (e *endpoint) dialLink(deployment *deployment) (*link, error) {
	if link := e.getOpenLink(); link != nil {
		return link, nil
	}
	conn, err := deployment.dialReplica(deployment.lifetime, e.url)
	if err != nil {
		return nil, err
	}
	link := startLink(deployment.lifetime, conn, deployment.options.FailoverTimeout)
	e.link.Store(link)
	return link, nil
}
