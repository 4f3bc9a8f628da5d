package executor

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/executorpb"
	"arbiter/internal/executor/queuepb"
	"arbiter/internal/fleet"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/mailbox"
	"arbiter/protocol"
)

const (
	// MaxSessionJobCount limits the jobs of one session that have no outcome yet.
	MaxSessionJobCount = 1 << 17
	// maxOutcomeCount limits the outcomes of one update, so that the first receipts do not wait for all signatures.
	maxOutcomeCount = 128
	// maxSigningCount limits the signatures that one session requests at once. A key can be in a remote service.
	maxSigningCount = 32
)

// sharedBeneficiary is that of every session's job in the planner. Nobody has its key.
var sharedBeneficiary = protocol.Address([]byte("arbiter-shared-proof"))

// queueService serves the deployment's provers.
type queueService struct {
	queuepb.UnimplementedQueueServer
	*handler
}

// session is the jobs of one prover.
type session struct {
	*handler
	// calls holds the open calls by their ID, and is nil once the session has ended. The queue's mutex guards it.
	calls map[uint64]*call
	// endedJobs holds those that have no outcome yet, and outcomes the batches that have not been sent.
	endedJobs *mailbox.Mailbox[endedJob]
	outcomes  chan []*queuepb.Outcome
	// openCount counts the jobs whose outcome has not been sent, so it bounds the memory of all three.
	openCount atomic.Int64
	// leaderVersion is the sessionList's version that the prover knows.
	leaderVersion uint64
}

// endedJob is an unsigned result, or an error.
type endedJob struct {
	id       uint64
	job      Job
	rank     fleet.Rank
	postRoot protocol.Hash
	duration time.Duration
	err      error
}

func newSession(h *handler) *session {
	return &session{
		handler: h, calls: map[uint64]*call{},
		endedJobs: mailbox.New[endedJob](), outcomes: make(chan []*queuepb.Outcome),
	}
}

// OpenSession implements queuepb.QueueServer.
func (q queueService) OpenSession(stream queuepb.Queue_OpenSessionServer) error {
	s := newSession(q.handler)
	s.queue.update(func(time.Time) { s.queue.sessions.add(s) })
	defer s.abandonCalls()
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	go func() { cancel(s.receiveRequests(stream)) }()
	go s.signReceipts(ctx)
	heartbeats, leaderChecks := time.Tick(heartbeatInterval), time.Tick(leaderInterval)
	for update := (&queuepb.Update{Heartbeat: s.buildHeartbeat(), Leader: s.describeNewLeader()}); ; {
		if update.Heartbeat != nil || update.Leader != nil || update.Outcomes != nil {
			if err := stream.Send(update); err != nil {
				return err
			}
		}
		update = new(queuepb.Update)
		select {
		case update.Outcomes = <-s.outcomes:
			s.openCount.Add(-int64(len(update.Outcomes)))
		case <-heartbeats:
			update.Heartbeat = s.buildHeartbeat()
		case <-leaderChecks:
			update.Leader = s.describeNewLeader()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *session) buildHeartbeat() *queuepb.Heartbeat {
	return &queuepb.Heartbeat{
		Info: s.buildInfo(), SlotCount: uint32(max(s.settings.Slots, s.queue.countSlots())),
		StartUnixMs: s.startTime.UnixMilli(), Progress: s.queue.surveyJobs(),
	}
}

func (s *session) receiveRequests(stream queuepb.Queue_OpenSessionServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if s.openCount.Load()+int64(len(message.GetRequests())) > MaxSessionJobCount {
			return status.Errorf(codes.ResourceExhausted, "the session has over %d jobs", MaxSessionJobCount)
		}
		s.queue.update(func(now time.Time) {
			if s.calls != nil {
				for _, request := range message.GetRequests() {
					s.applyRequest(now, request)
				}
			}
		})
	}
}

// applyRequest requires the queue's mutex.
func (s *session) applyRequest(now time.Time, request *queuepb.Request) {
	id := request.GetId()
	previous := s.calls[id]
	if request.GetJob() != nil {
		s.openCall(now, request)
	} else if previous != nil {
		delete(s.calls, id)
		// The prover may have requested the job before its restart too.
		previous.entry.forgetAbandonedCall()
		previous.entry.isHandedOver = request.GetIsHandedOver()
	}
	if previous != nil {
		s.openCount.Add(-1)
		s.queue.removeCall(previous)
		s.recordChange(previous)
	}
}

func (s *session) openCall(now time.Time, request *queuepb.Request) {
	id := request.GetId()
	s.openCount.Add(1)
	job, err := wire.DecodeJob(&s.domain.Genesis, request.GetJob())
	c := describeCall(ownProvers, request)
	c.onFinish = func() {
		delete(s.calls, id)
		s.recordChange(c)
		s.endedJobs.Put(endedJob{
			id: id, job: job, rank: c.rank, postRoot: c.entry.job.PostRoot, err: c.entry.job.Err,
			duration: time.Since(c.entry.queueTime),
		})
	}
	// Only the signature names the beneficiary, so provers with different ones share the proof.
	shared := job
	shared.Beneficiary = sharedBeneficiary
	if err == nil {
		err = s.queue.addCall(now, shared, c)
	}
	if err != nil {
		delete(s.calls, id)
		s.endedJobs.Put(endedJob{id: id, err: err})
		return
	}
	s.calls[id] = c
	s.recordChange(c)
}

func (s *session) abandonCalls() {
	s.queue.update(func(time.Time) {
		for _, c := range s.calls {
			s.queue.abandonCall(c)
		}
		s.calls = nil
		s.queue.sessions.remove(s)
	})
}

// signReceipts turns the ended jobs into outcomes, the most urgent first, until ctx ends.
func (s *session) signReceipts(ctx context.Context) {
	var jobs []endedJob
	for {
		if len(jobs) == 0 {
			select {
			case <-s.endedJobs.Ready():
			case <-ctx.Done():
				return
			}
		}
		jobs = append(jobs, s.endedJobs.TakeAll()...)
		slices.SortFunc(jobs, func(a, b endedJob) int { return a.rank.Compare(b.rank) })
		outcomes := make([]*queuepb.Outcome, min(len(jobs), maxOutcomeCount))
		var signatures errgroup.Group
		signatures.SetLimit(maxSigningCount)
		for index, ended := range jobs[:len(outcomes)] {
			signatures.Go(func() error {
				outcomes[index] = s.buildOutcome(ctx, ended)
				return nil
			})
		}
		_ = signatures.Wait() // Each outcome holds its own error.
		jobs = jobs[len(outcomes):]
		select {
		case s.outcomes <- outcomes:
		case <-ctx.Done():
			return
		}
	}
}

func (s *session) buildOutcome(ctx context.Context, ended endedJob) *queuepb.Outcome {
	outcome := &queuepb.Outcome{Id: ended.id, DurationNs: int64(ended.duration)}
	err := ended.err
	if err == nil {
		outcome.Proof, err = s.signProof(ctx, ended.job, ended.postRoot)
	}
	failure := status.Convert(err)
	outcome.ErrorCode, outcome.ErrorMessage = uint32(failure.Code()), strings.ToValidUTF8(failure.Message(), "")
	return outcome
}

// surveyJobs notes which jobs wait for a slot, and returns the progress of a heartbeat. Its stage is never
// STAGE_QUEUED, because another executor has no further slot for a job that waits in this queue.
func (q *queue) surveyJobs() *executorpb.Progress {
	progress := &executorpb.Progress{Stage: StageFetching}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for _, e := range q.entries {
		stage, work := q.planner.GetProgress(e.job)
		if stage == plan.StageQueued {
			e.queueTime = now
		}
		if e.job.Rank.Class < fleet.ClassBeforeSeal {
			progress.Work += work
			if stage == plan.StageProving {
				progress.Stage = StageProving
			}
		}
	}
	return progress
}
