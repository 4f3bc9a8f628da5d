package executor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/executorpb"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// A client abandons a call after a time without a message. That time doubles whenever it expires, so that a slow link
// works too, and each finished call resets it to a multiple of the longest silence in that call.
const (
	minHeartbeatTimeout = time.Second
	maxHeartbeatTimeout = time.Minute
	silenceMultiplier   = 3
)

// Every error of a call, except that of its context, wraps one of these.
var (
	// ErrUnavailable means that the executor is unreachable, sends no heartbeats or does not accept the caller.
	ErrUnavailable = errors.New("executor is unavailable")
	// ErrNoData means that the executor could not obtain the segment from any rollup node.
	ErrNoData = errors.New("executor has no segment data")
	// ErrRefused means that the job is out of range, or that the segment's data contradicts its PreRoot or InputsRoot.
	ErrRefused = errors.New("executor refused the job")
	// ErrBusy means that a job with NoWait found no slot, or that a guest has too many open calls.
	ErrBusy = errors.New("executor is busy")
)

// Client calls one executor. It reconnects by itself, does not retry calls, and is safe for concurrent use.
type Client struct {
	address    string
	connection *grpc.ClientConn
	// heartbeatTimeout is a time.Duration. Its readers apply the bounds.
	heartbeatTimeout atomic.Int64
	minTimeout       time.Duration
}

// ProveOptions modifies a call of ProveWithOptions.
type ProveOptions struct {
	// NoWait fails with ErrBusy if the job would have to wait for a slot.
	NoWait bool
	// OnProgress, unless it is nil, receives each heartbeat on the caller's goroutine.
	OnProgress func(Progress)
}

// NewClient returns a client for the executor at address (host:port), which need not be running yet.
// identity has the prover role. The executor is unavailable while getRevokedSerials lists its certificate.
func NewClient(address string, identity *pki.Identity, getRevokedSerials func() []protocol.Hash) (*Client, error) {
	tlsConfig := identity.NewClientConfig(pki.RoleExecutor, "")
	connection, err := transport.DialWithRevocations(address, tlsConfig, getRevokedSerials)
	if err != nil {
		return nil, fmt.Errorf("executor address %q: %w", address, err)
	}
	return &Client{address: address, connection: connection, minTimeout: minHeartbeatTimeout}, nil
}

// Close ends all calls.
func (c *Client) Close() error { return c.connection.Close() }

// GetInfo describes the executor. It needs no free slot.
func (c *Client) GetInfo(ctx context.Context) (Info, error) {
	var info Info
	err := c.superviseCall(ctx, nil, func(ctx context.Context, _ func(Progress)) error {
		reply, err := executorpb.NewExecutorClient(c.connection).GetInfo(ctx, &executorpb.GetInfoRequest{})
		if err == nil {
			info, err = decodeInfo(reply)
		}
		return err
	})
	return info, err
}

func decodeInfo(reply *executorpb.GetInfoResponse) (Info, error) {
	info := Info{
		Slots: int(reply.GetSlots()), ProofCost: time.Duration(reply.GetProofCostNs()),
		NotReadyReason: reply.GetNotReadyReason(), InstanceID: reply.GetInstanceId(),
	}
	err := errors.Join(
		wire.CopyField("address", info.Address[:], reply.GetAddress()),
		wire.CopyField("genesis_hash", info.GenesisHash[:], reply.GetGenesisHash()),
	)
	return info, err
}

func encodeJob(job Job, noWait bool) *executorpb.ProveRequest {
	return &executorpb.ProveRequest{
		Epoch: uint64(job.Epoch), Segment: uint64(job.Segment), InputsRoot: job.InputsRoot[:], PreRoot: job.PreRoot[:],
		Beneficiary: job.Beneficiary[:], BeforeSeal: job.IsBeforeSeal, NoWait: noWait,
	}
}

func decodeProgress(message *executorpb.Progress) Progress {
	return Progress{Stage: message.GetStage(), Work: message.GetWork()}
}

func decodeProof(message *executorpb.Proof) (proof Proof, err error) {
	err = errors.Join(
		wire.CopyField("post_root", proof.PostRoot[:], message.GetPostRoot()),
		wire.CopyField("signature", proof.Signature[:], message.GetSignature()),
	)
	return proof, err
}

// Prove returns the job's signed receipt. Calls for equal jobs share one computation, which ends with the last.
func (c *Client) Prove(ctx context.Context, job Job) (protocol.Receipt, error) {
	return c.ProveWithOptions(ctx, job, ProveOptions{})
}

// ProveWithOptions is Prove with options.
func (c *Client) ProveWithOptions(ctx context.Context, job Job, options ProveOptions) (protocol.Receipt, error) {
	var receipt protocol.Receipt
	err := c.superviseCall(ctx, options.OnProgress, func(ctx context.Context, onHeartbeat func(Progress)) (err error) {
		receipt, err = c.requestProof(ctx, job, options, onHeartbeat)
		return err
	})
	return receipt, err
}

func (c *Client) requestProof(
	ctx context.Context, job Job, options ProveOptions, onHeartbeat func(Progress),
) (protocol.Receipt, error) {
	stream, err := executorpb.NewExecutorClient(c.connection).Prove(ctx, encodeJob(job, options.NoWait))
	if err != nil {
		return protocol.Receipt{}, err
	}
	for {
		message, err := stream.Recv()
		if err != nil {
			return protocol.Receipt{}, err
		}
		if message.GetProof() != nil {
			proof, err := decodeProof(message.GetProof())
			return NewReceipt(job, proof), err
		}
		onHeartbeat(decodeProgress(message.GetProgress()))
	}
}

// superviseCall cancels call when its heartbeats stop, and classifies its error.
func (c *Client) superviseCall(
	ctx context.Context, onProgress func(Progress), call func(context.Context, func(Progress)) error,
) error {
	timeout := min(max(time.Duration(c.heartbeatTimeout.Load()), c.minTimeout), maxHeartbeatTimeout)
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	var longestSilence time.Duration
	messageTime := time.Now()
	err := call(callContext, func(progress Progress) {
		watchdog.Reset(timeout)
		longestSilence = max(longestSilence, time.Since(messageTime))
		messageTime = time.Now()
		if onProgress != nil {
			onProgress(progress)
		}
	})
	switch {
	case err == nil:
		c.heartbeatTimeout.Store(int64(silenceMultiplier * max(longestSilence, time.Since(messageTime))))
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case callContext.Err() != nil:
		c.heartbeatTimeout.Store(int64(2 * timeout))
		err = fmt.Errorf("no heartbeat for %s", timeout)
	}
	return c.wrapError(err)
}

func (c *Client) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %s", classifyError(err), c.address, status.Convert(err).Message())
}

func classifyError(err error) error {
	switch status.Code(err) {
	case codes.InvalidArgument:
		return ErrRefused
	case codes.NotFound:
		return ErrNoData
	case codes.ResourceExhausted:
		return ErrBusy
	default:
		return ErrUnavailable
	}
}
