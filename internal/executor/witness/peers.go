package witness

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	maxPeerConnectionCount = 128
	// maxUploadCount bounds the memory of derived ledgers. A placer orders at most two uploads at a time.
	maxUploadCount = 4
	// uploadStallTimeout ends the upload to a peer that does not read.
	uploadStallTimeout = 10 * time.Second
	uploadWriteSize    = 256 << 10
	peerIdleTimeout    = 10 * time.Second
)

// newPeerClient accepts any worker or executor as the server. The certificates only keep outsiders from using the
// fleet's bandwidth, because the data is public and is checked.
func newPeerClient(identity *pki.Identity) *http.Client {
	transport := &http.Transport{
		MaxIdleConns: maxUploadCount, IdleConnTimeout: peerIdleTimeout / 2, DisableCompression: true,
		TLSHandshakeTimeout: uploadStallTimeout, DialContext: (&net.Dialer{Timeout: uploadStallTimeout}).DialContext,
	}
	if identity != nil {
		transport.TLSClientConfig = identity.NewClientConfigForRoles(pki.RoleWorker, pki.RoleExecutor)
	}
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// servePeers serves the cache's chunks and ledgers at the paths of a rollup node, until ctx ends.
func (s *Source) servePeers(ctx context.Context) error {
	uploads := semaphore.NewWeighted(maxUploadCount)
	mux := http.NewServeMux()
	for pattern, send := range map[string]func(context.Context, io.Writer, chain.Selection) error{
		chain.ChunksPattern: s.sendChunks, chain.LedgerPattern: s.sendLedger,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := pki.CheckNotRevoked(request.TLS.PeerCertificates[0], s.options.GetRevokedSerials()); err != nil {
				http.Error(writer, err.Error(), http.StatusForbidden)
				return
			}
			selected, err := chain.ParseSelection(&s.options.Domain.Genesis, request)
			if err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
				return
			}
			if uploads.Acquire(request.Context(), 1) != nil {
				return
			}
			defer uploads.Release(1)
			writer.Header().Set("Content-Type", "application/octet-stream")
			upload := &uploadWriter{writer: writer, source: s}
			if err := send(request.Context(), upload, selected); err != nil && upload.isStarted {
				panic(http.ErrAbortHandler)
			} else if err != nil {
				http.Error(writer, errNotCached.Error(), http.StatusNotFound)
			}
		})
	}
	tlsConfig := s.options.Identity.NewServerConfig(pki.RoleWorker, pki.RoleExecutor)
	listener := gateway.LimitConnections(s.options.PeerListener, maxPeerConnectionCount)
	defer context.AfterFunc(ctx, listener.CloseConnections)()
	return service.ServeHTTP(ctx, tls.NewListener(listener, tlsConfig), &http.Server{
		Handler: mux, IdleTimeout: peerIdleTimeout, MaxHeaderBytes: 4 << 10,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	})
}

func getSegment(epoch protocol.Uint64, index int) placement.Segment {
	return placement.Segment{Epoch: epoch, Index: index}
}

func (s *Source) sendChunks(_ context.Context, writer io.Writer, selected chain.Selection) error {
	chunks := s.cache.getSegment(getSegment(selected.Epoch, selected.Segment)).chunks
	if len(chunks) < selected.BlockCount {
		return errNotCached
	}
	return sendExtents(writer, chunks[selected.Start:selected.BlockCount]...)
}

func (s *Source) sendLedger(ctx context.Context, writer io.Writer, selected chain.Selection) error {
	found, err := s.cache.findDerivation(getSegment(selected.Epoch, selected.Segment))
	if err != nil {
		return err
	}
	if len(found.chunks) == 0 {
		return sendExtents(writer, found.ledger)
	}
	ledger, err := found.buildLedger(ctx, func(int) {})
	if err == nil {
		_, err = writer.Write(ledger)
	}
	return err
}

func sendExtents(writer io.Writer, extents ...extent) error {
	buffer := make([]byte, uploadWriteSize)
	for _, stored := range extents {
		reader := io.NewSectionReader(stored.file, stored.offset, int64(stored.size))
		if _, err := io.CopyBuffer(writer, reader, buffer); err != nil {
			return err
		}
	}
	return nil
}

// uploadWriter counts the sent bytes, and fails if the peer stops reading.
type uploadWriter struct {
	writer    http.ResponseWriter
	source    *Source
	isStarted bool
}

func (w *uploadWriter) Write(data []byte) (writtenSize int, err error) {
	w.isStarted = true
	for writtenSize < len(data) && err == nil {
		_ = http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(uploadStallTimeout))
		var size int
		size, err = w.writer.Write(data[writtenSize:min(len(data), writtenSize+uploadWriteSize)])
		writtenSize += size
		w.source.sentSize.Add(int64(size))
	}
	return writtenSize, err
}
