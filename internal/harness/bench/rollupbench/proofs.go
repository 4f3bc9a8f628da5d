package rollupbench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/executor"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// ProofReport is the cost of a set of concurrent proofs.
type ProofReport struct {
	ElapsedMs          float64 `json:"elapsedMs"`
	NodeCPUSeconds     float64 `json:"nodeCpuSeconds"`
	ExecutorCPUSeconds float64 `json:"executorCpuSeconds"`
}

// restartExecutor leaves the executor with an empty cache and no stored results.
func (b *benchmark) restartExecutor(ctx context.Context, cacheEpochs int) error {
	if err := b.executor.Stop(); err != nil {
		return err
	}
	err := deployment.EditConfig(b.executor.Instance, func(c *executor.Config) { c.CacheEpochs = cacheEpochs })
	if err != nil {
		return err
	}
	return b.network.Start(ctx, deployment.Executor)
}

// prefetchChain returns once the executor has cached every segment.
func (b *benchmark) prefetchChain(ctx context.Context) error {
	if err := b.restartExecutor(ctx, int(b.network.Domain.EpochOfBlock(b.lastBlock))); err != nil {
		return err
	}
	expected := float64(b.lastBlock / b.network.Domain.BlocksPerSegment)
	return service.WaitUntil(ctx, pollInterval, func() error {
		count, err := measure.ReadMetric(ctx, b.executor.GetMetricsURL(), "arbiter_executor_cached_segments")
		if err != nil {
			return service.MarkPermanent(err)
		}
		if count < expected {
			return fmt.Errorf("the executor has cached %.0f of %.0f segments", count, expected)
		}
		return nil
	})
}

func (b *benchmark) measureExecutor(ctx context.Context, report *Report, canPrefetch bool) error {
	if err := b.restartExecutor(ctx, 0); err != nil {
		return err
	}
	identity, err := b.network.GetInstances(deployment.Prover)[0].GetTLS().Load(pki.RoleProver)
	if err != nil {
		return err
	}
	client, err := executor.NewClient(b.executor.PeerAddress, identity, func() []protocol.Hash { return nil })
	if err != nil {
		return err
	}
	defer client.Close()
	info, err := client.GetInfo(ctx)
	if err != nil {
		return err
	}
	report.LastSegment, err = b.measureProofs(ctx, client, b.network.Domain.BlocksPerEpoch)
	if err != nil {
		return err
	}
	blocks := make([]protocol.Uint64, info.Slots)
	for index := range blocks {
		blocks[index] = b.lastBlock - b.lastBlock*protocol.Uint64(index)/protocol.Uint64(info.Slots)
	}
	report.AllSlots, err = b.measureProofs(ctx, client, blocks...)
	if err != nil || !canPrefetch {
		return err
	}
	report.Prefetch, err = b.measureWork(func() error { return b.prefetchChain(ctx) })
	if err != nil {
		return err
	}
	err = service.WaitUntil(ctx, pollInterval, func() error {
		_, err := client.GetInfo(ctx)
		return err
	})
	if err != nil {
		return err
	}
	report.AllSlotsPrefetched, err = b.measureProofs(ctx, client, blocks...)
	return err
}

// measureProofs proves the segment of each of blocks.
func (b *benchmark) measureProofs(
	ctx context.Context, client *executor.Client, blocks ...protocol.Uint64,
) (ProofReport, error) {
	postRoots := map[executor.Job]protocol.Hash{}
	for _, block := range blocks {
		job, postRoot, err := b.prepareJob(ctx, block)
		if err != nil {
			return ProofReport{}, err
		}
		rand.Read(job.Beneficiary[:]) // Equal jobs would share one computation.
		postRoots[job] = postRoot
	}
	b.logger.Info("proving segments", "count", len(postRoots))
	return b.measureWork(func() error { return proveJobs(ctx, client, postRoots) })
}

func proveJobs(ctx context.Context, client *executor.Client, postRoots map[executor.Job]protocol.Hash) error {
	var group errgroup.Group
	for job, expected := range postRoots {
		group.Go(func() error {
			receipt, err := client.Prove(ctx, job)
			if err == nil && receipt.PostRoot != expected {
				return fmt.Errorf("epoch %d segment %d: the executor computed %s, the node %s",
					job.Epoch, job.Segment, receipt.PostRoot, expected)
			}
			return err
		})
	}
	return group.Wait()
}

func (b *benchmark) measureWork(work func() error) (ProofReport, error) {
	nodeBefore := b.node.GetUsage()
	executorBefore := b.executor.GetUsage()
	start := time.Now()
	err := work()
	return ProofReport{
		ElapsedMs:          measure.ToMilliseconds(time.Since(start)),
		NodeCPUSeconds:     (b.node.GetUsage().CPUTime - nodeBefore.CPUTime).Seconds(),
		ExecutorCPUSeconds: (b.executor.GetUsage().CPUTime - executorBefore.CPUTime).Seconds(),
	}, err
}

// prepareJob returns the job for the segment that holds block, and the node's checkpoint after that segment.
func (b *benchmark) prepareJob(ctx context.Context, block protocol.Uint64) (executor.Job, protocol.Hash, error) {
	domain := b.network.Domain
	epoch := domain.EpochOfBlock(block)
	segment := (block - 1) % domain.BlocksPerEpoch / domain.BlocksPerSegment
	seals, sealErr := b.client.GetSeals(ctx, epoch, 1)
	parentRoot, rootErr := b.client.GetEpochRoot(ctx, epoch-1)
	checkpoints, checkpointErr := b.client.GetCheckpoints(ctx, epoch, 1)
	if err := errors.Join(sealErr, rootErr, checkpointErr); err != nil {
		return executor.Job{}, protocol.Hash{}, err
	}
	roots := append([]protocol.Hash{parentRoot}, checkpoints[0]...)
	job := executor.Job{Epoch: epoch, Segment: segment, InputsRoot: seals[0].InputsRoot, PreRoot: roots[segment]}
	return job, roots[segment+1], nil
}
