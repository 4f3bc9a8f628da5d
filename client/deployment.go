package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

const (
	maxResponseBytes = 64 << 20
	// callTimeout bounds a call to a replica that still answers probes.
	callTimeout = 10 * time.Second
)

// deployment is the state that a client shares with its SingleAttempt clients.
type deployment struct {
	options  Options
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// domain is set by the first handshake and never changes.
	domain atomic.Pointer[protocol.Domain]
	// reportedSigners is set by every handshake.
	reportedSigners atomic.Pointer[[]protocol.Address]
	verifiedRoots   *rootCache
}

func newDeployment(options Options) *deployment {
	lifetime, cancel := context.WithCancelCause(context.Background())
	d := &deployment{options: options, lifetime: lifetime, cancel: cancel, verifiedRoots: newRootCache()}
	d.reportedSigners.Store(new([]protocol.Address))
	return d
}

// dialReplica returns an authenticated connection to a replica of this deployment.
func (d *deployment) dialReplica(ctx context.Context, url string) (*wsconn.Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, d.options.FailoverTimeout)
	defer cancel()
	conn, err := wsconn.Dial(dialContext, url, d.options.TLS, callTimeout)
	if err != nil {
		return nil, newUnreachableError(url, err)
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	conn.SetReadLimit(maxResponseBytes)
	if err = d.loadConfig(conn); err == nil && d.options.Identity != nil {
		err = d.authenticateConnection(conn)
	}
	if err == nil {
		return conn, nil
	}
	_ = conn.Close()
	if errors.Is(err, ErrGenesisMismatch) {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	return nil, newUnreachableError(url, err)
}

func (d *deployment) loadConfig(conn *wsconn.Conn) error {
	var config protocol.Config
	if err := d.exchangeMessages(conn, &config, "arbiter_getConfig"); err != nil {
		return err
	}
	domain, err := protocol.NewDomain(config.Genesis)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidResponse, err)
	}
	expected := d.options.GenesisHash
	if expected == (protocol.Hash{}) || expected == domain.GenesisHash {
		d.domain.CompareAndSwap(nil, domain)
		expected = d.domain.Load().GenesisHash
	}
	if domain.GenesisHash != expected {
		return fmt.Errorf("%w: replica has %s, expected %s", ErrGenesisMismatch, domain.GenesisHash, expected)
	}
	if len(config.Signers) > 0 { // A replica with an empty data directory knows none.
		d.reportedSigners.Store(&config.Signers)
	}
	return nil
}

func (d *deployment) authenticateConnection(conn *wsconn.Conn) error {
	var challenge protocol.Hash
	if err := d.exchangeMessages(conn, &challenge, "arbiter_getChallenge"); err != nil {
		return err
	}
	identity := d.options.Identity
	signature := identity.SignDigest(d.domain.Load().HashChallenge(identity.Address(), challenge))
	return d.exchangeMessages(conn, new(any), "arbiter_authenticate", identity.Address(), signature)
}

// exchangeMessages makes one call on a connection that nothing else uses yet.
func (d *deployment) exchangeMessages(conn *wsconn.Conn, result any, method string, params ...any) error {
	request, err := jsonrpc.EncodeRequest(1, method, params...)
	if err != nil {
		return err
	}
	conn.Send(wsconn.Message{Data: request})
	return d.readResult(conn, result)
}

// readResult decodes the next response or notification, which must arrive within the failover timeout.
func (d *deployment) readResult(conn *wsconn.Conn, result any) error {
	_ = conn.SetReadDeadline(time.Now().Add(d.options.FailoverTimeout)) // The read reports a closed connection.
	response, err := readResponse(conn)
	if err != nil {
		return newConnectionError(conn, err)
	}
	if response.Err != nil {
		return response.Err
	}
	return decodeResult(response.Result, result)
}

func readResponse(conn *wsconn.Conn) (jsonrpc.Response, error) {
	_, data, err := conn.ReadMessage()
	if err != nil {
		return jsonrpc.Response{}, err
	}
	return jsonrpc.DecodeResponse(data)
}

func decodeResult(data []byte, result any) error {
	if err := jsonrpc.Unmarshal(data, result); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidResponse, err)
	}
	return nil
}

func newConnectionError(conn *wsconn.Conn, cause error) error {
	return fmt.Errorf("%w: %w", protocol.Errorf(protocol.ReasonOutcomeUnknown, "no response from %s", conn.RemoteAddr()), cause)
}

// newUnreachableError reports a request that was not sent, so the error never has the reason outcome_unknown.
func newUnreachableError(address string, cause error) error {
	if isOutcomeUnknown(cause) {
		cause = errors.New(strings.TrimPrefix(cause.Error(), string(protocol.ReasonOutcomeUnknown)+": "))
	}
	return fmt.Errorf("%w: %s: %w", ErrUnreachable, address, cause)
}
