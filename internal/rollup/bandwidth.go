package rollup

import (
	"context"
	"net"
	"net/http"
	"slices"

	"golang.org/x/time/rate"
)

const (
	// defaultDownloadMbps and a replica's default public_bandwidth_mbps together leave a 500 Mbit/s link unsaturated.
	defaultDownloadMbps = 250
	maxDownloadMbps     = 100_000
	pacedWriteSize      = 64 << 10
)

// bandwidthLimit paces all large downloads to other hosts together. They would otherwise fill the queue of the link,
// and delay the messages of the replica and the agents on this host.
type bandwidthLimit struct{ limiter *rate.Limiter }

func newBandwidthLimit(mbps int) bandwidthLimit {
	return bandwidthLimit{rate.NewLimiter(rate.Limit(mbps)*1e6/8, 2*pacedWriteSize)}
}

func (l bandwidthLimit) wrap(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isFromOwnHost(request) {
			writer = &pacedWriter{ResponseWriter: writer, ctx: request.Context(), limiter: l.limiter}
		}
		handler.ServeHTTP(writer, request)
	})
}

func isFromOwnHost(request *http.Request) bool {
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	remote := net.ParseIP(host)
	local, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return remote.IsLoopback() || (isTCP && remote.Equal(local.IP))
}

type pacedWriter struct {
	http.ResponseWriter
	ctx     context.Context
	limiter *rate.Limiter
}

func (w *pacedWriter) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, pacedWriteSize) {
		if err := w.limiter.WaitN(w.ctx, len(chunk)); err != nil {
			return writtenSize, err
		}
		size, err := w.ResponseWriter.Write(chunk)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}
