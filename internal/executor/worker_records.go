package executor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/workerpb"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
)

const (
	// uploadInterval bounds the records that a killed worker takes with it.
	uploadInterval = time.Second
	// maxSnapshotSize holds tasklog.MaxUploadedRecords. The values in JSON take up to 60 times their size in memory.
	maxSnapshotSize = 64 << 10
	// All workers together may upload maxUploadRate bytes a second, which is four times what 8,000 busy slots need.
	// Each message counts as snapshotOverhead bytes more.
	maxUploadRate    = 4 << 20
	snapshotOverhead = 256
	// acknowledgementTimeout is how long a worker waits for an executor before it sends its records to the next.
	acknowledgementTimeout = 2 * time.Second
	// finalUploadTimeout is the longest time by which the last records delay a worker's exit.
	finalUploadTimeout = time.Second
)

var errUploadRate = fmt.Errorf("the workers upload over %d bytes a second", maxUploadRate)

// recordsService receives the task records of workers.
type recordsService struct {
	workerpb.UnimplementedRecordsServer
	inbox   *tasklog.Inbox
	limiter *rate.Limiter
}

func newRecordsService(inbox *tasklog.Inbox) recordsService {
	return recordsService{inbox: inbox, limiter: rate.NewLimiter(maxUploadRate, maxSnapshotSize+snapshotOverhead)}
}

// Upload implements workerpb.RecordsServer.
func (s recordsService) Upload(stream workerpb.Records_UploadServer) error {
	// The message with the shortest delay gives the best estimate.
	clockOffset := time.Duration(math.MaxInt64)
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		receiveTime := time.Now()
		snapshot, err := s.decodeSnapshot(stream.Context(), message.GetJson())
		if err == nil {
			clockOffset = min(clockOffset, receiveTime.Sub(snapshot.Time))
			err = s.inbox.AddSnapshot(snapshot, clockOffset)
		}
		if err != nil {
			return status.Errorf(codes.InvalidArgument, "refused snapshot: %.200s", err)
		}
		if err := stream.Send(&workerpb.UploadResponse{}); err != nil {
			return err
		}
	}
}

func (s recordsService) decodeSnapshot(ctx context.Context, encoded []byte) (snapshot tasklog.Snapshot, _ error) {
	if len(encoded) > maxSnapshotSize {
		return snapshot, fmt.Errorf("it has %d bytes, expected at most %d", len(encoded), maxSnapshotSize)
	}
	// A cancelled wait keeps its part of the rate, so none begins that would outlast the worker's timeout.
	waitContext, cancel := context.WithTimeout(ctx, acknowledgementTimeout/2)
	defer cancel()
	if s.limiter.WaitN(waitContext, snapshotOverhead+len(encoded)) != nil {
		service.Sleep(ctx, acknowledgementTimeout) // Earlier retries would take the rate of the workers' reports.
		return snapshot, errUploadRate
	}
	if err := json.Unmarshal(encoded, &snapshot); err != nil {
		return snapshot, err
	}
	return snapshot, wire.CheckID(snapshot.Worker)
}

// recordUploader sends each of a worker's records until an executor has acknowledged it. So two executors can get it.
type recordUploader struct {
	id        string
	slotCount int
	records   *tasklog.Log
	// sentCount is the number of records that have been acknowledged, or that the log has dropped.
	sentCount uint64
}

// run uses one executor after another until ctx ends, and then sends the remaining records.
func (u *recordUploader) run(ctx context.Context, executors []*grpc.ClientConn) {
	streamContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finalUploadTimeout, cancel) })()
	for index := rand.IntN(len(executors)); ctx.Err() == nil; index++ {
		// The stream for the tasks reports why an executor is unusable.
		u.sendSnapshots(ctx, streamContext, workerpb.NewRecordsClient(executors[index%len(executors)]))
		service.Sleep(ctx, uploadInterval)
	}
}

// sendSnapshots returns when the executor fails or is silent, or when ctx has ended and all records are acknowledged.
func (u *recordUploader) sendSnapshots(ctx, streamContext context.Context, client workerpb.RecordsClient) {
	streamContext, cancel := context.WithCancel(streamContext)
	defer cancel()
	timeout := time.AfterFunc(acknowledgementTimeout, cancel)
	defer timeout.Stop()
	stream, err := client.Upload(streamContext)
	if err != nil {
		return
	}
	for {
		isLast := ctx.Err() != nil
		batch, nextCount := u.records.ListPage(u.sentCount, tasklog.MaxUploadedRecords)
		encoded, err := json.Marshal(tasklog.Snapshot{
			Worker: u.id, SlotCount: u.slotCount, Counters: tasklog.ReadCounters(), Time: time.Now(), Records: batch,
		})
		timeout.Reset(acknowledgementTimeout)
		if err != nil || stream.Send(&workerpb.Snapshot{Json: encoded}) != nil {
			return
		}
		if _, err := stream.Recv(); err != nil {
			return
		}
		timeout.Stop()
		if u.sentCount = nextCount; len(batch) < tasklog.MaxUploadedRecords {
			if isLast {
				return
			}
			service.Sleep(ctx, uploadInterval)
		}
	}
}
