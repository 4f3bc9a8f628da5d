package executor

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/fleet/wire"
)

// repeatingStream receives the same message again and again.
type repeatingStream struct {
	grpc.ServerStream
	encoded []byte
}

func (repeatingStream) Context() context.Context { return context.Background() }

func (s repeatingStream) RecvMsg(message any) error {
	return proto.Unmarshal(s.encoded, message.(proto.Message))
}

// BenchmarkReportsOfEmptyTasks reports the heap that 100 simultaneous messages of the largest size need.
func BenchmarkReportsOfEmptyTasks(b *testing.B) {
	emptyTask, err := proto.Marshal(&fleetpb.Report{Tasks: []*fleetpb.Status{{}}})
	require.NoError(b, err)
	source := repeatingStream{encoded: bytes.Repeat(emptyTask, wire.MaxMessageSize/len(emptyTask))}
	stream := limitedStream{source, rate.NewLimiter(rate.Inf, 0), new(sync.Mutex)}
	for b.Loop() {
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() { assert.NoError(b, stream.RecvMsg(new(fleetpb.Report))) })
		}
		group.Wait()
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys)/1e6, "heap-MB")
}
