package worker

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
)

// streamLink is a Link to the planner of another process.
type streamLink struct {
	stream  fleetpb.Fleet_WorkClient
	genesis *protocol.Genesis
}

// Send implements Link. It hides the end of the stream, whose cause only Receive learns.
func (l streamLink) Send(report fleet.Report) error {
	if err := l.stream.Send(wire.EncodeReport(report)); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// Receive implements Link.
func (l streamLink) Receive() (fleet.Order, error) {
	message, err := l.stream.Recv()
	if err != nil {
		return fleet.Order{}, err
	}
	return wire.DecodeOrder(l.genesis, message)
}

// Connect offers the worker's slots to an executor until ctx ends, and reconnects after each failure. The end of ctx
// closes the stream, upon which the executor gives the running tasks to other workers at once.
func (w *Worker) Connect(
	ctx context.Context, executor grpc.ClientConnInterface, identity wire.Identity, logger *slog.Logger,
) {
	ctx = identity.AddToContext(ctx)
	serve := func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := fleetpb.NewFleetClient(executor).Work(ctx)
		if err != nil {
			return err
		}
		return w.Serve(ctx, streamLink{stream: stream, genesis: w.options.Genesis}, false)
	}
	backoff := retry.Backoff{Min: minRedialDelay, Max: maxRedialDelay}
	for lastCode := codes.OK; ; {
		startTime := time.Now()
		err := serve()
		if ctx.Err() != nil || status.Code(err) == codes.AlreadyExists {
			return
		}
		if time.Since(startTime) > maxRedialDelay {
			backoff.Reset()
		}
		if !backoff.HasWaited() || status.Code(err) != lastCode {
			lastCode = status.Code(err)
			logger.Warn("an executor cannot use these slots", "error", err)
		}
		backoff.Wait(ctx)
	}
}

// CountPlanners returns the number of planners that can use the slots.
func (w *Worker) CountPlanners() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.sessions)
}
