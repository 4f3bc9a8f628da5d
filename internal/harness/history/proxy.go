package history

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"

	"github.com/gorilla/websocket"
)

// proxy relays a replica's public API and records its traffic.
type proxy struct {
	recorder *Recorder
	replica  string
	address  string
}

// NewProxy returns a handler that relays HTTP and WebSocket requests to the replica at address (host:port) and
// records them. It sits between every client and the replica, so the history includes the agents' traffic.
func (r *Recorder) NewProxy(replica, address string) http.Handler {
	p := &proxy{recorder: r, replica: replica, address: address}
	reverse := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	reverse.Transport = p
	reverse.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, err error) {
		http.Error(writer, err.Error(), http.StatusBadGateway)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if websocket.IsWebSocketUpgrade(request) {
			p.relayWebSocket(writer, request)
		} else {
			reverse.ServeHTTP(writer, request)
		}
	})
}

// RoundTrip implements http.RoundTripper. It records GET /v1/roots/latest as the equivalent arbiter_getRoot call.
func (p *proxy) RoundTrip(request *http.Request) (*http.Response, error) {
	decoder := newDecoder(p.recorder, p.replica, request.RemoteAddr)
	defer decoder.recordUnanswered()
	body, err := copyBody(&request.Body)
	if err != nil {
		return nil, err
	}
	isRootRequest := request.Method == http.MethodGet && request.URL.Path == "/v1/roots/latest"
	if isRootRequest {
		body = fmt.Appendf(nil, `{"id":1,"method":%q,"params":["latest"]}`, methodGetRoot)
	}
	decoder.decodeRequest(websocket.TextMessage, body)
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body, err = copyBody(&response.Body)
	if err != nil {
		return nil, err
	}
	if isRootRequest && response.StatusCode == http.StatusOK {
		body = fmt.Appendf(nil, `{"id":1,"result":%s}`, body)
	}
	decoder.decodeResponse(websocket.TextMessage, body)
	return response, nil
}

// copyBody reads a body and replaces it with a reader of the same data.
func copyBody(body *io.ReadCloser) ([]byte, error) {
	if *body == nil {
		return nil, nil
	}
	defer (*body).Close()
	data, err := io.ReadAll(*body)
	*body = io.NopCloser(bytes.NewReader(data))
	return data, err
}

func (p *proxy) relayWebSocket(writer http.ResponseWriter, request *http.Request) {
	//nolint:bodyclose // Dial has read the body.
	server, _, err := new(websocket.Dialer).DialContext(request.Context(), "ws://"+p.address, nil)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	defer server.Close()
	client, err := new(websocket.Upgrader).Upgrade(writer, request, nil)
	if err != nil {
		return
	}
	decoder := newDecoder(p.recorder, p.replica, request.RemoteAddr)
	var directions sync.WaitGroup
	directions.Go(func() { relayMessages(client, server, decoder.decodeRequest) })
	directions.Go(func() { relayMessages(server, client, decoder.decodeResponse) })
	directions.Wait()
	decoder.recordUnanswered()
}

func relayMessages(source, target *websocket.Conn, decode func(messageType int, data []byte)) {
	defer source.Close()
	defer target.Close()
	for {
		messageType, data, err := source.ReadMessage()
		if err != nil {
			return
		}
		decode(messageType, data)
		if target.WriteMessage(messageType, data) != nil {
			return
		}
	}
}
