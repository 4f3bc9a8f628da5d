package executor

import (
	"context"
	"net"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/executor/executorpb"
	"arbiter/internal/executor/queuepb"
	"arbiter/internal/fleet"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/mailbox"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// testSession is a prover's side of a session.
type testSession struct {
	*mailbox.Mailbox[Request]
	info     atomic.Pointer[Info]
	infoErr  atomic.Pointer[error]
	leader   atomic.Pointer[map[[2]protocol.Uint64]bool]
	outcomes chan Outcome
	stop     func()
	ended    chan error
}

func (s *testSession) ObserveInfo(info Info, err error) {
	if err != nil {
		s.infoErr.Store(&err)
	} else {
		s.info.Store(&info)
	}
}

func (*testSession) ObserveProgress(uint64, Progress) {}

func (s *testSession) ObserveLeader(jobs map[[2]protocol.Uint64]bool) { s.leader.Store(&jobs) }

func (s *testSession) ObserveOutcomes(outcomes []Outcome) {
	for _, outcome := range outcomes {
		s.outcomes <- outcome
	}
}

func startSession(t *testing.T, client *Client, requests ...Request) *testSession {
	ctx, cancel := context.WithCancel(t.Context())
	s := &testSession{
		Mailbox: mailbox.New[Request](), outcomes: make(chan Outcome, 1000), stop: cancel, ended: make(chan error, 1),
	}
	s.Put(requests...)
	go func() { s.ended <- client.RunSession(ctx, s.Mailbox, s) }()
	return s
}

func (s *testSession) takeOutcome(t *testing.T) Outcome {
	select {
	case outcome := <-s.outcomes:
		return outcome
	case err := <-s.ended:
		require.FailNow(t, "the session has ended", err)
	case <-time.After(rolluptest.Timeout):
		require.FailNow(t, "no outcome has arrived")
	}
	return Outcome{}
}

// proveInSession requests a job as the deployment's prover does.
func (f *fixture) proveInSession(t *testing.T, job Job) Outcome {
	s := startSession(t, f.client, Request{Job: job, Purpose: PurposeRequired})
	defer s.stop()
	return s.takeOutcome(t)
}

// waitForRequests returns once the executor has applied the earlier requests.
func (s *testSession) waitForRequests(t *testing.T) {
	s.Put(Request{ID: 1 << 60})
	require.ErrorIs(t, s.takeOutcome(t).Err, ErrRefused)
}

func TestSessionSignsOneProofForEachBeneficiary(t *testing.T) {
	t.Parallel()
	f := newFixture(t).startExecutor(t)
	requests := make([]Request, 3*maxOutcomeCount)
	for index := range requests {
		job := f.newJob(protocol.Uint64(index % 3))
		job.Beneficiary = protocol.Address{byte(index), byte(index >> 8)}
		requests[index] = Request{ID: uint64(index), Job: job, Purpose: PurposeRequired}
	}
	s := startSession(t, f.client, requests...)
	answered := map[uint64]bool{}
	for range requests {
		outcome := s.takeOutcome(t)
		require.NoError(t, outcome.Err)
		receipt := NewReceipt(requests[outcome.ID].Job, outcome.Proof)
		signer, err := f.node.Domain.RecoverReceiptSigner(&receipt)
		require.NoError(t, err)
		require.Equal(t, f.node.Executor.Address(), signer)
		require.Equal(t, f.roots[receipt.Segment+1], receipt.PostRoot)
		answered[outcome.ID] = true
	}
	require.Len(t, answered, len(requests))
	require.Equal(t, 3, f.countProofs(t))
	require.Equal(t, 1, s.info.Load().Fleet.SlotCount)
}

func TestInvalidJobFailsAloneInItsSession(t *testing.T) {
	t.Parallel()
	f := newFixture(t).startExecutor(t)
	otherSeal, unproduced := f.newJob(0), f.newJob(0)
	otherSeal.InputsRoot[0]++
	unproduced.Epoch = 4
	s := startSession(t, f.client)
	expected := []error{ErrRefused, ErrRefused, ErrNoData, nil}
	for index, job := range []Job{{}, otherSeal, unproduced, f.newJob(0)} {
		s.Put(Request{ID: uint64(index), Job: job, Purpose: PurposeRequired})
	}
	for range expected {
		outcome := s.takeOutcome(t)
		require.ErrorIs(t, outcome.Err, expected[outcome.ID])
	}
}

func TestJobOutlastsItsSessionAndItsPromotionButNotItsWithdrawal(t *testing.T) {
	t.Parallel()
	for _, purpose := range []Purpose{PurposeRequired, PurposeCheck} {
		f := newFixture(t)
		f.config.ProofCost = maxProofCost
		f.startExecutor(t)
		request := Request{ID: 1, Job: f.newJob(0), Purpose: purpose}
		first := startSession(t, f.client, request)
		f.waitForGauge(t, "arbiter_executor_busy_slots", 1)
		first.stop()
		require.Error(t, <-first.ended)

		second := startSession(t, f.client, request)
		request.DueEpoch = 1
		second.Put(request)
		second.waitForRequests(t)
		require.Zero(t, f.countJobs(t, "Canceled"))
		second.Put(Request{ID: 1, IsWithdrawn: true})
		require.Eventually(t, func() bool { return f.countJobs(t, "Canceled") == 1 },
			rolluptest.Timeout, rolluptest.PollInterval)
	}
}

func TestWithdrawalEndsAnAbandonedJobAtOnceButNotThatOfAnotherProver(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		job := newSimulatedJob(0)
		h := &handler{queue: s.queue, domain: &protocol.Domain{Genesis: simulatedGenesis}}
		apply := func(to *session, request *queuepb.Request) {
			s.update(func(now time.Time) { to.applyRequest(now, request) })
			synctest.Wait()
		}
		sessions := []*session{newSession(h), newSession(h), newSession(h)}
		for _, opened := range sessions {
			apply(opened, &queuepb.Request{Job: encodeJob(job, false), Purpose: PurposeRequired})
		}
		sessions[0].abandonCalls()
		for index, expected := range []int{1, 0} {
			apply(sessions[1+index], &queuepb.Request{})
			require.Equal(t, expected, s.worker.CountBusySlots())
			require.Zero(t, sessions[1+index].openCount.Load())
		}
	})
}

func TestLaterSessionsLearnTheRequiredJobsOfTheOldest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.config.ProofCost = maxProofCost
	f.startExecutor(t)
	waitForLeader := func(s *testSession, expected map[[2]protocol.Uint64]bool) {
		require.Eventually(t, func() bool { return reflect.DeepEqual(s.leader.Load(), &expected) },
			rolluptest.Timeout, rolluptest.PollInterval)
	}
	first := startSession(t, f.client, Request{ID: 1, Job: f.newJob(0), Purpose: PurposeOptional})
	waitForLeader(first, nil)
	second := startSession(t, f.client, Request{ID: 1, Job: f.newJob(2), Purpose: PurposeRequired})
	first.Put(Request{ID: 2, Job: f.newJob(1), Purpose: PurposeRequired})
	waitForLeader(second, map[[2]protocol.Uint64]bool{{f.seal.Epoch, 1}: true})
	first.Put(Request{ID: 2, IsWithdrawn: true})
	waitForLeader(second, map[[2]protocol.Uint64]bool{})
	first.stop()
	waitForLeader(second, nil)
}

func TestGuestGetsNoReceiptFromTheProofOfASession(t *testing.T) {
	f, server := startWithArbiter(t)
	job := f.newJob(0)
	job.Beneficiary = sharedBeneficiary
	_, err := f.connectBondedGuest(t, server, f.config.PublicListen).Prove(t.Context(), job)
	require.ErrorIs(t, err, ErrRefused)
}

// pausedQueue sends an outcome only once it is resumed.
type pausedQueue struct {
	queuepb.UnimplementedQueueServer
	resumed chan struct{}
}

func (q pausedQueue) OpenSession(stream queuepb.Queue_OpenSessionServer) error {
	<-q.resumed
	proof := &executorpb.Proof{PostRoot: make([]byte, 32), Signature: make([]byte, 65)}
	err := stream.Send(&queuepb.Update{Outcomes: []*queuepb.Outcome{{Proof: proof}}})
	<-stream.Context().Done()
	return err
}

func TestSilentExecutorIsReportedAndKeepsItsSession(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	identity, err := issueCertificate(t, authority, pki.RoleExecutor).Load(pki.RoleExecutor)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, paused := transport.NewServer(), pausedQueue{resumed: make(chan struct{})}
	queuepb.RegisterQueueServer(server.ForRole(pki.RoleProver), paused)
	go func() { _ = server.Serve(t.Context(), listener, identity.NewServerConfig(pki.RoleProver)) }()
	client := openClient(t, listener.Addr().String(), authority, pki.RoleProver)
	client.minTimeout = heartbeatInterval
	s := startSession(t, client)
	require.Eventually(t, func() bool { return s.infoErr.Load() != nil }, rolluptest.Timeout, rolluptest.PollInterval)
	require.ErrorIs(t, *s.infoErr.Load(), ErrUnavailable)
	close(paused.resumed)
	require.NoError(t, s.takeOutcome(t).Err)
}

func TestBacklogIsReadInFewBatchesByUrgencyWithoutAnExecution(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		const epochCount, readTime = 10 * maxReadCount, traceTimeout / 2
		s.nodes.readCount, s.nodes.readTime = new(atomic.Int32), readTime
		calls := map[protocol.Uint64]*call{}
		s.update(func(now time.Time) {
			for epoch := protocol.Uint64(epochCount); epoch > 0; epoch-- {
				for segment := range protocol.Uint64(opstack.MaxTraceCount / 8) {
					calls[epoch] = &call{class: fleet.ClassOptional}
					job := Job{Epoch: epoch, Segment: segment, InputsRoot: protocol.Hash{1}}
					require.NoError(t, s.addCall(now, job, calls[epoch]))
				}
			}
		})
		synctest.Wait()
		time.Sleep(readTime)
		synctest.Wait()
		s.update(func(time.Time) {
			for epoch, c := range calls {
				stage, _ := s.planner.GetProgress(c.entry.job)
				require.Equal(t, epoch > maxReadCount, stage == plan.StageFetching, "epoch %d", epoch)
			}
		})
		time.Sleep(proofTime)
		require.EqualValues(t, epochCount, s.nodes.readCount.Load())
		require.Zero(t, s.countTasks("confirm", "done")+s.countTasks("confirm", "cancelled"))
	})
}

// countingNodes reports each read, and answers at once.
type countingNodes struct {
	simulatedNodes
	reads chan struct{}
}

func (n *countingNodes) readTraces(ctx context.Context, jobs []Job) []traceResult {
	n.reads <- struct{}{}
	return n.simulatedNodes.readTraces(ctx, jobs)
}

func TestTracesAreReadWhileThePlannerHoldsItsMutex(t *testing.T) {
	const epochCount = 3 * maxReadCount
	nodes := &countingNodes{reads: make(chan struct{})}
	q := newQueue(simulatedLayout, simulatedModel, nodes, rolluptest.NewRuntime())
	q.update(func(now time.Time) {
		for epoch := range protocol.Uint64(epochCount) {
			require.NoError(t, q.addCall(now, Job{Epoch: 1 + epoch}, new(call)))
		}
	})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for range epochCount {
		select {
		case <-nodes.reads:
		case <-time.After(rolluptest.Timeout):
			require.FailNow(t, "a read waits for the mutex")
		}
	}
}

func TestHandedOverJobLeavesItsTasksToTheOtherPlanner(t *testing.T) {
	var expected time.Duration
	simulateExecutors(t, []int{1, 1}, func(s *simulation) { expected = s.prove(ownCall, 0) })
	simulateExecutors(t, []int{1, 1}, func(s *simulation) {
		first := newSession(&handler{queue: s.executors[1].queue, domain: &protocol.Domain{Genesis: simulatedGenesis}})
		apply := func(request Request) {
			first.queue.update(func(now time.Time) { first.applyRequest(now, encodeRequest(request)) })
		}
		apply(Request{Job: newSimulatedJob(0), Purpose: PurposeRequired})
		time.Sleep(expected / 2)
		shared := newSimulatedJob(0)
		shared.Beneficiary = sharedBeneficiary
		second := s.openCall(ownCall, shared)
		apply(Request{IsWithdrawn: true, IsHandedOver: true})
		require.InDelta(t, expected, s.waitForProof(s.queue, second), float64(simulatedModel.Join()))
	})
}

func TestSilentNodesLeaveNoJobOfABacklogWithoutAnExecution(t *testing.T) {
	simulateExecutor(t, 2*maxReadCount, func(s *simulation) {
		s.nodes.readCount, s.nodes.readTime = new(atomic.Int32), 24*time.Hour
		for epoch := range protocol.Uint64(2 * maxReadCount) {
			opened := s.openCall(ownCall, Job{Epoch: 1 + epoch, InputsRoot: protocol.Hash{1}})
			s.calls.Go(func() { require.Less(t, s.waitForProof(s.queue, opened), 2*proofTime) })
		}
	})
}
