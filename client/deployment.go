package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

// deployment is the state that a client shares with its SingleAttempt clients.
type deployment struct {
	options Options
	// identity is nil without Options.Identity.
	identity *identity
	// urls holds the WebSocket URL of each endpoint.
	urls     []string
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// domain is set by the first handshake and never changes.
	domain atomic.Pointer[protocol.Domain]
	// reportedSigners is set by every handshake.
	reportedSigners atomic.Pointer[[]protocol.Address]
	// hasSeenVersion5 is set once a replica has reported rule version 5 or a later one.
	hasSeenVersion5 atomic.Bool
	verifiedRoots   *rootCache
}

func newDeployment(options Options, urls []string) *deployment {
	lifetime, cancel := context.WithCancelCause(context.Background())
	d := &deployment{options: options, urls: urls, lifetime: lifetime, cancel: cancel, verifiedRoots: newRootCache()}
	if options.Identity != nil {
		d.identity = newIdentity(lifetime, options.Identity)
	}
	d.reportedSigners.Store(new([]protocol.Address))
	return d
}

// getCheckInterval returns the interval of heartbeats, and the time after which a dial is repeated.
func (d *deployment) getCheckInterval() time.Duration {
	return d.options.FailoverTimeout / checksPerTimeout
}

// acceptConfig records the configuration from a handshake, unless it belongs to another deployment.
func (d *deployment) acceptConfig(config *protocol.Config) error {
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
	if config.RuleVersion >= protocol.RuleVersion5 {
		d.hasSeenVersion5.Store(true)
	}
	if len(config.Signers) > 0 { // A replica with an empty data directory knows none.
		d.reportedSigners.Store(&config.Signers)
	}
	return nil
}

// readBuffers lets a message of unknown length be read with one allocation of its exact size.
var readBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func readResponse(conn *wsconn.Conn) (jsonrpc.Response, error) {
	_, reader, err := conn.NextReader()
	if err != nil {
		return jsonrpc.Response{}, err
	}
	buffer := readBuffers.Get().(*bytes.Buffer)
	defer readBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(reader); err != nil {
		return jsonrpc.Response{}, err
	}
	return jsonrpc.DecodeResponse(bytes.Clone(buffer.Bytes()))
}

func decodeResult(data []byte, result any) error {
	if err := jsonrpc.Unmarshal(data, result); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidResponse, err)
	}
	return nil
}

func newConnectionError(conn *wsconn.Conn, cause error) error {
	unknown := protocol.Errorf(protocol.ReasonOutcomeUnknown, "no response from %s", conn.RemoteAddr())
	return fmt.Errorf("%w: %w", unknown, cause)
}

// newUnreachableError reports a request that was not sent, so the error never has the reason outcome_unknown.
func newUnreachableError(address string, cause error) error {
	if isOutcomeUnknown(cause) {
		cause = errors.New(strings.TrimPrefix(cause.Error(), string(protocol.ReasonOutcomeUnknown)+": "))
	}
	return fmt.Errorf("%w: %s: %w", ErrUnreachable, address, cause)
}
