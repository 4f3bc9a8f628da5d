package executor

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/transport"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

// A worker names its process and its deployment, so that an executor counts neither itself nor a stranger.
const (
	instanceHeader = "arbiter-instance"
	genesisHeader  = "arbiter-genesis"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
)

// fleetService takes the slots of other processes.
type fleetService struct {
	fleetpb.UnimplementedFleetServer
	*handler
}

func (h *handler) describeWorker() metadata.MD {
	return metadata.Pairs(
		instanceHeader, strconv.FormatUint(h.instanceID, 10), genesisHeader, h.domain.GenesisHash.Hex())
}

// Work implements fleetpb.FleetServer.
func (f fleetService) Work(stream fleetpb.Fleet_WorkServer) error {
	own := f.describeWorker()
	hasOwn := func(key string) bool {
		return slices.Equal(metadata.ValueFromIncomingContext(stream.Context(), key), own.Get(key))
	}
	switch {
	case hasOwn(instanceHeader):
		return status.Error(codes.AlreadyExists, "peers lists the executor itself")
	case !hasOwn(genesisHeader):
		return status.Errorf(codes.FailedPrecondition, "the peer has another genesis, %s", f.domain.GenesisHash)
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	l, err := f.queue.addWorker(ctx, transport.GetCaller(ctx).SerialNumber.String())
	if err != nil {
		return err
	}
	go func() { cancel(receiveReports(stream, &f.domain.Genesis, l)) }()
	for {
		order, err := l.Receive()
		if err != nil {
			return context.Cause(ctx)
		}
		if err := stream.Send(wire.EncodeOrder(order)); err != nil {
			return err
		}
	}
}

func receiveReports(stream fleetpb.Fleet_WorkServer, genesis *protocol.Genesis, l *link) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		report, err := wire.DecodeReport(genesis, message)
		if err != nil {
			return err
		}
		if err := l.Send(report); err != nil {
			return err
		}
	}
}

// streamLink is a worker.Link to another executor's planner.
type streamLink struct {
	stream  fleetpb.Fleet_WorkClient
	genesis *protocol.Genesis
}

// Send implements worker.Link. It hides the end of the stream, whose cause only Receive learns.
func (l streamLink) Send(report fleet.Report) error {
	if err := l.stream.Send(wire.EncodeReport(report)); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// Receive implements worker.Link.
func (l streamLink) Receive() (fleet.Order, error) {
	message, err := l.stream.Recv()
	if err != nil {
		return fleet.Order{}, err
	}
	return wire.DecodeOrder(l.genesis, message)
}

// workForPeer offers the local slots to another executor until ctx ends.
func (h *handler) workForPeer(ctx context.Context, local *worker.Worker, peer *grpc.ClientConn, logger *slog.Logger) {
	ctx = metadata.NewOutgoingContext(ctx, h.describeWorker())
	serve := func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := fleetpb.NewFleetClient(peer).Work(ctx)
		if err != nil {
			return err
		}
		return local.Serve(ctx, streamLink{stream: stream, genesis: &h.domain.Genesis}, false)
	}
	backoff := retry.Backoff{Min: minRedialDelay, Max: maxRedialDelay}
	for {
		startTime := time.Now()
		err := serve()
		if ctx.Err() != nil || status.Code(err) == codes.AlreadyExists {
			return
		}
		if time.Since(startTime) > maxRedialDelay {
			backoff.Reset()
		}
		if !backoff.HasWaited() {
			logger.Warn("a peer cannot use this executor's slots", "error", err)
		}
		backoff.Wait(ctx)
	}
}
