package rollup

import (
	"net/http"

	"github.com/klauspost/compress/zstd"

	"arbiter/internal/rollup/chain"
)

// compressResponses encodes a successful response with zstd if the request accepts only that and has no Range. The
// hosts' links limit how fast empty workers start, and journal/data-placement.md has the gain.
func compressResponses(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Accept-Encoding") != chain.ContentEncoding || request.Header.Get("Range") != "" {
			handler.ServeHTTP(writer, request)
			return
		}
		compressing := &compressingWriter{ResponseWriter: writer}
		handler.ServeHTTP(compressing, request)
		if compressing.encoder != nil {
			_ = compressing.encoder.Close() // The client notices a truncated stream.
		}
	})
}

type compressingWriter struct {
	http.ResponseWriter
	hasStatus bool
	// encoder is nil unless the status is 200.
	encoder *zstd.Encoder
}

func (w *compressingWriter) WriteHeader(status int) {
	if w.hasStatus = true; status == http.StatusOK {
		w.Header().Set("Content-Encoding", chain.ContentEncoding)
		w.Header().Del("Content-Length")
		w.encoder, _ = zstd.NewWriter(w.ResponseWriter, // The options are valid.
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(chain.CompressionWindowSize))
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *compressingWriter) Write(data []byte) (int, error) {
	if !w.hasStatus {
		w.WriteHeader(http.StatusOK)
	}
	if w.encoder == nil {
		return w.ResponseWriter.Write(data)
	}
	return w.encoder.Write(data)
}
