package bridge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// acceptedRoot is a certified root and the start of its hold.
type acceptedRoot struct {
	protocol.Root
	AcceptedAt time.Time `json:"acceptedAt"`
	// HoldStart is the reading of the holdClock at AcceptedAt.
	HoldStart time.Duration `json:"holdStart"`
}

// followStreams accepts each root from the replica that delivers it first. It returns the first ErrContradiction, or
// nil once ctx ends. Any other failure recurs in fetchRoots, which reports it.
func (f *follower) followStreams(ctx context.Context) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	received := make(chan protocol.Root, protocol.MaxPageSize)
	for _, stream := range f.streams {
		readers.Go(func() { f.readStream(ctx, stream, received) })
	}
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
			if err := f.acceptRoots(batch); errors.Is(err, ErrContradiction) {
				return err
			}
		}
	}
}

func (f *follower) readStream(ctx context.Context, stream rootStream, received chan<- protocol.Root) {
	for ctx.Err() == nil {
		for root, err := range stream(ctx, f.getOverlapEpoch()) {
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

// getOverlapEpoch returns the epoch from which roots are requested. The last recorded root is read again, because its
// claim ID commits to all earlier ones, and so shows that the roots after it continue the recorded history.
func (f *follower) getOverlapEpoch() protocol.Uint64 { return max(1, f.store.getHeader().Epoch) }

// fetchRoots records the resolved roots that no stream has delivered.
func (f *follower) fetchRoots(ctx context.Context) error {
	lastEpoch := protocol.Uint64(f.resolvedEpoch.Load())
	for recordedEpoch := f.store.getHeader().Epoch; recordedEpoch < lastEpoch; {
		roots, err := f.getRootSource().fetchPage(ctx, max(1, recordedEpoch), lastEpoch)
		if err != nil {
			return err
		}
		if err := f.acceptRoots(roots); err != nil {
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

// acceptRoots saves the roots that follow the last recorded one, and compares those that are recorded.
func (f *follower) acceptRoots(roots []protocol.Root) error {
	var acceptedEpoch protocol.Uint64
	err := f.store.updateState(func(t *transaction) error {
		for _, root := range roots {
			key := tableRoots.makeNumberKey(root.Epoch)
			var recorded protocol.Root
			if root.Epoch == t.header.Epoch+1 {
				acceptedEpoch = root.Epoch
				t.header.Epoch = root.Epoch
				t.header.HoldTime = f.clock.getTime()
				t.setValue(key, acceptedRoot{Root: root, AcceptedAt: time.Now(), HoldStart: t.header.HoldTime})
				t.payWaitingReleases(root.Epoch)
			} else if t.getValue(key, &recorded) {
				t.recordError(compareRoots(recorded, root))
			}
		}
		return nil
	})
	if err == nil && acceptedEpoch > 0 {
		f.logger.Info("accepted a root", "epoch", uint64(acceptedEpoch))
	}
	return err
}

// checkLastRoot compares the last root that both the summary's history and the record have.
func (f *follower) checkLastRoot(ctx context.Context, summary protocol.Summary) error {
	epoch := min(summary.ResolvedEpoch, f.store.getHeader().Epoch)
	recorded, err := readValue[protocol.Root](f.store, tableRoots.makeNumberKey(epoch))
	if recorded == nil || err != nil {
		return err
	}
	if epoch == summary.ResolvedEpoch {
		latest := protocol.Root{Epoch: epoch, Root: summary.ResolvedRoot, ClaimID: summary.ResolvedClaimID}
		return compareRoots(*recorded, latest)
	}
	roots, err := f.getRootSource().fetchPage(ctx, epoch, epoch)
	if err != nil {
		return err
	}
	return compareRoots(*recorded, roots[0])
}

// compareRoots ignores the signatures, which differ between replicas and after a change of signers.
func compareRoots(recorded, received protocol.Root) error {
	if recorded.Root == received.Root && recorded.ClaimID == received.ClaimID {
		return nil
	}
	return newDifferenceError("root", recorded.Epoch, recorded, received)
}
