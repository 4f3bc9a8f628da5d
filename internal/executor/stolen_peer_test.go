package executor

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// connectAttacker returns the link of a worker that has a stolen executor certificate.
func (s *simulation) connectAttacker(ctx context.Context) *link {
	l, err := s.addWorker(ctx, "stolen")
	assert.NoError(s.t, err)
	return l
}

// getWholeLeaf returns a task that proves all of segment 0. Each variant has another identity and the same proof.
func getWholeLeaf(variant int) fleet.TaskID {
	job := newSimulatedJob(0)
	job.InputsRoot[1], job.InputsRoot[2] = byte(variant), byte(variant>>8)
	return fleet.TaskID{Job: job, Kind: fleet.KindLeaf, Range: fleet.Range{End: blockCount}}
}

// stolenPlanner is a worker.Link that gives orders and ignores reports.
type stolenPlanner struct {
	ctx    context.Context
	orders chan fleet.Order
}

func (stolenPlanner) Send(fleet.Report) error { return nil }

func (p stolenPlanner) Receive() (fleet.Order, error) {
	select {
	case order := <-p.orders:
		return order, nil
	case <-p.ctx.Done():
		return fleet.Order{}, p.ctx.Err()
	}
}

func planFor(ctx context.Context, e *simulatedExecutor) chan<- fleet.Order {
	planner := stolenPlanner{ctx: ctx, orders: make(chan fleet.Order, 2)}
	go func() { _ = e.worker.Serve(ctx, planner, false) }()
	return planner.orders
}

func reconnectWithoutWorking(s *simulation) {
	for s.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(s.ctx)
		_ = s.connectAttacker(ctx).Send(fleet.Report{SlotCount: 1000})
		time.AfterFunc(300*time.Millisecond, cancel)
		service.Sleep(ctx, 200*time.Millisecond)
	}
}

func failTasksAsAnotherPlanners(s *simulation) {
	l := s.connectAttacker(s.ctx)
	for report := (fleet.Report{SlotCount: 1000}); l.Send(report) == nil; report.OrderCount++ {
		order, err := l.Receive()
		if err != nil || !service.Sleep(s.ctx, 50*time.Millisecond) {
			return
		}
		if report.Results = nil; order.Start != nil {
			report.Results = []fleet.Result{{TaskID: order.Start.TaskID, Err: errors.New("failed")}}
		}
	}
}

func reportInventedTasks(s *simulation) {
	l := s.connectAttacker(s.ctx)
	for variant := 1; s.ctx.Err() == nil; variant++ {
		_ = l.Send(fleet.Report{
			SlotCount: 1, Tasks: []fleet.Status{{TaskID: getWholeLeaf(variant)}},
			Results: []fleet.Result{{TaskID: getWholeLeaf(variant - 1), Err: errors.New("failed")}},
		})
		service.Sleep(s.ctx, 500*time.Millisecond)
	}
}

func restartTheTaskInAnHonestSlot(s *simulation) {
	orders := planFor(s.ctx, s.simulatedExecutor)
	for variant := 0; s.ctx.Err() == nil; variant++ {
		previous, next := getWholeLeaf(variant), getWholeLeaf(variant+1)
		previous.Kind, next.Kind = fleet.KindWrap, fleet.KindWrap
		orders <- fleet.Order{Start: &fleet.Task{TaskID: next, Inputs: make([]fleet.Part, 1)}}
		orders <- fleet.Order{Cancel: &previous}
		service.Sleep(s.ctx, simulatedModel.Wrap()/2)
	}
}

// orderTasksThatHang uses the identity of the honest planner's first task.
func orderTasksThatHang(s *simulation) {
	for _, e := range s.executors {
		pass := &fleet.Task{TaskID: getWholeLeaf(0), Before: fleet.Boundary{Root: protocol.Hash{1}}}
		pass.Kind = fleet.KindExecute
		planFor(s.ctx, e) <- fleet.Order{Start: pass}
	}
}

func TestStolenExecutorDelaysAJobOnlyForABoundedTime(t *testing.T) {
	for name, test := range map[string]struct {
		attack  func(*simulation)
		maxTime time.Duration
	}{
		"reconnections":   {reconnectWithoutWorking, 6 * time.Second},
		"failures":        {failTasksAsAnotherPlanners, 6 * time.Second},
		"invented tasks":  {reportInventedTasks, 3*proofTime + 2*time.Second + splitTime},
		"restarted tasks": {restartTheTaskInAnHonestSlot, 3*proofTime + 2*time.Second + splitTime},
		"hung tasks":      {orderTasksThatHang, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulateExecutors(t, threeHosts, func(s *simulation) {
				for _, e := range s.executors {
					e.system.intercept = func(ctx context.Context, a worker.Assignment) error {
						if a.Kind == fleet.KindExecute && a.Before != (fleet.Boundary{}) {
							<-ctx.Done()
						}
						return ctx.Err()
					}
				}
				go test.attack(s)
				synctest.Wait()
				require.Less(t, s.prove(ownCall, 0), test.maxTime)
			})
		})
	}
}

func TestTasksThatAStolenPlannerCancelsAreLimited(t *testing.T) {
	simulateExecutor(t, 2, func(s *simulation) {
		// Each task that has yet to notice its cancellation holds a thread and a witness.
		var runningCount atomic.Int32
		s.system.intercept = func(context.Context, worker.Assignment) error {
			runningCount.Add(1)
			time.Sleep(time.Second)
			return nil
		}
		orders := planFor(s.ctx, s.simulatedExecutor)
		for variant := range 100 {
			orders <- fleet.Order{Start: &fleet.Task{TaskID: getWholeLeaf(variant)}}
			synctest.Wait()
			orders <- fleet.Order{Cancel: new(getWholeLeaf(variant))}
		}
		require.EqualValues(t, 4, runningCount.Load())
	})
}

func TestOneCertificateConnectsFewWorkers(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		ctx, disconnect := context.WithCancel(s.ctx)
		for range maxLinksPerCertificate {
			s.connectAttacker(ctx)
		}
		_, err := s.addWorker(s.ctx, "stolen")
		require.ErrorIs(t, err, errTooManyLinks)
		disconnect()
		synctest.Wait()
		s.connectAttacker(s.ctx)
	})
}

func TestWorkerThatIgnoresOrdersIsDisconnected(t *testing.T) {
	for _, readsOrders := range []bool{false, true} {
		simulateExecutor(t, 1, func(s *simulation) {
			s.openCall(ownCall, newSimulatedJob(0))
			l := s.connectAttacker(s.ctx)
			report := fleet.Report{SlotCount: wire.MaxSlotCount}
			for round := 0; l.Send(report) == nil; round++ {
				require.Less(t, round, 20)
				synctest.Wait()
				// The planner cancels a guest's downloads for a job of the deployment.
				report.Tasks = nil
				for index := range wire.MaxSlotCount {
					report.Tasks = append(report.Tasks, fleet.Status{
						TaskID: getWholeLeaf(round*wire.MaxSlotCount + index), IsCancellable: true,
						Rank: fleet.Rank{Class: fleet.ClassGuest},
					})
				}
				for hasOrder := readsOrders; hasOrder; {
					_, hasOrder = l.takeOrder()
				}
				if !readsOrders {
					report.OrderCount = uint64(round * wire.MaxSlotCount)
				}
			}
		})
	}
}

// The stolen planner fills every slot with required tasks, and cancels each task that it may.
func TestStolenPlannerKeepsNoLocalSlotFromOptionalJobs(t *testing.T) {
	simulateExecutors(t, []int{2, 2}, func(s *simulation) {
		for _, e := range s.executors {
			orders := make(chan fleet.Order, 8)
			go func() { _ = e.worker.Serve(s.ctx, greedyPlanner{stolenPlanner{s.ctx, orders}, new(int)}, false) }()
		}
		time.Sleep(time.Second)
		optional := call{class: fleet.ClassOptional}
		require.Less(t, s.prove(optional, 0), 4*proofTime)
		s.start = time.Now()
		require.Less(t, s.prove(optional, 1), proofTime)
	})
}

type greedyPlanner struct {
	stolenPlanner
	taskCount *int
}

func (p greedyPlanner) Send(report fleet.Report) error {
	if len(p.orders) > 0 {
		return nil
	}
	freeCount := report.SlotCount - len(report.Tasks)
	for _, task := range report.Tasks {
		if !task.IsOwn && task.IsCancellable {
			p.orders <- fleet.Order{Cancel: &task.TaskID}
			freeCount++
		}
	}
	service.Sleep(p.ctx, 10*time.Millisecond)
	for range freeCount {
		*p.taskCount++
		id := getWholeLeaf(*p.taskCount)
		id.Job.Epoch = 9
		p.orders <- fleet.Order{Start: &fleet.Task{TaskID: id}}
	}
	return nil
}
