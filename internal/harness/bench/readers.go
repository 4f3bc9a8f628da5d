package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	readerConnectionCount = 64
	readPacerInterval     = 500 * time.Microsecond
	epochZipfExponent     = 1.2
)

func (r *runner) connectReaders(ctx context.Context) (err error) {
	if !r.NoProbe {
		identity := r.seed.Derive("reader").NewIdentity()
		if err := adversary.BondIdentities(ctx, r.custodian, r.cluster.Custodian, identity); err != nil {
			return err
		}
		r.probeReaders, err = r.cluster.ConnectIdentities(ctx, slices.Repeat([]*protocol.Signer{identity}, r.Replicas))
	}
	if err == nil && r.ReadsPerSecond > 0 {
		r.loadReaders, err = r.cluster.ConnectIdentities(ctx, make([]*protocol.Signer, readerConnectionCount))
	}
	return err
}

// verifyRoot compares a root, whose certificate the client has verified, with the rollup's own.
func (r *runner) verifyRoot(root *protocol.Root) error {
	if (r.isRemote() && r.chain.FindClaim(root.Epoch) == nil) || (r.Withdrawals > 0 && root.Epoch > r.getLastEpoch()) {
		return nil // The epoch is outside the run.
	}
	expectedRoot := r.cluster.Domain.GenesisRoot
	expectedID := r.cluster.Domain.GenesisHash
	if claim := r.chain.FindClaim(root.Epoch); claim != nil {
		expectedRoot = claim.Checkpoints[len(claim.Checkpoints)-1]
		expectedID = claim.ID
	}
	expectedBlock := r.cluster.Domain.EpochEndBlock(root.Epoch)
	if root.Root != expectedRoot || root.ClaimID != expectedID || root.L2BlockNumber != expectedBlock {
		return fmt.Errorf("wrong root: epoch %d has root %s of claim %s at block %d, expected root %s of claim %s",
			root.Epoch, root.Root, root.ClaimID, root.L2BlockNumber, expectedRoot, expectedID)
	}
	return nil
}

func (r *runner) readLatestRoot(ctx context.Context, reader *client.Client) error {
	resolvedEpoch := r.deliveries.getResolvedEpoch()
	root, err := reader.GetLatestRoot(ctx)
	if err != nil {
		return err
	}
	if root.Epoch < resolvedEpoch {
		return fmt.Errorf("stale read: the latest epoch is %d after epoch %d was delivered", root.Epoch, resolvedEpoch)
	}
	return r.verifyRoot(&root)
}

func (r *runner) readEpochRoot(ctx context.Context, reader *client.Client, epoch protocol.Uint64) error {
	resolvedEpoch := r.deliveries.getResolvedEpoch()
	switch root, err := reader.GetRoot(ctx, epoch); {
	case err != nil:
		return err
	case root != nil:
		return r.verifyRoot(root)
	case epoch <= resolvedEpoch:
		return fmt.Errorf("stale read: epoch %d is unresolved after epoch %d was delivered", epoch, resolvedEpoch)
	}
	return nil
}

// sendReads sends anonymous reads open-loop: half for the latest root, half for epochs near the oldest unresolved one.
// A latency starts at the read's scheduled time, so a stall of the generator or the cluster is never omitted.
func (r *runner) sendReads(ctx context.Context) {
	if len(r.loadReaders) == 0 {
		return
	}
	ages := rand.NewZipf(r.seed.Derive("reads").NewRandom(), epochZipfExponent, 1, uint64(r.EpochCount))
	var reads sync.WaitGroup
	var answeredCount atomic.Int64
	start := time.Now()
	interval := time.Second / time.Duration(r.ReadsPerSecond)
	count := 0
	due := start
	for service.Sleep(ctx, readPacerInterval) {
		for now := time.Now(); due.Before(now); count++ {
			reader := r.loadReaders[count/2%len(r.loadReaders)]
			scheduledTime := due
			due = due.Add(interval)
			newestEpoch := r.deliveries.getResolvedEpoch() + 1
			epoch := newestEpoch - min(newestEpoch, protocol.Uint64(ages.Uint64()))
			sendRead := func() error { return r.readEpochRoot(ctx, reader, epoch) }
			if count%2 == 0 {
				sendRead = func() error { return r.readLatestRoot(ctx, reader) }
			}
			reads.Go(func() {
				defer r.loadReads.RecordSince(scheduledTime)
				if r.checkRead(ctx, sendRead()) {
					answeredCount.Add(1)
				}
			})
		}
	}
	r.report.ReadsPerSecond = int(float64(answeredCount.Load()) / time.Since(start).Seconds())
	reads.Wait()
}

func (r *runner) checkRead(ctx context.Context, err error) (isCorrect bool) {
	if err != nil && ctx.Err() == nil {
		r.violations.Addf("a reader failed: %v", err)
	}
	return err == nil
}
