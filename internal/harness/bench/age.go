package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const (
	epochsPerBatch = 100
	// youngFraction is the ratio of the two ages at which a replica is measured.
	youngFraction = 10
)

// AgeReport compares a replica at two ages. The package comment defines each field.
type AgeReport struct {
	Violations []string  `json:"violations"`
	Young      AgeSample `json:"young"`
	Old        AgeSample `json:"old"`
	// RunningRSSSeriesBytes holds the memory of the replica that is never restarted, after each tenth of the epochs.
	RunningRSSSeriesBytes []uint64 `json:"runningRssSeriesBytes"`
}

// AgeSample describes a replica with a number of resolved epochs.
type AgeSample struct {
	ResolvedEpochs    int     `json:"resolvedEpochs"`
	DiskBytes         int64   `json:"diskBytes"`
	RunningRSSBytes   uint64  `json:"runningRssBytes"`
	RestartedRSSBytes uint64  `json:"restartedRssBytes"`
	RestartMs         float64 `json:"restartMs"`
	RejoinMs          float64 `json:"rejoinMs"`
}

type ageRunner struct {
	cluster  *cluster.Cluster
	identity *protocol.Signer
	proposer *client.Client
	chain    agent.Chain
	// claimIDs holds the expected claim of each resolved epoch, from 0.
	claimIDs   []protocol.Hash
	violations measure.Violations
}

// MeasureAge resolves epochCount undisputed epochs. At a tenth of them and at the end, it restarts and wipes a replica.
func MeasureAge(ctx context.Context, options cluster.Options, epochCount int) (*AgeReport, error) {
	if err := errors.Join(
		config.CheckRange("--replicas", options.Replicas, 3, 7),
		config.CheckRange("--segments", options.Segments, 1, protocol.MaxSegmentCount),
		config.CheckRange("--epochs", epochCount, 1, math.MaxInt32),
	); err != nil {
		return nil, err
	}
	options.Window = time.Millisecond
	replicas, err := cluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	defer replicas.Close()
	identity := protocol.GenerateSigner()
	r := &ageRunner{
		cluster: replicas, identity: identity, proposer: replicas.NewClient(0, identity),
		chain: replicas.NewGenesisChain(), claimIDs: []protocol.Hash{replicas.Domain.GenesisHash},
	}
	if err := replicas.BondIdentities(ctx, identity); err != nil {
		return nil, err
	}
	report := &AgeReport{
		Young: AgeSample{ResolvedEpochs: epochCount / youngFraction}, Old: AgeSample{ResolvedEpochs: epochCount},
	}
	for _, sample := range []*AgeSample{&report.Young, &report.Old} {
		options.Logger.Info("resolving epochs", "last_epoch", sample.ResolvedEpochs)
		for int(r.chain.LastEpoch) < sample.ResolvedEpochs {
			if err := r.resolveEpochs(
				ctx,
				min(epochsPerBatch, sample.ResolvedEpochs-int(r.chain.LastEpoch)),
			); err != nil {
				return nil, err
			}
			if int(r.chain.LastEpoch) >= (len(report.RunningRSSSeriesBytes)+1)*epochCount/youngFraction {
				report.RunningRSSSeriesBytes = append(
					report.RunningRSSSeriesBytes,
					readRSSBytes(ctx, replicas.Replicas[0]),
				)
			}
		}
		if err := r.measureReplica(ctx, sample); err != nil {
			return nil, err
		}
	}
	report.Violations = r.violations.ListMessages()
	return report, nil
}

func (r *ageRunner) resolveEpochs(ctx context.Context, count int) error {
	ctx, cancel := context.WithTimeout(ctx, timeoutSlack)
	defer cancel()
	r.chain.Claims = nil
	if err := r.cluster.SealSyntheticEpochs(ctx, &r.chain, count); err != nil {
		return err
	}
	for _, claim := range r.chain.Claims {
		r.claimIDs = append(r.claimIDs, claim.ID)
	}
	proposals := adversary.GenerateInParallel(count, func(index int) *protocol.Submission {
		return r.cluster.SignProposal(r.identity, r.chain.Claims[index])
	})
	if err := cluster.SubmitAll(ctx, r.proposer, proposals...); err != nil {
		return err
	}
	return r.waitForLastRoot(ctx, r.proposer)
}

func (r *ageRunner) waitForLastRoot(ctx context.Context, reader *client.Client) error {
	return cluster.WaitUntil(ctx, func() (bool, error) {
		root, err := reader.GetLatestRoot(ctx)
		return err == nil && root.Epoch == r.chain.LastEpoch, nil
	})
}

func readRSSBytes(ctx context.Context, process *devnet.Process) uint64 {
	// Not every system has it.
	value, _ := measure.ReadMetric(ctx, process.GetMetricsURL(), "process_resident_memory_bytes")
	return uint64(value)
}

func (r *ageRunner) measureReplica(ctx context.Context, sample *AgeSample) (err error) {
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	// Replica 0 is never restarted, so its memory shows any growth over the whole history.
	sample.RunningRSSBytes = readRSSBytes(ctx, r.cluster.Replicas[0])
	sample.DiskBytes = r.cluster.ReadDiskBytes()
	restarted := r.cluster.Replicas[1]
	reader := r.proposer.SingleAttempt(1)
	restarted.Kill()
	sample.RestartMs, err = r.timeRecovery(ctx, reader)
	if err != nil {
		return fmt.Errorf("restart after SIGKILL: %w", err)
	}
	sample.RestartedRSSBytes = readRSSBytes(ctx, restarted)
	restarted.Kill()
	if err := os.RemoveAll(restarted.GetDataDirectory()); err != nil {
		return err
	}
	sample.RejoinMs, err = r.timeRecovery(ctx, reader)
	if err != nil {
		return fmt.Errorf("rejoin with an empty data directory: %w", err)
	}
	return nil
}

// timeRecovery measures from the start of the stopped replica's process until it serves the latest root.
func (r *ageRunner) timeRecovery(ctx context.Context, reader *client.Client) (elapsedMs float64, err error) {
	start := time.Now()
	if err := r.cluster.StartServices(ctx, deployment.Node); err != nil {
		return 0, err
	}
	if err := r.waitForLastRoot(ctx, reader); err != nil {
		return 0, err
	}
	elapsedMs = measure.ToMilliseconds(time.Since(start))
	r.verifyHistory(ctx, reader)
	return elapsedMs, nil
}

// verifyHistory checks about 100 evenly spaced roots.
func (r *ageRunner) verifyHistory(ctx context.Context, reader *client.Client) {
	for epoch := len(r.claimIDs) - 1; epoch >= 0; epoch -= 1 + len(r.claimIDs)/100 {
		if root, err := reader.GetRoot(ctx, protocol.Uint64(epoch)); root == nil || root.ClaimID != r.claimIDs[epoch] {
			r.violations.Addf("the recovered replica returned root %+v and error %v for epoch %d, expected claim %s",
				root, err, epoch, r.claimIDs[epoch])
		}
	}
}
