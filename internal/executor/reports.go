package executor

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet/plan"
	"arbiter/internal/platform/transport"
	"arbiter/internal/timeline"
	"arbiter/internal/timeline/timelinepb"
)

// A replica asks once a second. The limit keeps a stolen one from taking the planner's CPU time.
const (
	maxReportRate  = 2
	maxReportBurst = 4
)

// reportService serves the replicas' timelines.
type reportService struct {
	timelinepb.UnimplementedReportsServer
	handler *handler
	name    string
	// limiters maps the serial number of a replica's certificate to its *rate.Limiter.
	limiters sync.Map
}

// GetReport implements timelinepb.ReportsServer.
func (s *reportService) GetReport(
	ctx context.Context, request *timelinepb.GetReportRequest,
) (*timelinepb.GetReportResponse, error) {
	caller := transport.GetCaller(ctx).SerialNumber.String()
	limiter, _ := s.limiters.LoadOrStore(caller, rate.NewLimiter(maxReportRate, maxReportBurst))
	if !limiter.(*rate.Limiter).Allow() {
		return nil, status.Errorf(codes.ResourceExhausted, "a replica gets at most %d reports a second", maxReportRate)
	}
	h := s.handler
	if request.GetInstanceId() != h.instanceID {
		request = new(timelinepb.GetReportRequest)
	}
	report := timeline.Report{
		Cursor: timeline.Cursor{InstanceID: h.instanceID}, BacklogCPUMs: h.queue.getPendingWork().Milliseconds(),
	}
	report.OwnTasks, report.Cursor.OwnTaskCount = h.records.ListPage(
		request.GetOwnTaskCount(), timeline.MaxReportedTasks)
	report.WorkerTasks, report.Cursor.WorkerTaskCount = h.inbox.ListPage(
		request.GetWorkerTaskCount(), timeline.MaxReportedTasks)
	for _, worker := range h.queue.listMachines() {
		if worker.IsLocal {
			worker.ID = s.name
		}
		report.Machines = append(report.Machines, describeMachine(worker))
	}
	report.Time = time.Now()
	encoded, err := json.Marshal(report)
	return &timelinepb.GetReportResponse{Json: encoded}, err
}

func (q *queue) listMachines() []plan.WorkerStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.planner.ListWorkers()
}

func describeMachine(w plan.WorkerStatus) timeline.Machine {
	busyCount := min(w.BusySlotCount, w.SlotCount)
	waitingCount := min(w.WaitingSlotCount, busyCount)
	return timeline.Machine{
		Name: w.ID, IsExecutor: w.IsExecutor, Speed: w.Speed, State: string(getWorkerState(w)),
		SlotCounts: timeline.SlotCounts{
			SlotCount: w.SlotCount, ComputingCount: busyCount - waitingCount, WaitingCount: waitingCount,
			IdleCount: w.SlotCount - busyCount,
		},
	}
}
