package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// acceptedRoot is a certified root and the start of its hold.
type acceptedRoot struct {
	protocol.Root
	AcceptedAt time.Time `json:"acceptedAt"`
	// HoldStart is the reading of the HoldClock at AcceptedAt.
	HoldStart time.Duration `json:"holdStart"`
	// UnresolvedAt is observations.CaughtUpAt at AcceptedAt.
	UnresolvedAt time.Duration `json:"unresolvedAt,omitzero"`
}

// rootLink holds the checkpoints that link a claim to its parent. A restore returns them to the arbiter.
type rootLink struct {
	ClaimID     protocol.Hash `json:"claimId"`
	Checkpoints []byte        `json:"checkpoints"`
}

// followReplica accepts the roots that this replica delivers and links before any other. It returns the first
// ErrContradiction, or nil once ctx ends. Any other failure recurs in fetchRoots, which reports it.
func (f *follower) followReplica(ctx context.Context, replica replicaClient) error {
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	received := make(chan protocol.Root, protocol.MaxPageSize)
	reader.Go(func() { f.readStream(ctx, replica, received) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case root := <-received:
			// One proof can resolve hundreds of epochs, which then share one sync.
			batch := []protocol.Root{root}
			for range len(received) {
				batch = append(batch, <-received)
			}
			batchContext, cancelBatch := context.WithTimeout(ctx, rootTimeout)
			err := f.acceptRoots(batchContext, replica, batch)
			cancelBatch()
			if errors.Is(err, ErrContradiction) {
				return err
			}
		}
	}
}

func (f *follower) readStream(ctx context.Context, replica replicaClient, received chan<- protocol.Root) {
	for ctx.Err() == nil {
		for root, err := range replica.StreamRoots(ctx, f.getOverlapEpoch()) {
			if err != nil {
				break
			}
			select {
			case received <- root:
			case <-ctx.Done():
				return
			}
		}
		service.Sleep(ctx, pollInterval)
	}
}

// getOverlapEpoch returns the epoch from which roots are requested. The last recorded root is read again, so that an
// arbiter with another history halts the bridge.
func (f *follower) getOverlapEpoch() protocol.Uint64 { return max(1, f.store.getHeader().Epoch) }

// fetchRoots records the resolved roots that no stream has delivered.
func (f *follower) fetchRoots(ctx context.Context) error {
	lastEpoch := protocol.Uint64(f.resolvedEpoch.Load())
	for recordedEpoch := f.store.getHeader().Epoch; recordedEpoch < lastEpoch; {
		roots, err := f.getRootSource().fetchPage(ctx, max(1, recordedEpoch), lastEpoch)
		if err != nil {
			return err
		}
		if err := f.acceptRoots(ctx, f.arbiter, roots); err != nil {
			return err
		}
		if f.store.getHeader().Epoch == recordedEpoch {
			return fmt.Errorf("the root of epoch %d has no certificate yet", recordedEpoch+1)
		}
		recordedEpoch = f.store.getHeader().Epoch
	}
	f.rootsCurrentAt.Store(new(time.Now()))
	return nil
}

func (f *follower) getRootSource() source[protocol.Root] {
	getEpoch := func(root protocol.Root) protocol.Uint64 { return root.Epoch }
	return source[protocol.Root]{
		itemName: "root", getPage: f.arbiter.GetRoots, getNumber: getEpoch,
		getPageSize: func() protocol.Uint64 { return pageSize },
	}
}

// acceptRoots saves those of the consecutive roots that extend the last recorded one, up to the first without a link.
func (f *follower) acceptRoots(ctx context.Context, verifier client.LinkVerifier, roots []protocol.Root) error {
	parent := protocol.Root{ClaimID: f.domain.GenesisHash}
	last, err := readValue[protocol.Root](f.store, tableRoots.makeNumberKey(f.store.getHeader().Epoch))
	if err != nil {
		return err
	}
	if last != nil {
		parent = *last
	}
	checkpoints, linkError := client.VerifyLinks(ctx, verifier, parent, roots, f.isLinkTrusted)
	return cmp.Or(f.saveRoots(roots, checkpoints), linkError)
}

// isLinkTrusted reports whether the trusted history has the roots of epoch and of its parent.
func (f *follower) isLinkTrusted(epoch protocol.Uint64) bool {
	_, hasRoot := f.trustedRoots[epoch]
	_, hasParent := f.trustedRoots[epoch-1]
	return hasRoot && (hasParent || epoch == 1)
}

// saveRoots compares the roots that are recorded, and appends the others. It checks each link again, because another
// goroutine may have appended a root of another fork meanwhile.
func (f *follower) saveRoots(roots []protocol.Root, checkpoints [][]protocol.Hash) error {
	var acceptedEpoch protocol.Uint64
	err := f.store.updateState(func(t *transaction) error {
		for index, root := range roots {
			known, isKnown := f.trustedRoots[root.Epoch]
			if isKnown || t.getValue(tableRoots.makeNumberKey(root.Epoch), &known) {
				t.recordError(compareRoots(known, root))
			}
			if root.Epoch != t.header.Epoch+1 {
				continue
			}
			parent := protocol.Root{ClaimID: f.domain.GenesisHash}
			t.getValue(tableRoots.makeNumberKey(t.header.Epoch), &parent)
			if f.isLinkTrusted(root.Epoch) || root.Extends(parent.ClaimID, checkpoints[index]) {
				acceptedEpoch = root.Epoch
				t.header.HoldTime = f.clock.GetTime()
				t.appendRoot(root, checkpoints[index])
			}
		}
		t.payWaitingReleases(pageSize)
		return nil
	})
	if err == nil && acceptedEpoch > 0 {
		f.logger.Info("accepted a root", "epoch", uint64(acceptedEpoch))
		if f.store.getHeader().HeldCount > 0 {
			f.releasePoller.Wake()
		}
	}
	return err
}

func (t *transaction) appendRoot(root protocol.Root, checkpoints []protocol.Hash) {
	t.header.Epoch = root.Epoch
	accepted := acceptedRoot{
		Root: root, AcceptedAt: time.Now(), HoldStart: t.header.HoldTime,
		UnresolvedAt: t.header.Observations.CaughtUpAt,
	}
	t.setValue(tableRoots.makeNumberKey(root.Epoch), accepted)
	if checkpoints != nil {
		link := rootLink{ClaimID: root.ClaimID, Checkpoints: protocol.HashesToBytes(checkpoints)}
		t.setValue(tableCheckpoints.makeNumberKey(root.Epoch), link)
	}
}

// checkLastRoot compares the last root that both the summary's history and the record have.
func (f *follower) checkLastRoot(ctx context.Context, summary protocol.Summary) error {
	epoch := min(summary.ResolvedEpoch, f.store.getHeader().Epoch)
	recorded, err := readValue[protocol.Root](f.store, tableRoots.makeNumberKey(epoch))
	if recorded == nil || err != nil {
		return err
	}
	if epoch == summary.ResolvedEpoch {
		return compareRoots(*recorded, getResolvedRoot(summary))
	}
	roots, err := f.getRootSource().fetchPage(ctx, epoch, epoch)
	if err != nil {
		return err
	}
	return compareRoots(*recorded, roots[0])
}

func getResolvedRoot(summary protocol.Summary) protocol.Root {
	return protocol.Root{Epoch: summary.ResolvedEpoch, Root: summary.ResolvedRoot, ClaimID: summary.ResolvedClaimID}
}

// compareRoots ignores the signatures, which differ between replicas and after a change of signers.
func compareRoots(recorded, received protocol.Root) error {
	if recorded.Root == received.Root && recorded.ClaimID == received.ClaimID {
		return nil
	}
	return newDifferenceError("root", recorded.Epoch, recorded, received)
}
