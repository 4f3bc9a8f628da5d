package bench

import (
	"context"
	"slices"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/harness/bench/cluster"
)

// attachCluster selects the next epochs that a running deployment seals. The attack is prepared during the window of
// the first.
func (r *runner) attachCluster(ctx context.Context) (err error) {
	r.cluster, err = cluster.Attach(ctx, r.Deployment)
	if err != nil {
		return err
	}
	r.startCollector(ctx)
	r.custodian = r.connectClient(0, r.cluster.Custodian)
	config, err := r.custodian.GetConfig(ctx)
	if err != nil {
		return err
	}
	r.Window = config.Parameters.Window()
	r.Segments = r.cluster.Domain.SegmentCount()
	r.deriveDurations(time.Duration(r.countFloodProposals()) * uncalibratedCost)
	r.sealTimes = slices.Repeat([]time.Time{time.Now()}, r.EpochCount)
	r.initial, err = r.custodian.GetSummary(ctx)
	if err != nil {
		return err
	}
	r.firstEpoch = r.initial.SealedEpoch + 1
	if r.AttacksPending {
		r.firstEpoch = r.initial.ResolvedEpoch + 1
	}
	return r.selectSealedEpochs(ctx)
}

// selectSealedEpochs waits for the seals of the measured epochs, and reads their correct claims.
func (r *runner) selectSealedEpochs(ctx context.Context) (err error) {
	if err := r.waitForSeals(ctx); err != nil {
		return err
	}
	r.chain = r.cluster.NewGenesisChain()
	if r.isRemote() {
		r.chain = agent.NewChain(r.initial)
	}
	r.seals, err = r.cluster.ExtendChain(ctx, &r.chain, r.getLastEpoch())
	if err != nil {
		return err
	}
	return r.connectReaders(ctx)
}

// waitForSeals advances each of sealTimes to the start of the last linearizable read that found its epoch unsealed.
func (r *runner) waitForSeals(ctx context.Context) error {
	r.Logger.Info("waiting for the deployment's seals", "last_epoch", uint64(r.getLastEpoch()))
	return cluster.WaitUntil(ctx, func() (bool, error) {
		readTime := time.Now()
		summary, err := r.custodian.GetSummary(ctx)
		if err != nil {
			return false, err
		}
		if r.isRemote() && summary.SealedEpoch < r.firstEpoch {
			r.initial = summary
		}
		for epoch := max(summary.SealedEpoch+1, r.firstEpoch); epoch <= r.getLastEpoch(); epoch++ {
			r.sealTimes[epoch-r.firstEpoch] = readTime
		}
		return summary.SealedEpoch >= r.getLastEpoch(), nil
	})
}

// deriveSealTimes replaces the times of seals that may precede the run by the start of each correct claim's window.
func (r *round) deriveSealTimes(ctx context.Context) error {
	for index, correct := range r.claims {
		claim, err := r.waitForClaim(ctx, correct.ID)
		if err != nil {
			return err
		}
		r.sealTimes[index] = r.recorder.estimateLocalTime(claim.DeadlineMs).Add(-r.Window)
	}
	return nil
}
