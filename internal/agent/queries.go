package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"arbiter/client"
	"arbiter/internal/wire/quorum"
	"arbiter/protocol"
)

// The client's hedge delay is a multiple of the lowest latency of the recent polls, within these bounds. So a healthy
// cluster gets one attempt at any distance, and a slow replica does not postpone the attempt that bypasses it.
const (
	hedgeLatencyFactor = 4
	minHedgeDelay      = 100 * time.Millisecond
	maxHedgeDelay      = time.Second
)

// latencyWindow holds the latest samples, which are 0 at first. It is safe for concurrent use.
type latencyWindow struct {
	mutex     sync.Mutex
	samples   [8]time.Duration
	nextIndex int
}

func (w *latencyWindow) addSample(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples[w.nextIndex] = latency
	w.nextIndex = (w.nextIndex + 1) % len(w.samples)
}

func (w *latencyWindow) getMinimum() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Min(w.samples[:])
}

func (a *Agent) getHedgeDelay() time.Duration {
	return min(max(hedgeLatencyFactor*a.pollLatencies.getMinimum(), minHedgeDelay), maxHedgeDelay)
}

func (a *Agent) getEpochs(ctx context.Context, firstEpoch protocol.Uint64, limit int) ([]protocol.Epoch, error) {
	page, err := a.Arbiter.GetEpochs(ctx, firstEpoch, limit)
	return page.Items, err
}

func (a *Agent) getClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error) {
	return a.Arbiter.GetClaim(ctx, id)
}

func (a *Agent) getCheckpoints(ctx context.Context, id protocol.Hash) ([]protocol.Hash, error) {
	return a.Arbiter.GetCheckpoints(ctx, id)
}

func (a *Agent) getChildClaims(
	ctx context.Context, parent protocol.Hash, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Claim], error) {
	return a.Arbiter.GetChildClaims(ctx, parent, cursor, limit)
}

// findCertifiedRoot makes single attempts, because a root may never get a certificate. It uses no signers that a
// replica reports. Without pinned signers, a majority of the endpoints must serve the root, which an honest replica
// does only with a certificate.
func (a *Agent) findCertifiedRoot(ctx context.Context, epoch protocol.Uint64) *protocol.Root {
	signers := a.signers
	reader := quorum.Reader[*client.Client, *protocol.Root]{
		Nodes: a.replicas,
		Query: func(ctx context.Context, replica *client.Client) (*protocol.Root, error) {
			root, err := replica.GetRoot(ctx, epoch)
			if err == nil && root == nil {
				err = errors.New("the epoch is unresolved")
			} else if err == nil && len(signers) > 0 {
				err = a.Domain.VerifyCertificate(*root, signers)
			}
			return root, err
		},
	}
	if len(signers) == 0 {
		isEqual := func(x, y *protocol.Root) bool { return a.Domain.HashRoot(*x) == a.Domain.HashRoot(*y) }
		root, _, _ := reader.ReadMajority(ctx, isEqual, quorum.FailEarly)
		return root
	}
	hasRoot := func(results quorum.Results[*protocol.Root]) bool { return len(results.ListVotes()) > 0 }
	if results := reader.Collect(ctx, hasRoot); hasRoot(results) {
		return results.ListVotes()[0].Answer
	}
	return nil
}

func (a *Agent) getRules(ctx context.Context) (protocol.Rules, error) {
	config, err := a.Arbiter.GetConfig(ctx)
	return config.Rules, err
}
