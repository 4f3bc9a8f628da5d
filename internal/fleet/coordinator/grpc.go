package coordinator

import (
	"context"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/fleet/placement/placementpb"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

const (
	genesisHeader  = "arbiter-genesis"
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second
)

// Register serves the coordinator to at most maxMemberCount callers of a server at a time.
func (c *Coordinator) Register(server grpc.ServiceRegistrar, maxMemberCount int) {
	service := placementService{coordinator: c, members: semaphore.NewWeighted(int64(maxMemberCount))}
	placementpb.RegisterPlacementServer(server, service)
}

type placementService struct {
	placementpb.UnimplementedPlacementServer
	coordinator *Coordinator
	members     *semaphore.Weighted
}

// Join implements placementpb.PlacementServer. A member names only its port, so it cannot direct its peers to another
// machine.
func (p placementService) Join(stream placementpb.Placement_JoinServer) error {
	c := p.coordinator
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	if !slices.Contains(metadata.ValueFromIncomingContext(ctx, genesisHeader), c.domain.GenesisHash.Hex()) {
		return status.Errorf(codes.FailedPrecondition, "the executor has another genesis, %s", c.domain.GenesisHash)
	}
	if !p.members.TryAcquire(1) {
		return status.Error(codes.ResourceExhausted, "the executor has its maximum number of caches")
	}
	defer p.members.Release(1)
	caller, _ := peer.FromContext(ctx)
	host, _, _ := net.SplitHostPort(caller.Addr.String())
	ownHost, _, _ := net.SplitHostPort(caller.LocalAddr.String())
	link := c.openSession(ctx, host, pki.GetRole(transport.GetCaller(ctx)) == pki.RoleExecutor)
	go func() { cancel(receiveAnnouncements(stream, c.layout, link)) }()
	for {
		directive, err := link.Receive()
		if err != nil {
			return context.Cause(ctx)
		}
		if port, isOwn := strings.CutPrefix(directive.Transfer.PeerAddress, ":"); isOwn {
			directive.Transfer.PeerAddress = net.JoinHostPort(ownHost, port)
		}
		if err := stream.Send(directive.Encode()); err != nil {
			return err
		}
	}
}

func receiveAnnouncements(stream placementpb.Placement_JoinServer, layout placement.Layout, link Link) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		announcement, err := placement.DecodeAnnouncement(layout, message)
		if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		if err := link.Send(announcement); err != nil {
			return err
		}
	}
}

// Connect calls follow with a link to an executor's coordinator, and again after each failure, until ctx ends.
func Connect(
	ctx context.Context, executor grpc.ClientConnInterface, domain *protocol.Domain, follow func(context.Context, Link),
) {
	ctx = metadata.AppendToOutgoingContext(ctx, genesisHeader, domain.GenesisHash.Hex())
	backoff := retry.Backoff{Min: minRedialDelay, Max: maxRedialDelay}
	for ctx.Err() == nil {
		startTime := time.Now()
		streamContext, cancel := context.WithCancel(ctx)
		stream, err := placementpb.NewPlacementClient(executor).Join(streamContext, grpc.WaitForReady(true))
		if err == nil {
			follow(streamContext, streamLink{stream: stream, layout: placement.NewLayout(&domain.Genesis)})
		}
		cancel()
		if time.Since(startTime) > maxRedialDelay {
			backoff.Reset()
		}
		backoff.Wait(ctx)
	}
}

type streamLink struct {
	stream placementpb.Placement_JoinClient
	layout placement.Layout
}

func (l streamLink) Send(announcement placement.Announcement) error {
	return l.stream.Send(announcement.Encode(l.layout))
}

func (l streamLink) Receive() (placement.Directive, error) {
	message, err := l.stream.Recv()
	if err != nil {
		return placement.Directive{}, err
	}
	return placement.DecodeDirective(l.layout, message)
}
