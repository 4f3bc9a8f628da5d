package executor

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/workerpb"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
)

const (
	// uploadInterval bounds the records that a killed worker takes with it.
	uploadInterval = time.Second
	// minUploadInterval limits the CPU time that one stream takes from an executor.
	minUploadInterval = 50 * time.Millisecond
	// finalUploadTimeout is the longest time by which the last records delay a worker's exit.
	finalUploadTimeout = time.Second
)

// recordsService receives the task records of workers.
type recordsService struct {
	workerpb.UnimplementedRecordsServer
	inbox *tasklog.Inbox
}

// Upload implements workerpb.RecordsServer.
func (s recordsService) Upload(stream workerpb.Records_UploadServer) error {
	// The message with the shortest delay gives the best estimate.
	clockOffset := time.Duration(math.MaxInt64)
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return stream.SendAndClose(&workerpb.UploadResponse{})
		} else if err != nil {
			return err
		}
		var snapshot tasklog.Snapshot
		if err = json.Unmarshal(message.GetJson(), &snapshot); err == nil {
			clockOffset = min(clockOffset, time.Since(snapshot.Time))
			err = s.inbox.AddSnapshot(snapshot, clockOffset)
		}
		if err != nil {
			return status.Errorf(codes.InvalidArgument, "invalid snapshot: %.200s", err)
		}
		service.Sleep(stream.Context(), minUploadInterval)
	}
}

// recordUploader sends each of a worker's records to at most one executor.
type recordUploader struct {
	id        string
	slotCount int
	records   *tasklog.Log
	// sentCount is the number of records that have been sent or lost.
	sentCount uint64
}

// run uses one executor after another until ctx ends, and then sends the remaining records.
func (u *recordUploader) run(ctx context.Context, executors []*grpc.ClientConn) {
	streamContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finalUploadTimeout, cancel) })()
	for index := rand.IntN(len(executors)); ctx.Err() == nil; index++ {
		client := workerpb.NewRecordsClient(executors[index%len(executors)])
		if stream, err := client.Upload(streamContext); err == nil {
			u.sendSnapshots(ctx, stream)
			_, _ = stream.CloseAndRecv() // The stream for the tasks reports why an executor is unusable.
		}
		service.Sleep(ctx, uploadInterval)
	}
}

func (u *recordUploader) sendSnapshots(ctx context.Context, stream workerpb.Records_UploadClient) {
	for {
		isLast := ctx.Err() != nil
		records, addedCount := u.records.ListRecords(u.sentCount)
		batch := records[:min(len(records), tasklog.MaxUploadedRecords)]
		encoded, err := json.Marshal(tasklog.Snapshot{
			Worker: u.id, SlotCount: u.slotCount, Counters: tasklog.ReadCounters(), Time: time.Now(), Records: batch,
		})
		if err != nil || stream.Send(&workerpb.Snapshot{Json: encoded}) != nil {
			return
		}
		u.sentCount = addedCount - uint64(len(records)-len(batch))
		if len(batch) == len(records) {
			if isLast {
				return
			}
			service.Sleep(ctx, uploadInterval)
		}
	}
}
