package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"arbiter/internal/wire/wsconn"
)

const (
	// A dial is never abandoned for being slow. Further dials start beside it, at intervals that double up to
	// maxDialInterval. maxDialDuration only bounds the number of sockets to a silent endpoint.
	maxDialInterval = 4 * time.Second
	maxDialDuration = 3 * time.Minute
)

var (
	errDialPending = errors.New("no connection yet")
	errLinkUnused  = errors.New("another connection answered first")
)

// pool holds the links to all endpoints, and dials them on demand.
type pool struct {
	deployment *deployment
	// lifetime ends all dials and links.
	lifetime context.Context

	// mutex guards the fields below and those of the endpoints.
	mutex     sync.Mutex
	endpoints []endpoint
	// changed is closed and replaced when a dial ends.
	changed chan struct{}
	// newestLink is the result of the last successful dial.
	newestLink *link
}

type endpoint struct {
	// links has several elements only after one has stalled.
	links []*link
	// dials is nil unless a dial is running.
	dials *dialGroup
	// lastFailure is that of the last dial that ended, or nil if it succeeded.
	lastFailure error
}

// dialGroup is the concurrent dials of one endpoint. It ends when one succeeds or all have failed.
type dialGroup struct {
	lifetime     context.Context
	cancel       context.CancelFunc
	runningCount int
	interval     time.Duration
	nextDialAt   time.Time
	failure      error
}

func newPool(lifetime context.Context, deployment *deployment) *pool {
	return &pool{
		deployment: deployment, lifetime: lifetime,
		endpoints: make([]endpoint, len(deployment.urls)), changed: make(chan struct{}),
	}
}

func (e *endpoint) findUsableLink() *link {
	if index := slices.IndexFunc(e.links, (*link).isUsable); index >= 0 {
		return e.links[index]
	}
	return nil
}

// acquireLink returns a link to the endpoint with an index. If none opens within timeout it fails, and the dial goes
// on. If acceptsOther is set, it returns a link to any endpoint that opens meanwhile.
func (p *pool) acquireLink(ctx context.Context, index int, timeout time.Duration, acceptsOther bool) (*link, error) {
	url := p.deployment.urls[index]
	if ctx.Err() != nil {
		return nil, newUnreachableError(url, ctx.Err())
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := &p.endpoints[index]
	if usable := target.findUsableLink(); usable != nil {
		return usable, nil
	}
	dials := p.requestDial(index)
	previousLink := p.newestLink
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		p.waitForChange(waitContext)
		if usable := target.findUsableLink(); usable != nil {
			return usable, nil
		}
		switch {
		case acceptsOther && p.newestLink != previousLink:
			return p.newestLink, nil
		case dials.failure != nil:
			return nil, dials.failure
		case ctx.Err() != nil:
			return nil, newUnreachableError(url, ctx.Err())
		case waitContext.Err() != nil || target.dials != dials:
			return nil, cmp.Or(target.lastFailure, newUnreachableError(url, errDialPending))
		}
	}
}

// waitForChange releases the mutex while it waits.
func (p *pool) waitForChange(ctx context.Context) {
	changed := p.changed
	p.mutex.Unlock()
	defer p.mutex.Lock()
	select {
	case <-changed:
	case <-ctx.Done():
	}
}

// requestDial starts a dial unless the last one is recent and still running.
func (p *pool) requestDial(index int) *dialGroup {
	target := &p.endpoints[index]
	if target.dials == nil {
		target.dials = &dialGroup{interval: p.deployment.getCheckInterval()}
		target.dials.lifetime, target.dials.cancel = context.WithCancel(p.lifetime)
	}
	dials := target.dials
	if time.Now().Before(dials.nextDialAt) {
		return dials
	}
	dials.nextDialAt = time.Now().Add(dials.interval)
	dials.interval = max(dials.interval, min(2*dials.interval, maxDialInterval))
	dials.runningCount++
	go func() {
		ctx, cancel := context.WithTimeout(dials.lifetime, maxDialDuration)
		defer cancel()
		conn, roundTrip, err := p.deployment.dialReplica(ctx, p.deployment.urls[index])
		p.finishDial(index, dials, conn, roundTrip, err)
	}()
	return dials
}

func (p *pool) finishDial(index int, dials *dialGroup, conn *wsconn.Conn, roundTrip time.Duration, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := &p.endpoints[index]
	if target.dials != dials {
		if err == nil {
			_ = conn.Close()
		}
		return
	}
	target.lastFailure = err
	dials.runningCount--
	if err != nil && dials.runningCount > 0 {
		return
	}
	if err == nil {
		idleTimeout := max(p.deployment.options.FailoverTimeout, checksPerTimeout*roundTrip)
		p.newestLink = startLink(p.lifetime, conn, index, idleTimeout, roundTrip)
		target.links = append(slices.DeleteFunc(target.links, (*link).isClosed), p.newestLink)
	}
	dials.failure = err
	target.cancelDials()
	close(p.changed)
	p.changed = make(chan struct{})
}

func (e *endpoint) cancelDials() {
	if e.dials != nil {
		e.dials.cancel()
		e.dials = nil
	}
}

// closeOtherLinks ends every dial, and every link except kept. No other goroutine may be using the pool.
func (p *pool) closeOtherLinks(kept *link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.endpoints {
		p.endpoints[index].cancelDials()
		for _, other := range p.endpoints[index].links {
			if other != kept {
				other.cancel(errLinkUnused)
			}
		}
	}
}
