package client

import (
	"context"
	"errors"
	"fmt"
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

// dialReplica returns an authenticated connection to a replica of this deployment, and its round-trip time.
// Only ctx bounds its duration.
func (d *deployment) dialReplica(ctx context.Context, url string) (*wsconn.Conn, time.Duration, error) {
	startedAt := time.Now()
	conn, err := d.newDialer().Dial(ctx, url)
	if err != nil {
		return nil, 0, newUnreachableError(url, err)
	}
	conn.SetReadLimit(maxResponseBytes)
	stopInterruption := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer stopInterruption()
	h := handshake{deployment: d, conn: conn, roundTrip: time.Since(startedAt)}
	err = h.loadConfig()
	if err == nil && d.options.Identity != nil {
		err = h.authenticate(d.options.Identity)
	}
	if err == nil {
		return conn, h.roundTrip, nil
	}
	_ = conn.Close()
	if errors.Is(err, ErrGenesisMismatch) {
		return nil, 0, fmt.Errorf("%s: %w", url, err)
	}
	return nil, 0, newUnreachableError(url, err)
}

// newDialer adds a credential if the client has an identity and knows the genesis hash.
func (d *deployment) newDialer() wsconn.Dialer {
	dialer := wsconn.Dialer{TLS: d.options.TLS}
	genesisHash := d.options.GenesisHash
	if domain := d.domain.Load(); domain != nil {
		genesisHash = domain.GenesisHash
	}
	if d.options.Identity != nil && genesisHash != (protocol.Hash{}) {
		credential := protocol.SignCredential(d.options.Identity, genesisHash, time.Now())
		dialer.ExtraProtocols = []string{credential}
		dialer.Header = http.Header{protocol.CredentialHeader: {credential}}
	}
	return dialer
}

func (h *handshake) loadConfig() error {
	var config protocol.Config
	if err := h.callMethod(&config, "arbiter_getConfig"); err != nil {
		return err
	}
	return h.deployment.acceptConfig(&config)
}

func (h *handshake) authenticate(identity *protocol.Signer) error {
	var challenge protocol.Hash
	if err := h.callMethod(&challenge, "arbiter_getChallenge"); err != nil {
		return err
	}
	signature := identity.SignDigest(h.deployment.domain.Load().HashChallenge(identity.Address(), challenge))
	return h.callMethod(new(any), "arbiter_authenticate", identity.Address(), signature)
}

func (h *handshake) callMethod(result any, method string, params ...any) error {
	request, err := jsonrpc.EncodeRequest(1, method, params...)
	if err != nil {
		return err
	}
	sentAt := time.Now()
	h.conn.Send(wsconn.Message{Data: request})
	response, err := readResponse(h.conn)
	if err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	h.roundTrip = min(h.roundTrip, time.Since(sentAt))
	if response.Err != nil {
		return response.Err
	}
	return decodeResult(response.Result, result)
}
