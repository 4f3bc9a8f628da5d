// Package gateway serves JSON-RPC and HTTP routes to anonymous clients with bounded memory and CPU time.
//
// Public requests share these limited resources:
//   - Connections, and memory for request and response bodies. Package connlimit evicts connections beyond a limit.
//   - CPU slots. Each call of a batch waits for a slot of its own, in a queue of package fairqueue.
//
// A request whose path starts with the priority prefix has separate slots, and its connection is never evicted. One
// with the workers' token has a third set of slots, and the public limits on connections and memory.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"arbiter/internal/platform/connlimit"
	"arbiter/internal/platform/headerlimit"
	"arbiter/internal/platform/service"
	"arbiter/internal/wire/priority"
	"arbiter/protocol"
)

const (
	maxHeaderSize = 8 << 10
	// publicDownloadTimeout ends a public download, so that a slow reader releases the only public download slot.
	// The client continues with a Range request.
	publicDownloadTimeout = time.Minute
	priorityDownloadCount = 4
	// workerDownloadCount is the most that a placer orders from one rollup node at a time.
	workerDownloadCount = 3
)

// Options configures a Server. A zero field selects its default.
type Options struct {
	// PriorityToken is the secret in the URLs that FormatPriorityURL returns. By default no request has priority.
	PriorityToken string
	// GetRevokedSerials lists the certificates whose DeriveWorkerToken counts as public. By default there are none.
	GetRevokedSerials func() []protocol.Hash
	// Certificate lets clients use TLS on the same port.
	Certificate *tls.Certificate
	// Header is added to every response.
	Header http.Header
	// MaxConnections limits the public connections. The default is 2,048, or fewer if open files are scarce.
	MaxConnections int
	// MaxMemory limits the bytes of all public requests and responses. The default is 64 MiB.
	MaxMemory int
	// MaxRequestSize limits a request body, in bytes. The default is 1 MiB.
	MaxRequestSize int
	// MaxBatchSize limits the calls of a batch. The default is 1,000.
	MaxBatchSize int
	// Slots limits the public calls that run at once. The default is a quarter of GOMAXPROCS, and at least 1.
	Slots int
}

// Server is an HTTP server. All routes are registered before Serve is called.
type Server struct {
	options        Options
	mux            *http.ServeMux
	connections    *connlimit.Table
	public         *pool
	priority       *pool
	workers        *pool
	verifier       *priority.Verifier
	workerVerifier *priority.Verifier
	sentSize       atomic.Uint64
}

// New returns a server without routes.
func New(options Options) *Server {
	processorCount := runtime.GOMAXPROCS(0)
	options.MaxConnections = cmp.Or(options.MaxConnections, 2048)
	options.MaxMemory = cmp.Or(options.MaxMemory, 64<<20)
	options.MaxRequestSize = cmp.Or(options.MaxRequestSize, 1<<20)
	options.MaxBatchSize = cmp.Or(options.MaxBatchSize, 1000)
	options.Slots = cmp.Or(options.Slots, max(1, processorCount/4))
	limits := connlimit.Options{MaxConnections: options.MaxConnections, MaxHeldBytes: options.MaxMemory}
	public := newPool(options.Slots, 1)
	public.requestMemory = semaphore.NewWeighted(int64(2*options.MaxMemory + requestCopyCount*options.MaxRequestSize))
	workers := newPool(max(1, processorCount/2), workerDownloadCount)
	workers.requestMemory = public.requestMemory
	return &Server{
		options:        options,
		mux:            http.NewServeMux(),
		connections:    connlimit.NewTable(limits),
		public:         public,
		priority:       newPool(processorCount, priorityDownloadCount),
		workers:        workers,
		verifier:       priority.NewVerifier(options.PriorityToken),
		workerVerifier: newWorkerVerifier(options),
	}
}

// FormatPriorityURL returns the URL under which the server at baseURL serves every route with priority.
func FormatPriorityURL(baseURL, token string) string {
	return strings.TrimSuffix(baseURL, "/") + priority.PathPrefix + token
}

// Handle registers a route whose response is at most a few MiB. handler runs in a CPU slot and writes to a buffer.
func (s *Server) Handle(pattern string, handler http.Handler) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		current := getExchange(request.Context())
		response := current.runHandler(pattern, 0, handler, request, writer.Header())
		writer.WriteHeader(response.status)
		s.sentSize.Add(uint64(response.body.Len()))
		current.writeBuffered(writer, response.body.Bytes())
	})
}

// HandleDownload registers a route with a large response. Few such handlers run at once, and they write to the socket.
func (s *Server) HandleDownload(pattern string, handler http.Handler) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		current := getExchange(request.Context())
		if current.pool.downloads.Acquire(request.Context(), 1) != nil {
			panic(http.ErrAbortHandler)
		}
		defer current.pool.downloads.Release(1)
		if current.pool != s.priority {
			timer := time.AfterFunc(publicDownloadTimeout, func() { _ = current.connection.Close() })
			defer timer.Stop()
		}
		handler.ServeHTTP(countingWriter{ResponseWriter: writer, size: &s.sentSize}, request)
	})
}

// Serve accepts HTTP/1.1 connections until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	server := &http.Server{
		Handler:        http.HandlerFunc(s.serveRequest),
		MaxHeaderBytes: maxHeaderSize,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			opened := accepted.(*headerlimit.Conn).Conn.(*protocolConn).connection
			return context.WithValue(opened.bindContext(ctx), exchangeKey{}, &exchange{connection: opened})
		},
	}
	limited := headerlimit.Listener{Listener: protocolListener{newListener(listener, s.connections), s}}
	group.Go(func() error { return service.ServeHTTP(ctx, limited, server) })
	group.Go(func() error { return s.public.scheduler.Run(ctx) })
	group.Go(func() error { return s.priority.scheduler.Run(ctx) })
	group.Go(func() error { return s.workers.scheduler.Run(ctx) })
	return group.Wait()
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	current := getExchange(request.Context())
	current.pool = s.public
	maps.Copy(writer.Header(), s.options.Header)
	writer.Header().Set(priority.TimeHeader, strconv.FormatInt(time.Now().Unix(), 10))
	if credential, path := priority.SplitPath(request.URL.Path); path != request.URL.Path {
		// Another token only loses its priority, so that the hosts can change to a new one in turn.
		if s.verifier.AcceptCredential(credential) {
			current.pool = s.priority
		} else if s.workerVerifier.AcceptCredential(credential) {
			current.pool = s.workers
		}
		request.URL.Path = path
		request.URL.RawPath = ""
	}
	if current.pool == s.priority {
		current.connection.entry.Remove()
		current.connection.listener.DiscountConnection(current.connection.RemoteAddr())
	} else {
		current.connection.entry.Insert()
	}
	// Any other route would read the body inside its CPU slot, and without the limits on requests and batches.
	if request.ContentLength != 0 && request.Method != http.MethodPost {
		http.Error(writer, "a request with a body must use POST", http.StatusMethodNotAllowed)
		return
	}
	s.mux.ServeHTTP(writer, request)
}
