package bench

import (
	"context"
	"errors"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/harness/bench/cluster"
)

// attachCluster selects the next epoch that a running deployment seals. The attack on it is prepared during its window.
func (r *runner) attachCluster(ctx context.Context) (err error) {
	r.cluster, err = cluster.Attach(ctx, r.Deployment)
	if err != nil {
		return err
	}
	r.custodian = r.connectClient(0, r.cluster.Custodian)
	config, err := r.custodian.GetConfig(ctx)
	if err != nil {
		return err
	}
	r.Window = config.Parameters.Window()
	r.deriveDurations(time.Duration(r.countFloodProposals()) * uncalibratedCost)
	return r.selectSealedEpoch(ctx)
}

// selectSealedEpoch waits for the seal of the measured epoch, and reads its correct claim.
func (r *runner) selectSealedEpoch(ctx context.Context) (err error) {
	if err := r.waitForSeal(ctx); err != nil {
		return err
	}
	if r.remoteSealTime.IsZero() {
		return errors.New("the epoch was sealed before the run was ready; raise --epoch-interval")
	}
	r.chain = agent.NewChain(r.initial)
	r.seals, err = r.cluster.ExtendChain(ctx, &r.chain, r.firstEpoch)
	if err != nil {
		return err
	}
	return r.connectReaders(ctx)
}

// waitForSeal sets remoteSealTime to the start of the last linearizable read that found the epoch unsealed.
func (r *runner) waitForSeal(ctx context.Context) error {
	r.Logger.Info("waiting for the deployment's next seal")
	return cluster.WaitUntil(ctx, func() (bool, error) {
		readTime := time.Now()
		summary, err := r.custodian.GetSummary(ctx)
		if err != nil {
			return false, err
		}
		if r.firstEpoch == 0 {
			r.firstEpoch = summary.SealedEpoch + 1
		}
		if summary.SealedEpoch >= r.firstEpoch {
			return true, nil
		}
		r.initial = summary
		r.remoteSealTime = readTime
		return false, nil
	})
}
