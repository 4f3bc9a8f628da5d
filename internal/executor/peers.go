package executor

import (
	"context"
	"log/slog"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
)

// fleetService takes the slots of other processes: those of executors on listen, and of workers on worker_listen.
type fleetService struct {
	fleetpb.UnimplementedFleetServer
	*handler
}

// getWorkerID names the process, so that an executor does not count its own slots twice.
func (h *handler) getWorkerID() string { return "executor-" + strconv.FormatUint(h.instanceID, 16) }

// Work implements fleetpb.FleetServer.
func (f fleetService) Work(stream fleetpb.Fleet_WorkServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	l, err := f.admitCaller(ctx)
	if err != nil {
		return err
	}
	go func() { cancel(f.receiveReports(stream, l)) }()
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

func (f fleetService) admitCaller(ctx context.Context) (*link, error) {
	id, err := wire.ReadWorkerID(ctx, f.domain.GenesisHash)
	if err != nil {
		return nil, err
	}
	certificate := transport.GetCaller(ctx)
	if pki.GetRole(certificate) == pki.RoleWorker {
		caller, _ := peer.FromContext(ctx)
		return f.queue.addKeylessWorker(ctx, id, caller.Addr.String())
	}
	if id == f.getWorkerID() {
		return nil, status.Error(codes.AlreadyExists, "peers lists the executor itself")
	}
	return f.queue.addWorker(ctx, certificate.SerialNumber.String())
}

func (f fleetService) receiveReports(stream fleetpb.Fleet_WorkServer, l *link) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		report, err := wire.DecodeReport(&f.domain.Genesis, message)
		if err != nil {
			return err
		}
		if err := l.Send(report); err != nil {
			return err
		}
	}
}

// workForPeer offers the local slots to another executor until ctx ends.
func (h *handler) workForPeer(ctx context.Context, local *worker.Worker, peer *grpc.ClientConn, logger *slog.Logger) {
	local.Connect(ctx, peer, wire.Identity{ID: h.getWorkerID(), GenesisHash: h.domain.GenesisHash}, logger)
}
