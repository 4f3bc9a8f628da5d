package executor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/queuepb"
	"arbiter/internal/platform/mailbox"
	"arbiter/protocol"
)

// maxRequestCount limits the requests of one message, which the executor applies under its queue's mutex.
const maxRequestCount = 2048

// Purpose is why a prover asks for a proof. It selects the job's urgency, and what may confirm its result.
type Purpose = queuepb.Purpose

// The purposes. queue.proto explains them.
const (
	PurposeCheck    = queuepb.Purpose_PURPOSE_CHECK
	PurposeRequired = queuepb.Purpose_PURPOSE_REQUIRED
	PurposeOptional = queuepb.Purpose_PURPOSE_OPTIONAL
)

// Request starts a job, or changes or withdraws the one with the same ID.
type Request struct {
	ID      uint64
	Job     Job
	Purpose Purpose
	// DueEpoch, unless it is 0, gives the job the urgency of an earlier epoch that waits for it.
	DueEpoch protocol.Uint64
	// LeadTime is for how long the job has been among the prover's most urgent required ones.
	LeadTime time.Duration
	// NoWait fails with ErrBusy if the job would have to wait for one of the executor's own slots.
	NoWait      bool
	IsWithdrawn bool
	// IsHandedOver lets the running tasks of a withdrawn job finish, because another planner needs them.
	IsHandedOver bool
}

// Outcome is the end of a job. A withdrawn or changed job can have a late one.
type Outcome struct {
	ID uint64
	Proof
	// Duration is the time since the job last waited for a slot.
	Duration time.Duration
	Err      error
}

// Observer receives the events of a session. Its methods can be called concurrently.
type Observer interface {
	// ObserveInfo is called a few times a second, and with an error once the executor stops answering.
	ObserveInfo(info Info, err error)
	// ObserveProgress is called only for an executor without Info.Fleet.
	ObserveProgress(id uint64, progress Progress)
	ObserveOutcomes(outcomes []Outcome)
	// ObserveLeader gets the epoch and segment of each required job of the prover that the others follow. That is nil
	// for the leader itself. It is called only for an executor with Info.Fleet.
	ObserveLeader(jobs map[[2]protocol.Uint64]bool)
}

// RunSession performs requests until ctx ends or the executor is lost, with all jobs that have no outcome. An executor
// of the deployment gets them in one stream. Any other gets one call of executor.proto for each job.
func (c *Client) RunSession(ctx context.Context, requests *mailbox.Mailbox[Request], observer Observer) error {
	err := c.streamRequests(ctx, requests, observer)
	if status.Code(err) == codes.Unimplemented {
		return RunCalls(ctx, c, requests, observer)
	}
	return c.wrapError(status.Error(codes.Unavailable, status.Convert(err).Message()))
}

// streamRequests keeps the stream of a silent executor open, so that a pause loses no job. Keepalive pings end it.
func (c *Client) streamRequests(ctx context.Context, requests *mailbox.Mailbox[Request], observer Observer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(c.minTimeout, func() {
		observer.ObserveInfo(Info{}, c.wrapError(fmt.Errorf("no heartbeat for %s", c.minTimeout)))
	})
	defer watchdog.Stop()
	stream, err := queuepb.NewQueueClient(c.connection).OpenSession(ctx)
	if err != nil {
		return err
	}
	for isFirst := true; ; isFirst = false {
		update, err := stream.Recv()
		if err != nil {
			return err
		}
		watchdog.Stop()
		if isFirst {
			go sendRequests(stream, requests)
		}
		if heartbeat := update.GetHeartbeat(); heartbeat != nil {
			info, err := decodeInfo(heartbeat.GetInfo())
			info.Fleet = FleetInfo{
				SlotCount: max(1, int(heartbeat.GetSlotCount())), StartUnixMs: heartbeat.GetStartUnixMs(),
				Progress: decodeProgress(heartbeat.GetProgress()),
			}
			observer.ObserveInfo(info, c.wrapError(err))
		}
		if len(update.GetOutcomes()) > 0 {
			observer.ObserveOutcomes(c.decodeOutcomes(update.GetOutcomes()))
		}
		if update.GetLeader() != nil {
			observer.ObserveLeader(decodeLeader(update.GetLeader()))
		}
		watchdog.Reset(c.minTimeout)
	}
}

// sendRequests returns at the end of the stream, whose cause the receiver learns.
func sendRequests(stream queuepb.Queue_OpenSessionClient, requests *mailbox.Mailbox[Request]) {
	for {
		select {
		case <-requests.Ready():
		case <-stream.Context().Done():
			return
		}
		for batch := range slices.Chunk(requests.TakeAll(), maxRequestCount) {
			message := &queuepb.Requests{Requests: make([]*queuepb.Request, len(batch))}
			for index, request := range batch {
				message.Requests[index] = encodeRequest(request)
			}
			if stream.Send(message) != nil {
				return
			}
		}
	}
}

func encodeRequest(request Request) *queuepb.Request {
	encoded := &queuepb.Request{
		Id: request.ID, Purpose: request.Purpose, DueEpoch: uint64(request.DueEpoch),
		IsHandedOver: request.IsHandedOver, LeadTimeNs: int64(request.LeadTime),
	}
	if !request.IsWithdrawn {
		encoded.Job = encodeJob(request.Job, request.NoWait)
	}
	return encoded
}

func decodeLeader(leader *queuepb.Leader) map[[2]protocol.Uint64]bool {
	if !leader.GetIsOtherSession() {
		return nil
	}
	jobs := map[[2]protocol.Uint64]bool{}
	for _, job := range leader.GetSegments() {
		jobs[[2]protocol.Uint64{protocol.Uint64(job.GetEpoch()), protocol.Uint64(job.GetSegment())}] = true
	}
	return jobs
}

func (c *Client) decodeOutcomes(messages []*queuepb.Outcome) []Outcome {
	outcomes := make([]Outcome, len(messages))
	for index, message := range messages {
		outcome := Outcome{ID: message.GetId(), Duration: time.Duration(message.GetDurationNs())}
		err := status.Error(codes.Code(message.GetErrorCode()), message.GetErrorMessage())
		if err == nil {
			outcome.Proof, err = decodeProof(message.GetProof())
		}
		outcome.Err = c.wrapError(err)
		outcomes[index] = outcome
	}
	return outcomes
}
