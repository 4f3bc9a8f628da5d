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

	flood, decoys []*adversary.Attacker
	// proofTargets is empty, or holds the identity that the unbonded sender convicts.
	proofTargets []*adversary.Attacker
	connections  cluster.Connections
}

func (r *round) getLastClaim() *agent.Claim { return r.claims[len(r.claims)-1] }

func (r *round) newReceiptSigner() *adversary.ReceiptSigner {
	first := r.claims[0]
	return &adversary.ReceiptSigner{Domain: r.cluster.Domain, Executor: r.cluster.Executor, Correct: first, InputsRoot: r.seals[first.Epoch-1].InputsRoot}
}

func (r *round) runRound(ctx context.Context) error {
	err := r.prepareAttack(ctx)
	defer r.connections.Close()
	if err != nil {
		return fmt.Errorf("prepare the attack on epoch %d: %w", r.claims[0].Epoch, err)
	}
	seals := adversary.GenerateInParallel(r.Depth, func(index int) *protocol.Submission {
		return r.cluster.SignSeal(r.seals[r.claims[index].Epoch-1])
	})
	r.Logger.Info("sealing", "first_epoch", uint64(r.claims[0].Epoch), "last_epoch", uint64(r.getLastClaim().Epoch))

	resolution, cancel := context.WithTimeout(ctx, r.getResolutionTimeout())
	defer cancel()
	sealTime, activities := time.Now(), cluster.NewBackground(resolution)
	activities.Go(r.probeReads)
	activities.Go(r.sendReads)
	r.startActivity(activities, "seal and attack", func(ctx context.Context) error {
		if err := r.submitHonestly(ctx, r.sequencer, seals...); err != nil {
			return err
		}
		return r.launchAttack(ctx, activities)
	})
	r.deliveries.waitForEpoch(resolution, r.getLastClaim().Epoch)
	activities.Stop()
	r.recordDelays(ctx, sealTime)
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

func (r *round) recordDelays(ctx context.Context, sealTime time.Time) {
	report := &r.report
	for index, claim := range r.claims {
		delivery := r.deliveries.getDelivery(claim.Epoch)
		if delivery.bridgeTime.IsZero() {
			r.violations.Addf("epoch %d is unresolved %s after its seal", claim.Epoch, time.Since(sealTime).Round(time.Second))
			delivery.bridgeTime = time.Now()
		} else {
			report.ResolvedEpochs++
			r.recordSubscriberDelay(claim.Epoch, delivery)
		}
		// A validity proof can resolve an epoch before its window ends, so the delay can be negative.
		delayMs := measure.ToMilliseconds(delivery.bridgeTime.Sub(sealTime) - r.Window)
		if claim.Epoch == 1 || delayMs > report.MaxExcessDelayMs {
			report.MaxExcessDelayMs = delayMs
		}
		if claim.Epoch == 1 || (index == 0 && delayMs > report.FirstEpochExcessDelayMs) {
			report.FirstEpochExcessDelayMs = delayMs
		}
	}
	if report.ResolvedEpochs == int(r.getLastClaim().Epoch) {
		if err := r.recordReleaseDelay(ctx); err != nil {
			r.violations.Addf("the eliminations cannot be read: %v", err)
		}
	}
}

// recordReleaseDelay measures from the last proof to the last root, if that proof was all that the root waited for.
func (r *round) recordReleaseDelay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timeoutSlack)
	defer cancel()
	ledger, err := r.custodian.GetLedger(ctx)
	if err != nil {
		return err
	}
	eliminations, err := client.CollectItems(ctx, r.custodian.GetEliminations, ledger.EliminatedCount)
	if err != nil || len(eliminations) == 0 {
		return err
	}
	last, err := r.waitForClaim(ctx, r.getLastClaim().ID)
	if proofTimeMs := eliminations[0].TimeMs; err == nil && proofTimeMs >= last.DeadlineMs {
		delay := r.deliveries.getDelivery(last.Epoch).bridgeTime.Sub(r.recorder.estimateLocalTime(proofTimeMs))
		r.report.ProofToLastRootMs = max(r.report.ProofToLastRootMs, measure.ToMilliseconds(delay))
	}
	return err
}
