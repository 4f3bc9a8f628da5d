package executor

import (
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/transport"
)

// workerLimits keep the workers from taking the CPU time and the memory of the executor's own slots.
var workerLimits = transport.Limits{
	MessageSize: wire.MaxMessageSize, BacklogSize: 128 << 20, FrameRate: 40_000, MessageRate: 60_000,
}

// limitedRegistrar gives each stream method at most maxWorkerCount streams.
type limitedRegistrar struct{ grpc.ServiceRegistrar }

// RegisterService implements grpc.ServiceRegistrar.
func (r limitedRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	limited := *service
	limited.Streams = slices.Clone(service.Streams)
	for index, method := range service.Streams {
		streams := semaphore.NewWeighted(maxWorkerCount)
		limited.Streams[index].Handler = func(server any, stream grpc.ServerStream) error {
			if !streams.TryAcquire(1) {
				return errFleetFull
			}
			defer streams.Release(1)
			return method.Handler(server, stream)
		}
	}
	r.ServiceRegistrar.RegisterService(&limited, implementation)
}
