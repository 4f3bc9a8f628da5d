package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/gorilla/websocket"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/platform/service"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

const (
	responseHeaderBytes = 256
	// fileChunkBytes is the part of a dashboard file that one job pays for.
	fileChunkBytes = 32 << 10
	// rootCacheControl is short because a root's certificate changes when a replica is replaced.
	rootCacheControl = "public, max-age=10"
)

func (s *server) newRouter() http.Handler {
	router := http.NewServeMux()
	router.HandleFunc("POST /{$}", s.serveRPC)
	router.HandleFunc("GET /v1/roots/{epoch}", s.serveRoot)
	service.HandleHealth(router, s.replica.CheckReady)
	router.HandleFunc("OPTIONS /", servePreflight)
	dashboard := s.options.Dashboard
	if dashboard == nil {
		dashboard = http.NotFoundHandler()
	}
	router.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		session := getConn(request).session
		if websocket.IsWebSocketUpgrade(request) {
			s.upgradeConnection(writer, request)
		} else if session.WaitUntilScheduled(admission.KindPage, 2*cost.HTTPRequest, responseHeaderBytes) == nil {
			dashboard.ServeHTTP(chargingWriter{writer, session}, request)
		}
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if admitRequest(request) == nil {
			// Any origin may call: the API has no cookies, and every write carries its own signature.
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			router.ServeHTTP(writer, request)
		}
	})
}

// admitRequest charges every request before it is routed. It returns an error if the connection closes first.
func admitRequest(request *http.Request) error {
	conn := getConn(request)
	if conn.isInHandshake.Swap(false) {
		conn.session.FinishHandshake()
		conn.listener.DiscountConnection(conn.RemoteAddr())
	}
	if request.Header.Get("X-Forwarded-For") != "" { // A proxy on this host relays traffic that crosses the link.
		conn.session.EnableMetering()
	}
	if websocket.IsWebSocketUpgrade(request) { // A proxy can reuse any other connection for another client.
		conn.presentCredential(request.Header.Get(protocol.CredentialHeader))
	}
	conn.session.RecordRequest(responseHeaderBytes)
	return conn.session.WaitUntilScheduled(admission.KindSetup, cost.HTTPRequest, responseHeaderBytes)
}

// chargingWriter pays for each chunk of a response before it writes it.
type chargingWriter struct {
	http.ResponseWriter
	session *admission.Session
}

func (w chargingWriter) Write(data []byte) (int, error) {
	// The file server holds a buffer of one chunk while it waits.
	w.session.ReserveMemory(fileChunkBytes)
	defer w.session.FreeMemory(fileChunkBytes)
	writtenBytes := 0
	for chunk := range slices.Chunk(data, fileChunkBytes) {
		estimate := cost.SocketCall + cost.Multiply(len(chunk), cost.RawByte)
		if err := w.session.WaitUntilScheduled(admission.KindPage, estimate, len(chunk)); err != nil {
			return writtenBytes, err
		}
		byteCount, err := w.ResponseWriter.Write(chunk)
		writtenBytes += byteCount
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func servePreflight(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Access-Control-Allow-Methods", "GET, POST")
	writer.Header().Set("Access-Control-Allow-Headers", "*")
	writer.Header().Set("Access-Control-Max-Age", "86400")
	writer.WriteHeader(http.StatusNoContent)
}

func writeJSON(writer http.ResponseWriter, status int, body []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A failed write closes the connection.
}

// newHTTPExchange returns an exchange, and a function that returns true once it has its replies, or false if the
// connection closes first.
func (s *server) newHTTPExchange(request *http.Request) (_ *exchange, waitForReplies func() bool) {
	session := getConn(request).session
	delivered := make(chan struct{})
	return &exchange{server: s, session: session, deliver: func(*exchange) { close(delivered) }}, func() bool {
		select {
		case <-delivered:
			return true
		case <-session.Context().Done():
			return false
		}
	}
}

// bodyReader extends the read deadline before each read, so that a body may take any time while it makes progress.
type bodyReader struct {
	body io.Reader
	conn *sessionConn
}

func (r bodyReader) Read(data []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(transferTimeout)); err != nil {
		return 0, err
	}
	return r.body.Read(data)
}

func (s *server) serveRPC(writer http.ResponseWriter, request *http.Request) {
	e, waitForReplies := s.newHTTPExchange(request)
	defer e.freeMemory()
	e.declaredBytes = int(min(request.ContentLength, MaxMessageBytes))
	e.messageBytes = min(e.declaredBytes, maxHeaderBytes)
	if request.ContentLength > MaxMessageBytes {
		e.newOnlyCall(jsonrpc.NullID).reject(errMessageTooLarge)
	} else if e.receiveMessage(bodyReader{request.Body, getConn(request)}, false) != nil {
		e.session.Close()
		return
	}
	if !waitForReplies() {
		return
	}
	switch body := e.appendResponse(nil); {
	case len(body) == 0:
		writer.WriteHeader(http.StatusNoContent)
	case errors.Is(e.replies[0].Err, errMessageTooLarge):
		writeJSON(writer, http.StatusRequestEntityTooLarge, body)
	default:
		writeJSON(writer, http.StatusOK, body)
	}
}

func (s *server) serveRoot(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	text := request.PathValue("epoch")
	epoch, isNumber := math.ParseUint64(text)
	if !isNumber && text != "latest" {
		writeError(writer, http.StatusBadRequest, protocol.Errorf(protocol.ReasonMalformed,
			`epoch is %.32q, expected a 64-bit decimal or hex number or "latest"`, text))
		return
	}
	e, waitForReplies := s.newHTTPExchange(request)
	defer e.freeMemory()
	selector := EpochSelector{epoch: protocol.Uint64(epoch), isLatest: !isNumber}
	if getRoot(e.newOnlyCall(jsonrpc.NullID), &rootParams{Epoch: selector}) != nil || !waitForReplies() {
		return
	}
	switch root, isResolved := e.replies[0].Result.(json.RawMessage); {
	case e.replies[0].Err != nil:
		writeError(writer, http.StatusServiceUnavailable, e.replies[0].Err)
	case !isResolved:
		writeJSON(writer, http.StatusNotFound, []byte("null"))
	default:
		if isNumber {
			writer.Header().Set("Cache-Control", rootCacheControl)
		}
		writeJSON(writer, http.StatusOK, root)
	}
}

func writeError(writer http.ResponseWriter, status int, err error) {
	// The value has only integers and strings.
	body, _ := json.Marshal(map[string]*jsonrpc.Error{"error": jsonrpc.ConvertError(err)})
	writeJSON(writer, status, body)
}
