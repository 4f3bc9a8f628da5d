package bridge

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// This file reads and verifies withdrawals during the challenge window and the hold, so that only their submission
// remains when the hold ends.

// maxBatchBytes keeps a batch from delaying other submissions. One release can add 300 KB to it.
const maxBatchBytes = 256 << 10

// withdrawalSource is the part of opstack.Client that lists withdrawals. It is untrusted.
type withdrawalSource interface {
	GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error)
	OpenWithdrawalSet(
		ctx context.Context, block protocol.Uint64, outputRoot protocol.Hash,
	) (*opstack.WithdrawalSet, error)
}

// paymentCursor is the position after the withdrawals of an epoch.
type paymentCursor struct {
	Epoch protocol.Uint64 `json:"epoch"`
	opstack.WithdrawalCursor
}

// preparedEpoch holds the withdrawals between the previous preparedEpoch and end that the record had no release for.
type preparedEpoch struct {
	end paymentCursor
	// outputRoot proves them. It is provisional until it equals the certified root of end.Epoch.
	outputRoot protocol.Hash
	// spool is nil if there are no batches.
	spool   *spool
	batches []extent
}

// errNothingToPrepare means that the next epoch is not sealed, or that the bridge must not pay it.
var errNothingToPrepare = errors.New("no epoch is ready")

// prepareEpoch prepares the epoch after from. It uses a later root if that one's hold has ended too, or if the rollup
// nodes have pruned the earlier states.
func (f *follower) prepareEpoch(ctx context.Context, from paymentCursor) (*preparedEpoch, error) {
	if !f.paysAutomatically() || !f.releasePoller.HasSucceeded() || !f.store.getHeader().Control.Open {
		return nil, errNothingToPrepare
	}
	var prunedError error
	for epoch := max(from.Epoch+1, f.store.getHeader().getLastPayableEpoch()); ; epoch++ {
		outputRoot, err := f.findOutputRoot(ctx, epoch)
		if err != nil {
			return nil, cmp.Or(prunedError, err)
		}
		set, err := f.withdrawals.OpenWithdrawalSet(ctx, f.domain.EpochEndBlock(epoch), outputRoot)
		if errors.Is(err, opstack.ErrPruned) {
			prunedError = err
			continue
		}
		prepared := &preparedEpoch{outputRoot: outputRoot}
		if err == nil {
			prepared.end = paymentCursor{Epoch: epoch, WithdrawalCursor: set.End}
			err = f.prepareBatches(ctx, set, from.WithdrawalCursor, prepared)
		}
		if err != nil {
			prepared.spool.close()
			return nil, fmt.Errorf("read the withdrawals up to epoch %d: %w", epoch, err)
		}
		return prepared, nil
	}
}

// findOutputRoot returns the certified root of epoch, or else that of a majority of the rollup nodes.
func (f *follower) findOutputRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	if f.store.getHeader().isNeverPaid(epoch) || uint64(epoch) > f.sealedEpoch.Load() {
		return protocol.Hash{}, errNothingToPrepare
	}
	certified, err := readValue[protocol.Root](f.store, tableRoots.makeNumberKey(epoch))
	if err != nil {
		return protocol.Hash{}, err
	} else if certified != nil {
		return certified.Root, nil
	}
	ctx, cancel := context.WithTimeout(ctx, rootTimeout)
	defer cancel()
	outputRoot, err := f.withdrawals.GetEpochRoot(ctx, epoch)
	if err != nil {
		return outputRoot, errNothingToPrepare // With the certified root, one node suffices.
	}
	return outputRoot, nil
}

func (f *follower) prepareBatches(
	ctx context.Context, set *opstack.WithdrawalSet, from opstack.WithdrawalCursor, prepared *preparedEpoch,
) error {
	if set.End.Count <= from.Count {
		return nil
	}
	unsorted, err := createSpool(f.spoolDirectory)
	if err != nil {
		return err
	}
	defer unsorted.close()
	extents, err := f.spoolUnreleased(ctx, set, from, unsorted)
	if err != nil || len(extents) == 0 {
		return err
	}
	slices.SortFunc(extents, func(first, second extent) int { return cmp.Compare(first.keyPrefix, second.keyPrefix) })
	if prepared.spool, err = createSpool(f.spoolDirectory); err != nil {
		return err
	}
	for len(extents) > 0 {
		withdrawals, err := readWithdrawals(unsorted, extents)
		if err != nil {
			return err
		}
		releases, err := f.proveUnspent(ctx, set, prepared.end.Epoch, withdrawals)
		if err != nil {
			return err
		}
		for _, packed := range splitIntoBatches(releases) {
			prepared.batches = append(prepared.batches, prepared.spool.appendPacked(packed))
		}
		extents = extents[len(withdrawals):]
	}
	return prepared.spool.flush()
}

// proveUnspent omits a withdrawal with more data than the arbiter accepts, which would block its whole batch.
func (f *follower) proveUnspent(
	ctx context.Context, set *opstack.WithdrawalSet, epoch protocol.Uint64, withdrawals []opstack.Withdrawal,
) ([]protocol.Release, error) {
	releases, err := set.ProveWithdrawals(ctx, epoch, withdrawals)
	if err != nil {
		return nil, err
	}
	return f.store.removeRecorded(slices.DeleteFunc(releases, func(release protocol.Release) bool {
		return len(release.Proof.Withdrawal.Data) > protocol.MaxWithdrawalDataSize
	}), releaseSpent)
}

// spoolUnreleased writes each withdrawal after from to target, unless the record has a proven release of it. An
// imported hash may be of another chain, so a node could hide a withdrawal behind it.
func (f *follower) spoolUnreleased(
	ctx context.Context, set *opstack.WithdrawalSet, from opstack.WithdrawalCursor, target *spool,
) (extents []extent, err error) {
	err = set.VisitUnverified(ctx, from, func(page []opstack.IncludedWithdrawal) error {
		releases := make([]protocol.Release, len(page))
		for index := range page {
			releases[index] = opstack.NewRelease(0, page[index].Withdrawal, opstack.Proof{})
		}
		releases, err := f.store.removeRecorded(releases, releaseProven)
		for _, release := range releases {
			position := target.appendPacked(protocol.PackReleases(release))
			position.keyPrefix = binary.BigEndian.Uint32(opstack.GetTrieKey(release.WithdrawalHash).Bytes())
			extents = append(extents, position)
		}
		return err
	})
	return extents, cmp.Or(err, target.flush())
}

// readWithdrawals returns the withdrawals at the first extents, about as many as fit in one batch.
func readWithdrawals(source *spool, extents []extent) (withdrawals []opstack.Withdrawal, err error) {
	byteCount := 0
	for _, position := range extents[:min(len(extents), protocol.MaxBatchReleaseCount)] {
		releases, err := source.readReleases(position)
		if err != nil {
			return nil, err
		}
		withdrawals = append(withdrawals, opstack.Withdrawal(releases[0].Proof.Withdrawal))
		if byteCount += int(position.size); byteCount > 2*maxBatchBytes {
			break
		}
	}
	return withdrawals, nil
}

// splitIntoBatches returns releases in lists that fit in one ReleaseBatch each, and their packed encodings.
func splitIntoBatches(releases []protocol.Release) iter.Seq2[[]protocol.Release, []byte] {
	return func(yield func([]protocol.Release, []byte) bool) {
		var batch []protocol.Release
		var packer protocol.ReleasePacker
		for _, release := range releases {
			if len(batch) == protocol.MaxBatchReleaseCount || len(packer.GetEncoded()) >= maxBatchBytes {
				if !yield(batch, packer.GetEncoded()) {
					return
				}
				batch, packer = nil, protocol.ReleasePacker{}
			}
			batch = append(batch, release)
			packer.AppendRelease(release)
		}
		if len(batch) > 0 {
			yield(batch, packer.GetEncoded())
		}
	}
}
