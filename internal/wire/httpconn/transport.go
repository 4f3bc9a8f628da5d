// Package httpconn is the transport of every HTTP client. It replaces a connection that has failed without a reset,
// as after the failover of a NAT gateway or a load balancer. It sets no time limit on a request, so a slow server
// always gets to answer.
package httpconn

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"arbiter/internal/wire/priority"
	"arbiter/internal/wire/retry"
)

// A connection that has been silent for probeDelay is probed, and is closed unless its peer answers in probeTimeout.
const (
	probeDelay   = 3 * time.Second
	probeTimeout = 5 * time.Second
)

// Transport is an http.RoundTripper. Its fields may be changed before the first request.
type Transport struct {
	*http.Transport
	tickets *priority.Transport
}

// NewTransport returns a transport with a connection pool of its own, which uses the environment's proxy.
func NewTransport() Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = Dial
	// The timeout of an HTTP/2 request ends only its stream, so without pings every retry would use the connection.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: probeDelay, PingTimeout: probeTimeout}
	return Transport{Transport: transport, tickets: &priority.Transport{Next: transport}}
}

// RoundTrip closes the idle connections after a timeout on a reused one. They share its path, and HTTP/1.1 has no
// ping that passes a TCP proxy, so each could cost a further timeout. It replaces a priority token with a ticket.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	var isReused atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused.Store(info.Reused) }}
	ctx := httptrace.WithClientTrace(request.Context(), trace)
	response, err := t.tickets.RoundTrip(request.WithContext(ctx))
	if err != nil && isReused.Load() && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.CloseIdleConnections()
	}
	return response, err
}

// Dial returns a TCP connection that fails once its peer's host stops acknowledging data or keepalive probes.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	const dialTimeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialer := &net.Dialer{Control: setUserTimeout, KeepAliveConfig: net.KeepAliveConfig{
		Enable: true, Idle: probeDelay, Interval: time.Second, Count: int(probeTimeout / time.Second),
	}}
	return retry.DialHedged(ctx, func(ctx context.Context) (net.Conn, error) {
		return dialer.DialContext(ctx, network, address)
	})
}
