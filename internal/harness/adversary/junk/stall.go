package junk

import (
	"context"
	"io"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	stalledConnectionsPerKind = 128
	slowWriteInterval         = time.Second
)

// stallKinds each occupy one connection to a replica until ctx ends or the replica closes it.
var stallKinds = []func(ctx context.Context, endpoint Endpoint){
	sendSlowly("", ""),
	sendSlowly("POST / HTTP/1.1\r\nHost: arbiter\r\nX-Padding: ", "x"),
	sendSlowly(
		"POST / HTTP/1.1\r\nHost: arbiter\r\nContent-Type: application/json\r\nContent-Length: 100000\r\n\r\n",
		" ",
	),
	SubscribeWithoutReading,
}

// sendSlowly writes prefix, and then filler at long intervals. With neither, the connection is idle.
func sendSlowly(prefix, filler string) func(ctx context.Context, endpoint Endpoint) {
	return func(ctx context.Context, endpoint Endpoint) {
		conn, err := endpoint.dialStream(ctx)
		if err != nil {
			return
		}
		defer conn.Close()
		for _, err = io.WriteString(conn, prefix); err == nil && service.Sleep(ctx, slowWriteInterval); {
			_, err = io.WriteString(conn, filler)
		}
	}
}

// SubscribeWithoutReading subscribes to roots and events, and reads nothing until ctx ends.
func SubscribeWithoutReading(ctx context.Context, endpoint Endpoint) {
	conn, err := endpoint.dialSocket(ctx)
	if err != nil {
		return
	}
	conn.Send(encodeRequest("arbiter_subscribe", protocol.TopicRoots, protocol.Uint64(0)))
	conn.Send(encodeRequest("arbiter_subscribe", protocol.TopicEvents, protocol.Uint64(1)))
	<-ctx.Done()
}
