package rollup

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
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
type bandwidthLimit struct {
	limiter *rate.Limiter
	// sentSize counts the paced bytes.
	sentSize atomic.Uint64
}

func newBandwidthLimit(mbps int) *bandwidthLimit {
	bytesPerSecond := rate.Limit(cmp.Or(mbps, defaultDownloadMbps)) * 1e6 / 8
	return &bandwidthLimit{limiter: rate.NewLimiter(bytesPerSecond, 2*pacedWriteSize)}
}

func (l *bandwidthLimit) registerMetric(registry *prometheus.Registry) {
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "arbiter_rollup_remote_data_bytes_total", Help: "Large downloads sent to other hosts.",
	}, func() float64 { return float64(l.sentSize.Load()) }))
}

func (l *bandwidthLimit) wrap(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isFromOwnHost(request) {
			writer = &pacedWriter{ResponseWriter: writer, ctx: request.Context(), limit: l}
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
	ctx   context.Context
	limit *bandwidthLimit
}

func (w *pacedWriter) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, pacedWriteSize) {
		if err := w.limit.limiter.WaitN(w.ctx, len(chunk)); err != nil {
			return writtenSize, err
		}
		size, err := w.ResponseWriter.Write(chunk)
		writtenSize += size
		w.limit.sentSize.Add(uint64(size))
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}
