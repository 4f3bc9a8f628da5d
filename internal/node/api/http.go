package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/gorilla/websocket"

	"arbiter/internal/node/admission"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

// costHTTPRequest is what net/http spends on a request, beyond what a WebSocket message costs.
const costHTTPRequest = 4 * admission.CostRequest

func (s *server) newRouter(dashboard http.Handler) http.Handler {
	router := http.NewServeMux()
	router.HandleFunc("POST /{$}", s.serveRPC)
	router.HandleFunc("GET /v1/roots/{epoch}", s.serveRoot)
	router.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { writeHealth(writer, nil) })
	router.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) { writeHealth(writer, s.replica.CheckReady()) })
	router.HandleFunc("OPTIONS /", servePreflight)
	if dashboard == nil {
		dashboard = http.NotFoundHandler()
	}
	router.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		if websocket.IsWebSocketUpgrade(request) {
			s.upgradeConnection(writer, request)
		} else if waitForTurn(request, admission.MaxJobCost) {
			dashboard.ServeHTTP(writer, request)
		}
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Any origin may call: the API has no cookies, and every write carries its own signature.
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		router.ServeHTTP(writer, request)
	})
}

// waitForTurn charges for a handler that cannot run as a job. It returns false if the connection closes first.
func waitForTurn(request *http.Request, cost admission.Cost) bool {
	session, started := getSession(request), make(chan struct{})
	session.Schedule(cost, func() { close(started) })
	return waitForSignal(request, started)
}

func waitForSignal(request *http.Request, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-getSession(request).Context().Done():
		return false
	}
}

func servePreflight(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Access-Control-Allow-Methods", "GET, POST")
	writer.Header().Set("Access-Control-Allow-Headers", "*")
	writer.Header().Set("Access-Control-Max-Age", "86400")
	writer.WriteHeader(http.StatusNoContent)
}

func writeHealth(writer http.ResponseWriter, err error) {
	writer.Header().Set("Cache-Control", "no-store")
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "ok") // A failed write closes the connection.
}

func writeJSON(writer http.ResponseWriter, status int, body []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A failed write closes the connection.
}

func (s *server) newHTTPExchange(request *http.Request) (_ *exchange, delivered <-chan struct{}) {
	session, done := getSession(request), make(chan struct{})
	session.Charge(costHTTPRequest)
	return &exchange{server: s, session: session, deliver: func(*exchange) { close(done) }}, done
}

func (s *server) serveRPC(writer http.ResponseWriter, request *http.Request) {
	e, delivered := s.newHTTPExchange(request)
	defer e.releaseMemory()
	e.messageBytes = int(min(request.ContentLength, maxHeaderBytes))
	if request.ContentLength > MaxMessageBytes {
		e.refuseMessage(jsonrpc.NullID, errMessageTooLarge)
	} else if e.receiveMessage(request.Body, false) != nil {
		e.session.Close()
		return
	}
	if !waitForSignal(request, delivered) {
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
		err := protocol.Errorf(protocol.ReasonMalformed, `epoch is %.32q, expected a 64-bit decimal or hex number or "latest"`, text)
		writeError(writer, http.StatusBadRequest, err)
		return
	}
	e, delivered := s.newHTTPExchange(request)
	defer e.releaseMemory()
	e.allocateReplies(1)
	e.session.Schedule(admission.CostRequest, func() {
		s.findRoot(e.newCall(0, jsonrpc.NullID), EpochSelector{epoch: protocol.Uint64(epoch), isLatest: !isNumber}, nil)
	})
	if !waitForSignal(request, delivered) {
		return
	}
	switch root, isResolved := e.replies[0].Result.(json.RawMessage); {
	case e.replies[0].Err != nil:
		writeError(writer, http.StatusServiceUnavailable, e.replies[0].Err)
	case !isResolved:
		writeJSON(writer, http.StatusNotFound, []byte("null"))
	default:
		if isNumber { // The root is final, but its signers change when replicas are replaced.
			writer.Header().Set("Cache-Control", "public, max-age=10")
		}
		writeJSON(writer, http.StatusOK, root)
	}
}

func writeError(writer http.ResponseWriter, status int, err error) {
	body, _ := json.Marshal(map[string]*jsonrpc.Error{"error": jsonrpc.ConvertError(err)}) // It has only integers and strings.
	writeJSON(writer, status, body)
}
