package rollupbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/executor"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// ProofReport is the cost of a set of concurrent proofs.
type ProofReport struct {
	ElapsedMs          float64 `json:"elapsedMs"`
	NodeCPUSeconds     float64 `json:"nodeCpuSeconds"`
	ExecutorCPUSeconds float64 `json:"executorCpuSeconds"`
}

func (b *benchmark) measureExecutor(ctx context.Context, report *Report) error {
	if err := b.network.Start(ctx, deployment.Executor); err != nil {
		return err
	}
	identity, err := b.network.GetInstances(deployment.Prover)[0].GetTLS().Load(pki.RoleProver)
	if err != nil {
		return err
	}
	client, err := executor.NewClient(b.executor.PeerAddress, identity)
	if err != nil {
		return err
	}
	defer client.Close()
	info, err := client.GetInfo(ctx)
	if err != nil {
		return err
	}
	if report.LastSegment, err = b.measureProofs(ctx, client, b.network.Domain.BlocksPerEpoch); err != nil {
		return err
	}
	blocks := make([]protocol.Uint64, info.Slots)
	for index := range blocks {
		blocks[index] = b.lastBlock - b.lastBlock*protocol.Uint64(index)/protocol.Uint64(info.Slots)
	}
	report.AllSlots, err = b.measureProofs(ctx, client, blocks...)
	return err
}

// measureProofs proves the segment of each of blocks.
func (b *benchmark) measureProofs(ctx context.Context, client *executor.Client, blocks ...protocol.Uint64) (_ ProofReport, err error) {
	jobs, postRoots := make([]executor.Job, len(blocks)), make([]protocol.Hash, len(blocks))
	for index, block := range blocks {
		if jobs[index], postRoots[index], err = b.prepareJob(ctx, block); err != nil {
			return ProofReport{}, err
		}
	}
	b.logger.Info("proving segments", "count", len(jobs))
	nodeBefore, executorBefore, start := b.node.GetUsage(), b.executor.GetUsage(), time.Now()
	var group errgroup.Group
	for index, job := range jobs {
		group.Go(func() error {
			receipt, err := client.Prove(ctx, job)
			if err == nil && receipt.PostRoot != postRoots[index] {
				return fmt.Errorf("epoch %d segment %d: the executor computed %s, the node %s", job.Epoch, job.Segment, receipt.PostRoot, postRoots[index])
			}
			return err
		})
	}
	err = group.Wait()
	return ProofReport{
		ElapsedMs:          measure.ToMilliseconds(time.Since(start)),
		NodeCPUSeconds:     (b.node.GetUsage().CPUTime - nodeBefore.CPUTime).Seconds(),
		ExecutorCPUSeconds: (b.executor.GetUsage().CPUTime - executorBefore.CPUTime).Seconds(),
	}, err
}

// prepareJob returns the job for the segment that holds block, and the node's checkpoint after that segment.
func (b *benchmark) prepareJob(ctx context.Context, block protocol.Uint64) (executor.Job, protocol.Hash, error) {
	domain := b.network.Domain
	epoch, segment := domain.EpochOfBlock(block), (block-1)%domain.BlocksPerEpoch/domain.BlocksPerSegment
	seals, sealErr := b.client.GetSeals(ctx, epoch, 1)
	parentRoot, rootErr := b.client.GetEpochRoot(ctx, epoch-1)
	checkpoints, checkpointErr := b.client.GetCheckpoints(ctx, epoch, 1)
	if err := errors.Join(sealErr, rootErr, checkpointErr); err != nil {
		return executor.Job{}, protocol.Hash{}, err
	}
	roots := append([]protocol.Hash{parentRoot}, checkpoints[0]...)
	return executor.Job{Epoch: epoch, Segment: segment, InputsRoot: seals[0].InputsRoot, PreRoot: roots[segment]}, roots[segment+1], nil
}
