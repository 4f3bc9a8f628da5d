package executor

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	// All workers together may send maxMessageRate messages a second to each method. Each messageUnitSize bytes count
	// as a further one.
	maxMessageRate  = 40_000
	messageUnitSize = 2 << 10
	// A list of empty elements takes about 50 times its size once it is decoded, so larger messages take turns.
	maxSmallMessageSize = 16 << 10
)

// limitedRegistrar keeps the workers from taking the CPU and the memory of the executor's own slots. Each stream method
// gets at most maxWorkerCount streams, and a limit on their messages.
type limitedRegistrar struct {
	grpc.ServiceRegistrar
	newLimiter func() *rate.Limiter
}

func newMessageLimiter() *rate.Limiter { return rate.NewLimiter(maxMessageRate, maxWorkerCount) }

// RegisterService implements grpc.ServiceRegistrar.
func (r limitedRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	limited := *service
	limited.Streams = slices.Clone(service.Streams)
	for index, method := range service.Streams {
		streams, limiter, decoderMutex := semaphore.NewWeighted(maxWorkerCount), r.newLimiter(), new(sync.Mutex)
		limited.Streams[index].Handler = func(server any, stream grpc.ServerStream) error {
			if !streams.TryAcquire(1) {
				return errFleetFull
			}
			defer streams.Release(1)
			// A handler's start and end change the fleet, even without a message.
			if err := limiter.Wait(stream.Context()); err != nil {
				return err
			}
			return method.Handler(server, limitedStream{stream, limiter, decoderMutex})
		}
	}
	r.ServiceRegistrar.RegisterService(&limited, implementation)
}

type limitedStream struct {
	grpc.ServerStream
	limiter *rate.Limiter
	// decoderMutex is held while a message of over maxSmallMessageSize bytes is decoded.
	decoderMutex *sync.Mutex
}

// RecvMsg waits before it reads, and charges the size afterwards. So neither an invalid message nor the end of the
// stream avoids the charge.
func (s limitedStream) RecvMsg(message any) error {
	if err := s.limiter.Wait(s.Context()); err != nil {
		return err
	}
	var opaque emptypb.Empty
	err := s.ServerStream.RecvMsg(&opaque)
	encoded := opaque.ProtoReflect().GetUnknown()
	s.limiter.ReserveN(time.Now(), len(encoded)/messageUnitSize)
	if err != nil {
		return err
	}
	if len(encoded) > maxSmallMessageSize {
		s.decoderMutex.Lock()
		defer s.decoderMutex.Unlock()
	}
	target, _ := message.(proto.Message)
	return proto.Unmarshal(encoded, target)
}
