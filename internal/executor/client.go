package executor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// Every error of a call, except that of its context, wraps one of these.
var (
	// ErrUnavailable means that the executor is unreachable, sends no heartbeats or does not accept the caller's certificate.
	ErrUnavailable = errors.New("executor is unavailable")
	// ErrNoData means that the executor could not obtain the segment from its rollup node.
	ErrNoData = errors.New("executor has no segment data")
	// ErrRefused means that the job is out of range, or that the segment's data contradicts its PreRoot or InputsRoot.
	ErrRefused = errors.New("executor refused the job")
)

// Client calls one executor. It reconnects by itself, does not retry calls, and is safe for concurrent use.
type Client struct {
	address    string
	connection *grpc.ClientConn
}

// NewClient returns a client for the executor at address (host:port), which need not be running yet.
// identity has the prover role.
func NewClient(address string, identity *pki.Identity) (*Client, error) {
	connection, err := transport.Dial(address, identity.NewClientConfig(pki.RoleExecutor, ""))
	if err != nil {
		return nil, fmt.Errorf("executor address %q: %w", address, err)
	}
	return &Client{address: address, connection: connection}, nil
}

// Close ends all calls.
func (c *Client) Close() error { return c.connection.Close() }

// GetInfo describes the executor. It needs no free slot.
func (c *Client) GetInfo(ctx context.Context) (Info, error) {
	return callMethod(ctx, c, infoMethod, struct{}{})
}

// Prove waits for a free slot and returns the job's signed receipt. Cancelling ctx stops the job and frees the slot.
func (c *Client) Prove(ctx context.Context, job Job) (protocol.Receipt, error) {
	return callMethod(ctx, c, proveMethod, job)
}

func callMethod[Request, Result any](
	ctx context.Context, client *Client, method transport.Method[Request, response[Result]], request Request,
) (result Result, err error) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(heartbeatTimeout, cancel)
	defer watchdog.Stop()
	stream, err := method.Open(callContext, client.connection, request)
	for err == nil {
		var message response[Result]
		if err = stream.RecvMsg(&message); err == nil && message.Result != nil {
			return *message.Result, nil
		}
		watchdog.Reset(heartbeatTimeout)
	}
	if ctx.Err() != nil {
		return result, ctx.Err()
	}
	if callContext.Err() != nil {
		err = fmt.Errorf("no heartbeat for %s", heartbeatTimeout)
	}
	return result, fmt.Errorf("%w: %s: %s", classifyError(err), client.address, status.Convert(err).Message())
}

func classifyError(err error) error {
	switch status.Code(err) {
	case codes.InvalidArgument:
		return ErrRefused
	case codes.NotFound:
		return ErrNoData
	default:
		return ErrUnavailable
	}
}
