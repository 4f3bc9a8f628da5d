package bench

import (
	"context"
	"fmt"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/protocol"
)

const preparationTimeout = 5 * time.Minute

// round seals Depth epochs at once, attacks them and waits for their roots.
type round struct {
	*runner
	claims []*agent.Claim
	// hasRestart selects the round whose seal and attack find the agents and the bridge stopped.
	hasRestart bool
	// sealTime is when the benchmark sent the seals. deadline and lastDeadline are those of the first and the last
	// correct claim, and floodTime is the start of the flood. Each is zero until it is known.
	sealTime, deadline, lastDeadline, floodTime time.Time

	flood, decoys, descendants []*adversary.Attacker
	// floodsByEpoch divides flood by the attacked epoch.
	floodsByEpoch [][]*adversary.Attacker
	// proofTargets is empty, or holds the identity that the unbonded sender convicts.
	proofTargets []*adversary.Attacker
	connections  cluster.Connections
	// moves holds the submissions of each move of the strategy.
	moves [][]*protocol.Submission

	hasInjectedFaults bool
	// lateStartTimes has the start of each of --late-workers, by name.
	lateStartTimes map[string]time.Time
}

func (r *round) getLastClaim() *agent.Claim { return r.claims[len(r.claims)-1] }

// getSealTime returns the time from which the delay of r.claims[index] counts.
func (r *round) getSealTime(index int) time.Time {
	if r.isSelfSealing() {
		return r.sealTimes[index]
	}
	return r.sealTime
}

func (r *round) newReceiptSigner(epochIndex int) *adversary.ReceiptSigner {
	correct := r.claims[epochIndex]
	return &adversary.ReceiptSigner{
		Domain:     r.cluster.Domain,
		Executor:   r.cluster.Executor,
		Correct:    correct,
		InputsRoot: r.seals[correct.Epoch].InputsRoot,
	}
}

func (r *round) runRound(ctx context.Context) error {
	err := r.prepareAttack(ctx)
	defer r.connections.Close()
	if err != nil {
		return fmt.Errorf("prepare the attack on epoch %d: %w", r.claims[0].Epoch, err)
	}
	seals := adversary.GenerateInParallel(r.Depth, func(index int) *protocol.Submission {
		return r.cluster.SignSeal(r.seals[r.claims[index].Epoch])
	})
	r.Logger.Info("sealing", "first_epoch", uint64(r.claims[0].Epoch), "last_epoch", uint64(r.getLastClaim().Epoch))

	resolution, cancel := context.WithTimeout(ctx, r.getResolutionTimeout())
	defer cancel()
	if r.hasRestart {
		r.killAgents(resolution)
	}
	r.sealTime = time.Now()
	activities := cluster.NewBackground(resolution)
	activities.Go(r.probeReads)
	activities.Go(r.probeNewClients)
	activities.Go(r.sendReads)
	if r.cluster.Prover.IsRunning() && !r.isSelfSealing() { // Otherwise the proposal precedes the round.
		activities.Go(r.timeFirstProposal)
	}
	r.startActivity(activities, "seal and attack", func(ctx context.Context) error {
		if !r.isSelfSealing() {
			if err := r.submitHonestly(ctx, r.sequencer, seals...); err != nil {
				return err
			}
		}
		return r.launchAttack(ctx, activities)
	})
	r.deliveries.waitForEpoch(resolution, r.getLastClaim().Epoch)
	activities.Stop()
	r.recordDelays(ctx)
	return ctx.Err()
}

// startActivity runs part of the scenario. A failure before the end of the round is a violation.
func (r *round) startActivity(activities *cluster.Background, name string, activity func(context.Context) error) {
	activities.Go(func(ctx context.Context) {
		if err := activity(ctx); err != nil && ctx.Err() == nil {
			r.violations.Addf("%s failed: %v", name, err)
		}
	})
}

// waitForClaim returns the arbiter's record of a correct claim once an agent has proposed it.
func (r *round) waitForClaim(ctx context.Context, id protocol.Hash) (claim *protocol.Claim, err error) {
	err = cluster.WaitUntil(ctx, func() (bool, error) {
		claim, err = r.custodian.GetClaim(ctx, id)
		return claim != nil, err
	})
	return claim, err
}

func (r *round) recordDelays(ctx context.Context) {
	report := &r.report
	for index, claim := range r.claims {
		sealTime := r.getSealTime(index)
		delivery := r.deliveries.getDelivery(claim.Epoch)
		if delivery.bridgeTime.IsZero() {
			r.violations.Addf("epoch %d is unresolved %s after its seal",
				claim.Epoch, time.Since(sealTime).Round(time.Second))
			delivery.bridgeTime = time.Now()
		} else {
			report.ResolvedEpochs++
			r.recordSubscriberDelay(claim.Epoch, delivery)
		}
		waitMs := measure.ToMilliseconds(delivery.bridgeTime.Sub(sealTime))
		report.MaxSealToBridgeMs = max(report.MaxSealToBridgeMs, waitMs)
		// A validity proof can resolve an epoch before its window ends, so the delay can be negative.
		delayMs := measure.ToMilliseconds(delivery.bridgeTime.Sub(sealTime) - r.Window)
		if claim.Epoch == r.firstEpoch || delayMs > report.MaxExcessDelayMs {
			report.MaxExcessDelayMs = delayMs
		}
		if claim.Epoch == r.firstEpoch || (index == 0 && delayMs > report.FirstEpochExcessDelayMs) {
			report.FirstEpochExcessDelayMs = delayMs
		}
	}
	if report.ResolvedEpochs == int(r.getLastClaim().Epoch-r.firstEpoch)+1 {
		if err := r.recordReleaseDelay(ctx); err != nil {
			r.violations.Addf("the eliminations cannot be read: %v", err)
		}
	}
}

// recordReleaseDelay measures from the last claim's deadline, or from the last proof if that was later, until the
// bridge has accepted the last root.
func (r *round) recordReleaseDelay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timeoutSlack)
	defer cancel()
	ledger, err := r.custodian.GetLedger(ctx)
	if err != nil {
		return err
	}
	eliminations, err := client.CollectItems(ctx, r.custodian.GetEliminations, ledger.EliminatedCount)
	if err != nil {
		return err
	}
	last, err := r.waitForClaim(ctx, r.getLastClaim().ID)
	if err != nil {
		return err
	}
	r.lastDeadline = r.recorder.estimateLocalTime(last.DeadlineMs)
	resolutionMs := last.DeadlineMs
	if len(eliminations) > 0 {
		resolutionMs = max(resolutionMs, eliminations[0].TimeMs)
	}
	bridgeTime := r.deliveries.getDelivery(last.Epoch).bridgeTime
	delayMs := measure.ToMilliseconds(bridgeTime.Sub(r.recorder.estimateLocalTime(resolutionMs)))
	r.report.MaxResolutionToBridgeMs = max(r.report.MaxResolutionToBridgeMs, delayMs)
	if resolutionMs > last.DeadlineMs {
		r.report.ProofToLastRootMs = max(r.report.ProofToLastRootMs, delayMs)
	}
	return nil
}
