package chaos

import (
	"context"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/harness/testworker"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
)

const (
	workerSlotCount = 2
	// faultySlotCount makes a faulty worker larger than all executors together.
	faultySlotCount = 8
	lieKind         = "worker_lie"
)

// chooseWorkers chooses at least one worker, and sometimes all.
func (i *injector) chooseWorkers() []*devnet.Process {
	return shuffle(i.random, i.workers)[:1+i.random.IntN(len(i.workers))]
}

// startWorkers waits until an executor lists each of the processes.
func (i *injector) startWorkers(processes ...*devnet.Process) {
	for _, process := range processes {
		i.abortOnError(process.Start())
	}
	i.waitUntil(func(ctx context.Context) error { return i.WaitForWorkers(ctx, processes) })
}

func (i *injector) stopWorkers(processes ...*devnet.Process) {
	for _, process := range processes {
		if !process.IsRunning() {
			i.abortOnError(process.DescribeExit())
		}
		i.abortOnError(process.Stop())
	}
}

func (i *injector) crashWorkers() {
	targets := i.chooseWorkers()
	i.crashAll(targets, maxAgentDowntime, nil)
	i.startWorkers(targets...)
	i.sleepBetween(time.Second, 2*time.Second)
}

func (i *injector) terminateWorkers() {
	targets := i.chooseWorkers()
	i.stopWorkers(targets...)
	i.sleepBetween(0, maxAgentDowntime)
	i.startWorkers(targets...)
	i.sleepBetween(time.Second, 2*time.Second)
}

func (i *injector) pauseWorkers() {
	targets := i.chooseWorkers()
	signalAll(targets, syscall.SIGSTOP)
	i.sleepBetween(i.window, 2*i.window)
	signalAll(targets, syscall.SIGCONT)
	i.sleepBetween(time.Second, 2*time.Second)
}

// startFaultyWorker returns nil if the run has been aborted.
func (i *injector) startFaultyWorker(fault testworker.Fault) *devnet.Process {
	behavior := testworker.Behavior{Fault: fault}
	process, err := testworker.AddWorker(i.Devnet, i.options.HostCommand[0], faultySlotCount, behavior)
	if err != nil {
		i.abort(err)
		return nil
	}
	i.workerFaults.Store(process.Name, fault)
	i.startWorkers(process)
	return process
}

// replaceAllWorkers leaves the executors with only faulty workers, for longer than the window. Each lasts for at most
// maxLifetime, and its successor has a new ID.
func (i *injector) replaceAllWorkers(maxLifetime time.Duration, faults ...testworker.Fault) {
	i.stopWorkers(i.workers...)
	for end := time.Now().Add(i.window + time.Second); time.Now().Before(end) && i.ctx.Err() == nil; {
		if process := i.startFaultyWorker(choose(i.random, faults)); process != nil {
			i.sleepBetween(maxLifetime/2, maxLifetime)
			i.stopWorkers(process)
		}
	}
	i.startWorkers(i.workers...)
}

// runLyingWorker repeats the fault until a liar has had a task, because another fault can stop all proving meanwhile.
func (i *injector) runLyingWorker() {
	initialCount, end := i.wrongTaskCount.Load(), time.Now().Add(i.getTimeout())
	for i.wrongTaskCount.Load() == initialCount && time.Now().Before(end) && i.ctx.Err() == nil {
		i.replaceAllWorkers(2*i.window, testworker.Lie)
	}
}

func (i *injector) runHangingWorker() { i.replaceAllWorkers(2*i.window, testworker.Hang) }
func (i *injector) renameFaultyWorkers() {
	i.replaceAllWorkers(600*time.Millisecond, testworker.Lie, testworker.Hang)
}

// sendOversizedReports sends each executor reports that exceed a limit. It must end every such stream.
func (i *injector) sendOversizedReports() {
	reports := []*fleetpb.Report{
		{SlotCount: 1, Results: []*fleetpb.Result{{ErrorMessage: string(make([]byte, wire.MaxMessageSize))}}},
		{SlotCount: wire.MaxSlotCount + 1},
		{SlotCount: 1, Tasks: slices.Repeat([]*fleetpb.Status{{}}, wire.MaxMessageSize/4)},
	}
	for end := time.Now().Add(i.window); time.Now().Before(end) && i.ctx.Err() == nil; {
		address, report := choose(i.random, i.executors).WorkerAddress, choose(i.random, reports)
		i.waitUntil(func(ctx context.Context) error { return i.requireRefusal(ctx, address, report) })
		i.sleepBetween(0, retryInterval)
	}
}

// requireRefusal returns nil once the executor at address has refused report. Another fault may have stopped it.
func (c *cluster) requireRefusal(ctx context.Context, address string, report *fleetpb.Report) error {
	err := c.repeatReport(ctx, address, report)
	if code := status.Code(err); code == codes.ResourceExhausted || code == codes.InvalidArgument {
		return nil
	}
	return err
}

// offerFalseSlots makes one executor after another the planner, with slots that ignore their orders.
func (i *injector) offerFalseSlots() {
	end := time.Now().Add(i.window + time.Second)
	for index := i.random.IntN(len(i.executors)); time.Now().Before(end) && i.ctx.Err() == nil; index++ {
		ctx, cancel := context.WithTimeout(i.ctx, i.chooseDuration(500*time.Millisecond, time.Second))
		address := i.executors[index%len(i.executors)].WorkerAddress
		_ = i.repeatReport(ctx, address, &fleetpb.Report{SlotCount: wire.MaxSlotCount}) // The executor may be down.
		<-ctx.Done()
		cancel()
	}
}

// repeatReport sends report as a worker until ctx ends, or the executor at address ends the stream.
func (c *cluster) repeatReport(ctx context.Context, address string, report *fleetpb.Report) error {
	identity, err := c.GetWorker().GetTLS().Load(pki.RoleWorker)
	if err != nil {
		return err
	}
	connection, err := transport.Dial(address, identity.NewClientConfig(pki.RoleExecutor, ""))
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx = wire.Identity{ID: "false-reports", GenesisHash: c.Domain.GenesisHash}.AddToContext(ctx)
	stream, err := fleetpb.NewFleetClient(connection).Work(ctx)
	if err != nil {
		return err
	}
	go func() {
		for stream.Send(report) == nil { // Recv returns the cause of a failure.
			service.Sleep(stream.Context(), fleet.ReportInterval)
		}
	}()
	for err == nil {
		_, err = stream.Recv()
	}
	return err
}
