package chaos

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/executor"
	"arbiter/internal/harness/history"
	"arbiter/internal/harness/testworker"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/mailbox"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/protocol"
)

const workerSampleInterval = 250 * time.Millisecond

// startHonestWorkers follows the start of the executors.
func (c *cluster) startHonestWorkers(ctx context.Context) error {
	err := c.StartWorkers(ctx, c.options.WorkerCount, workerSlotCount)
	c.workers = slices.Clone(c.Workers)
	return err
}

// countWorkerTasks records the tasks that workers have reported to an executor, so that a run whose workers had nothing
// to do is incomplete.
func (w *workload) countWorkerTasks(ctx context.Context, target *devnet.Process) {
	var cursor tasklog.InboxCursor
	for processID := target.GetPID(); service.Sleep(ctx, workerSampleInterval); {
		if current := target.GetPID(); current != processID {
			processID, cursor = current, tasklog.InboxCursor{}
		}
		inbox, err := tasklog.FetchInbox(ctx, target.MetricsAddress, cursor)
		if err != nil {
			continue
		}
		cursor = inbox.InboxCursor
		var counts history.WorkerTasks
		for _, record := range inbox.Records {
			fault, _ := w.workerFaults.Load(record.Worker)
			switch {
			case record.Outcome != tasklog.OutcomeDone || record.Kind == tasklog.KindExecute:
			case fault == testworker.Lie:
				counts.WrongCount++
			default:
				counts.CorrectCount++
			}
		}
		if counts != (history.WorkerTasks{}) {
			w.wrongTaskCount.Add(int64(counts.WrongCount))
			w.recorder.Add(history.Record{WorkerTasks: &counts})
		}
	}
}

// requestReceipts asks an executor for the receipts of each epoch that resolves, as a prover does. A prover discards a
// false receipt, so the history would not show one. The proofs of a pending epoch would spare the provers theirs.
func (w *workload) requestReceipts(ctx context.Context, target *devnet.Process) error {
	identity, err := w.provers[0].GetTLS().Load(pki.RoleProver)
	if err != nil {
		return err
	}
	client, err := executor.NewClient(target.PeerAddress, identity, func() []protocol.Hash { return nil })
	if err != nil {
		return err
	}
	defer client.Close()
	for lastEpoch := protocol.Uint64(1); service.Sleep(ctx, workerSampleInterval); {
		chain := w.correctChain.Load()
		if epoch := min(chain.LastEpoch, w.getLastEvent(protocol.EventResolved).Epoch); epoch > lastEpoch {
			lastEpoch = epoch
			w.requestEpochReceipts(ctx, client, chain.FindClaim(epoch-1), chain.FindClaim(epoch))
		}
	}
	return nil
}

// requestEpochReceipts gives up after a window, because a fault may have stopped the executor or the rollup nodes.
func (w *workload) requestEpochReceipts(ctx context.Context, client *executor.Client, parent, claim *agent.Claim) {
	ctx, cancel := context.WithTimeout(ctx, w.window)
	defer cancel()
	var seals []protocol.Seal
	err := w.callEachRollup(ctx, func(ctx context.Context, node *rollupNode) (err error) {
		seals, err = node.client.GetSeals(ctx, claim.Epoch, 1)
		return err
	})
	if err != nil {
		return
	}
	requests := mailbox.New[executor.Request]()
	preRoots := slices.Concat(parent.Checkpoints[segmentCount-1:], claim.Checkpoints[:segmentCount-1])
	for segment, preRoot := range preRoots {
		requests.Put(executor.Request{ID: uint64(segment), Purpose: executor.PurposeOptional, Job: executor.Job{
			Epoch: claim.Epoch, Segment: protocol.Uint64(segment), InputsRoot: seals[0].InputsRoot, PreRoot: preRoot,
		}})
	}
	_ = client.RunSession(ctx, requests, &receiptRecorder{recorder: w.recorder, epoch: claim.Epoch, finish: cancel})
}

// receiptRecorder is the executor.Observer of one epoch's jobs, whose IDs are their segments.
type receiptRecorder struct {
	recorder     *history.Recorder
	epoch        protocol.Uint64
	finish       func()
	outcomeCount atomic.Int64
}

// ObserveInfo implements executor.Observer.
func (*receiptRecorder) ObserveInfo(executor.Info, error) {}

// ObserveProgress implements executor.Observer.
func (*receiptRecorder) ObserveProgress(uint64, executor.Progress) {}

// ObserveLeader implements executor.Observer.
func (*receiptRecorder) ObserveLeader(map[[2]protocol.Uint64]bool) {}

// ObserveOutcomes implements executor.Observer.
func (r *receiptRecorder) ObserveOutcomes(outcomes []executor.Outcome) {
	for _, outcome := range outcomes {
		if outcome.Err == nil {
			receipt := history.Receipt{Epoch: r.epoch, Segment: protocol.Uint64(outcome.ID), PostRoot: outcome.PostRoot}
			r.recorder.Add(history.Record{Receipt: &receipt})
		}
	}
	if r.outcomeCount.Add(int64(len(outcomes))) >= segmentCount {
		r.finish()
	}
}
