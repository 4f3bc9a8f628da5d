package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const jobSampleInterval = time.Second

// proverRun is the last sample of one prover process.
type proverRun struct {
	name string
	// The process has disputed no epoch outside firstEpoch to lastEpoch.
	firstEpoch, lastEpoch protocol.Uint64
	// lostCount is the part of startedCount that a fault has made useless.
	startedCount, lostCount int
	// openCount counts the attackers that the process still knew. It is 0 for one that has seen every dispute end.
	openCount int
	// resolvedEpoch is the process's own view. closedEpoch is that of its previous sample, so lostCount includes every
	// job that a revocation has wasted up to that epoch.
	resolvedEpoch, closedEpoch protocol.Uint64
}

// sampleProvers reads the counters of each prover that needs no validity proof. stop returns them by process ID.
func (w *workload) sampleProvers(ctx context.Context) (stop func() map[int]proverRun) {
	ctx, cancel := context.WithCancel(ctx)
	vanguards := w.Domain.Vanguards
	provers := slices.DeleteFunc(slices.Clone(w.provers), func(process *devnet.Process) bool {
		return w.options.provesValidity() || (len(vanguards) > 0 && !slices.Contains(vanguards, process.Signer))
	})
	runs := map[int]proverRun{}
	var sampler sync.WaitGroup
	sampler.Go(func() {
		// A process that is new in a round has started after the previous round began.
		var resolvedEpoch protocol.Uint64
		for service.Sleep(ctx, jobSampleInterval) {
			firstEpoch := resolvedEpoch + 1
			resolvedEpoch = w.getLastEvent(protocol.EventResolved).Epoch
			for _, process := range provers {
				pid := process.GetPID()
				if _, isKnown := runs[pid]; !isKnown {
					runs[pid] = proverRun{name: process.Name, firstEpoch: firstEpoch}
				}
				if run, err := readProverRun(ctx, process, runs[pid]); err == nil && process.GetPID() == pid {
					runs[pid] = run
				}
			}
		}
	})
	return func() map[int]proverRun {
		cancel()
		sampler.Wait()
		return runs
	}
}

// readProverRun fails for a prover that is stopped, is paused or runs the previous version.
func readProverRun(ctx context.Context, process *devnet.Process, run proverRun) (_ proverRun, failures error) {
	ctx, cancel := context.WithTimeout(ctx, jobSampleInterval)
	defer cancel()
	sumMetrics := func(names ...string) (sum int) {
		for _, name := range names {
			value, err := measure.ReadMetric(ctx, process.GetMetricsURL(), "arbiter_"+name)
			failures = errors.Join(failures, err)
			sum += int(value)
		}
		return sum
	}
	// The jobs are read first, so that the later values account for all of them.
	run.startedCount = sumMetrics("prover_fault_proofs_started_total", "prover_validity_segments_started_total")
	run.openCount = sumMetrics("prover_attackers")
	run.lostCount = sumMetrics("prover_lost_jobs", `prover_failures_total{action="job"}`)
	run.lastEpoch = max(run.lastEpoch, protocol.Uint64(sumMetrics("agent_sealed_epoch")))
	run.closedEpoch, run.resolvedEpoch = run.resolvedEpoch, protocol.Uint64(sumMetrics("agent_resolved_epoch"))
	return run, failures
}

// checkJobCounts requires that every sealed epoch has resolved, so that all attackers are eliminated.
func (i *injector) checkJobCounts(runs map[int]proverRun) {
	i.waitUntil(func(ctx context.Context) error {
		eliminations, err := client.CollectItems(ctx, i.Client.GetEliminations, 0)
		if err != nil {
			return err
		}
		eliminations = append(eliminations, i.orphanedClaims.listLostEliminations()...)
		orphaned := i.orphanedClaims.listProposals(i.correctChain.Load())
		for _, run := range runs {
			attackerCount := run.countAttackers(eliminations, orphaned)
			i.logger.Info("counted a prover's jobs",
				"name", run.name, "started", run.startedCount, "lost", run.lostCount, "attackers", attackerCount)
			if run.startedCount-run.lostCount > attackerCount {
				i.recordFailure(fmt.Errorf("%s started %d jobs and lost %d, against %d attackers in epochs %d to %d",
					run.name, run.startedCount, run.lostCount, attackerCount, run.firstEpoch, run.lastEpoch))
			}
		}
		return nil
	})
}

// countAttackers includes one more epoch on each side, because attackWithBranch can be convicted in either of two.
//
// A revocation orphans wrong claims and eliminates nobody. A running prover counts its jobs against them as lost, but
// one that has ended cannot. So their backers count too, but only in the epochs that the process left open, and up to
// the number of attackers that it knew there.
func (r proverRun) countAttackers(eliminations []protocol.Elimination, orphaned []protocol.Event) int {
	counted := map[protocol.Address]bool{}
	eliminatedCount := 0
	for _, elimination := range eliminations {
		if elimination.Epoch+1 >= r.firstEpoch && elimination.Epoch <= r.lastEpoch+1 {
			counted[elimination.Account] = true
			eliminatedCount++
		}
	}
	orphanedCount := 0
	for _, proposal := range orphaned {
		isOpen := proposal.Epoch >= max(r.firstEpoch, r.closedEpoch+1) && proposal.Epoch <= r.lastEpoch
		if isOpen && !counted[proposal.Account] {
			counted[proposal.Account] = true
			orphanedCount++
		}
	}
	return eliminatedCount + min(orphanedCount, r.openCount)
}

// orphanedClaims follows the events for the proposals of orphaned claims. It is safe for concurrent use.
type orphanedClaims struct {
	mutex sync.Mutex
	// pending holds the proposals of each claim until its removal.
	pending  map[protocol.Hash][]protocol.Event
	orphaned []protocol.Event
	// eliminated holds the events since the last restore, and lost the eliminations that an archive lacked.
	eliminated []protocol.Event
	lost       []protocol.Elimination
}

// observeRestore counts every pending claim as orphaned, because the restore has ended the provers' jobs against it.
func (o *orphanedClaims) observeRestore(lastArchivedEvent protocol.Uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, proposals := range o.pending {
		o.orphaned = append(o.orphaned, proposals...)
	}
	for _, event := range o.eliminated {
		if event.Number > lastArchivedEvent {
			o.lost = append(o.lost, protocol.Elimination{Account: event.Account, Epoch: event.Epoch})
		}
	}
	o.eliminated = nil
}

func (o *orphanedClaims) listLostEliminations() []protocol.Elimination {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.lost)
}

func (o *orphanedClaims) observeEvent(event protocol.Event) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.pending == nil {
		o.pending = map[protocol.Hash][]protocol.Event{}
	}
	switch event.Kind {
	case protocol.EventProposed:
		o.pending[event.ClaimID] = append(o.pending[event.ClaimID], event)
	case protocol.EventEliminated:
		o.eliminated = append(o.eliminated, event)
	case protocol.EventRemoved:
		for _, id := range event.ClaimIDs {
			if event.Status == protocol.StatusOrphaned {
				o.orphaned = append(o.orphaned, o.pending[id]...)
			}
			delete(o.pending, id)
		}
	}
}

// listProposals returns those of wrong children of correct claims. A conviction orphans no such claim.
func (o *orphanedClaims) listProposals(chain *agent.Chain) []protocol.Event {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(o.orphaned), func(proposal protocol.Event) bool {
		correct := chain.FindClaim(proposal.Epoch)
		return correct == nil || proposal.Parent != correct.Parent || proposal.ClaimID == correct.ID
	})
}
