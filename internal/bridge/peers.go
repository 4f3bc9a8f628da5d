package bridge

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// peerClient is the part of Client with which a bridge reads another one.
type peerClient interface {
	GetStatus(ctx context.Context) (Status, error)
	GetRoot(ctx context.Context, epoch protocol.Uint64) (*HeldRoot, error)
}

// peer is another bridge of the same funds. It is untrusted, and nothing waits for it.
type peer struct {
	peerClient
	// clearedEpoch is the peer's Totals.ClearedEpoch, as far as its roots are the recorded ones.
	clearedEpoch atomic.Uint64
}

func (f *follower) hasPeerCleared(epoch protocol.Uint64) bool {
	return slices.ContainsFunc(f.peers, func(p *peer) bool { return p.clearedEpoch.Load() >= uint64(epoch) })
}

// watchPeer returns ErrContradiction once f.peers[index] shows a certificate of another fork, or nil once ctx ends.
func (f *follower) watchPeer(ctx context.Context, index int) error {
	return service.NewPoller(service.PollerOptions{
		Task: fmt.Sprintf("comparing roots with peer_urls[%d]", index), Logger: f.logger,
		Interval: pollInterval, Timeout: rootTimeout, FatalError: ErrContradiction,
	}, func(ctx context.Context) error { return f.comparePeer(ctx, f.peers[index]) }).Run(ctx)
}

// comparePeer compares the last root that both bridges have. Its claim ID commits to all earlier ones.
func (f *follower) comparePeer(ctx context.Context, p *peer) error {
	status, err := p.GetStatus(ctx)
	if err != nil {
		return err
	}
	epoch := min(status.Epoch, f.store.getHeader().Epoch)
	recorded, err := readValue[protocol.Root](f.store, tableRoots.makeNumberKey(epoch))
	if recorded == nil || err != nil {
		return err
	}
	received, err := p.GetRoot(ctx, epoch)
	if err != nil {
		return err
	}
	if received == nil || received.Epoch != epoch {
		return fmt.Errorf("the bridge reports epoch %d, but lacks the root of epoch %d", status.Epoch, epoch)
	}
	difference := compareRoots(*recorded, received.Root)
	if difference == nil {
		p.clearedEpoch.Store(uint64(min(epoch, status.ClearedEpoch)))
		return nil
	}
	if err := f.domain.VerifyCertificate(received.Root, f.signers); err != nil {
		return fmt.Errorf("the bridge has another root for epoch %d, without a valid certificate: %w", epoch, err)
	}
	return fmt.Errorf("another bridge follows another certified fork: %w", difference)
}
