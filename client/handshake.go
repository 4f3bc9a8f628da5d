package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

const maxResponseBytes = 64 << 20

// handshake makes the first calls on a connection that nothing else uses yet.
type handshake struct {
	deployment *deployment
	conn       *wsconn.Conn
	// roundTrip is the duration of the shortest step so far.
	roundTrip time.Duration
}

// dialReplica returns a connection to a replica of this deployment, and its round-trip time.
// Only ctx bounds its wait for the replica.
func (d *deployment) dialReplica(ctx context.Context, url string) (*wsconn.Conn, time.Duration, error) {
	conn, dialDuration, err := d.openSocket(ctx, url)
	if err != nil {
		return nil, 0, newUnreachableError(url, err)
	}
	conn.SetReadLimit(maxResponseBytes)
	stopInterruption := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer stopInterruption()
	h := handshake{deployment: d, conn: conn, roundTrip: dialDuration}
	err = h.run()
	if err == nil {
		return conn, h.roundTrip, nil
	}
	_ = conn.Close()
	if errors.Is(err, ErrGenesisMismatch) {
		return nil, 0, fmt.Errorf("%s: %w", url, err)
	}
	return nil, 0, newUnreachableError(url, err)
}

// openSocket offers a credential if the client has an identity and knows the genesis hash. It also returns the
// duration of the dial.
func (d *deployment) openSocket(ctx context.Context, url string) (*wsconn.Conn, time.Duration, error) {
	dialer := wsconn.Dialer{TLS: d.options.TLS}
	genesisHash := d.options.GenesisHash
	if domain := d.domain.Load(); domain != nil {
		genesisHash = domain.GenesisHash
	}
	var offered credential
	if d.identity != nil && genesisHash != (protocol.Hash{}) {
		offered = d.identity.takeCredential(genesisHash)
	}
	if offered.text != "" {
		dialer.ExtraProtocols = []string{offered.text}
		dialer.Header = http.Header{protocol.CredentialHeader: {offered.text}}
	}
	startedAt := time.Now()
	conn, err := dialer.Dial(ctx, url)
	if failure, isSocketError := errors.AsType[*net.OpError](err); isSocketError && failure.Op == "dial" &&
		offered.text != "" {
		d.identity.returnCredential(offered)
	}
	return conn, time.Since(startedAt), err
}

// run takes one round trip, and a second one for an identity.
func (h *handshake) run() error {
	var config protocol.Config
	var challenge protocol.Hash
	identity := h.deployment.options.Identity
	calls := []handshakeCall{{method: "arbiter_getConfig", result: &config}}
	if identity != nil {
		calls = append(calls, handshakeCall{method: "arbiter_getChallenge", result: &challenge})
	}
	if err := h.callMethods(calls...); err != nil {
		return err
	}
	if err := h.deployment.acceptConfig(&config); err != nil || identity == nil {
		return err
	}
	digest := h.deployment.domain.Load().HashChallenge(identity.Address(), challenge)
	var signature protocol.Signature
	outage := h.deployment.identity.trySigning(func(ctx context.Context) (err error) {
		signature, err = identity.SignDigestContext(ctx, digest)
		return err
	})
	if outage != nil {
		context.AfterFunc(outage, func() { _ = h.conn.Close() })
		return nil
	}
	return h.callMethods(handshakeCall{
		method: "arbiter_authenticate", params: []any{identity.Address(), signature}, result: new(any),
	})
}

type handshakeCall struct {
	method string
	params []any
	result any
}

// callMethods sends all calls before it reads a response. The responses can arrive in any order.
func (h *handshake) callMethods(calls ...handshakeCall) error {
	sentAt := time.Now()
	pending := map[uint64]handshakeCall{}
	for index, call := range calls {
		id := uint64(index + 1)
		request, err := jsonrpc.EncodeRequest(id, call.method, call.params...)
		if err != nil {
			return err
		}
		pending[id] = call
		h.conn.Send(wsconn.Message{Data: request})
	}
	for len(pending) > 0 {
		response, err := readResponse(h.conn)
		if err != nil {
			return fmt.Errorf("%s: %w", calls[0].method, err)
		}
		h.roundTrip = min(h.roundTrip, time.Since(sentAt))
		if response.Err != nil {
			return response.Err
		}
		call, isPending := pending[response.ID]
		if !isPending {
			return fmt.Errorf("%w: no call has the ID %d", ErrInvalidResponse, response.ID)
		}
		delete(pending, response.ID)
		if err := decodeResult(response.Result, call.result); err != nil {
			return err
		}
	}
	return nil
}
