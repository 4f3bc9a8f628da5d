package executor

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
)

// workerLimits keep the workers from taking the CPU time and the memory of the executor's own slots.
var workerLimits = transport.Limits{
	MessageSize: wire.MaxMessageSize, BacklogSize: 128 << 20, FrameRate: 40_000, MessageRate: 60_000,
}

const (
	// starvedRateFactor leaves twice the highest rate of 1,000 honest slots.
	starvedRateFactor = 0.25
	// throttleDuration is long against the time in which the planner notices that the local slots are starved again.
	throttleDuration = 10 * time.Second
)

// throttleWorkers lowers the workers' rates whenever isStarved holds, until ctx ends. At the full rates, which a large
// honest fleet needs, their messages can take a core from the tasks that keep the delay bound.
func throttleWorkers(ctx context.Context, isStarved func() bool, scaleRates func(factor float64)) {
	var endTime time.Time
	for service.Sleep(ctx, fleet.ReportInterval/2) {
		if isStarved() {
			endTime = time.Now().Add(throttleDuration)
			scaleRates(starvedRateFactor)
		} else if !endTime.IsZero() && time.Now().After(endTime) {
			endTime = time.Time{}
			scaleRates(1)
		}
	}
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
