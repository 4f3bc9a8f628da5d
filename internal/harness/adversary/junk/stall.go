package junk

import (
	"context"
	"io"
	"net"
	"strings"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	stalledConnectionsPerKind = 128
	slowWriteInterval         = time.Second
)

// stallKinds each occupy one connection to a replica until ctx ends or the replica closes it.
var stallKinds = []func(ctx context.Context, url string){
	sendSlowly("", ""),
	sendSlowly("POST / HTTP/1.1\r\nHost: arbiter\r\nX-Padding: ", "x"),
	sendSlowly("POST / HTTP/1.1\r\nHost: arbiter\r\nContent-Type: application/json\r\nContent-Length: 100000\r\n\r\n", " "),
	SubscribeWithoutReading,
}

// sendSlowly writes prefix, and then filler at long intervals. With neither, the connection is idle.
func sendSlowly(prefix, filler string) func(ctx context.Context, url string) {
	return func(ctx context.Context, url string) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(url, "http://"))
		if err != nil {
			return
		}
		defer conn.Close()
		for _, err = io.WriteString(conn, prefix); err == nil && service.Sleep(ctx, slowWriteInterval); {
			_, err = io.WriteString(conn, filler)
		}
	}
}

// SubscribeWithoutReading subscribes to roots and events at a replica's http URL, and reads nothing until ctx ends.
func SubscribeWithoutReading(ctx context.Context, url string) {
	conn, err := dialSocket(ctx, url)
	if err != nil {
		return
	}
	conn.Send(encodeRequest("arbiter_subscribe", protocol.TopicRoots, protocol.Uint64(0)))
	conn.Send(encodeRequest("arbiter_subscribe", protocol.TopicEvents, protocol.Uint64(1)))
	<-ctx.Done()
}
