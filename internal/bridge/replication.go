package bridge

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// errReleasesDiffer means that the recorded releases are not a prefix of the arbiter's.
var errReleasesDiffer = errors.New("the arbiter has lost or changed recorded releases, which will be imported again")

// replicatedRelease is an item of the arbiter's list, and the hash chain over the items before it.
type replicatedRelease struct {
	Release
	PreviousHash protocol.Hash `json:"previousHash"`
}

func newReleaseSource(arbiter arbiterClient) source[Release] {
	getNumber := func(release Release) protocol.Uint64 { return release.Number }
	return source[Release]{
		itemName: "release", getPage: arbiter.GetReleases, getNumber: getNumber,
		getPageSize: func() protocol.Uint64 { return protocol.MaxPageSize },
	}
}

// synchronizeReleases makes the recorded releases and the arbiter's equal: each side gets those that it lacks.
func (f *follower) synchronizeReleases(ctx context.Context) error {
	for {
		if err := f.copyReleases(ctx); err != nil {
			return err
		}
		recorded := f.store.getHeader()
		switch {
		case !f.hasRole():
			return nil
		case recorded.UnreplicatedCount > 0:
			if err := f.importUnreplicated(ctx); err != nil {
				return err
			}
		case recorded.IsAuthoritative:
			return f.transferAuthority(ctx)
		default:
			return nil
		}
	}
}

// copyReleases extends the record to the end of the arbiter's list.
func (f *follower) copyReleases(ctx context.Context) error {
	summary, err := f.fetchSummary(ctx)
	if err != nil {
		return err
	}
	first := f.store.getHeader().getReplicatedCount() + 1
	err = newReleaseSource(f.arbiter).visitPages(ctx, first, summary.ReleaseCount, func(releases []Release) error {
		return saveItems(f.store, releases, (*transaction).saveReplicated)
	})
	if err == nil && f.store.getHeader().ReleaseHash != summary.ReleaseHash {
		err = errReleasesDiffer
	}
	for errors.Is(err, errReleasesDiffer) && f.store.getHeader().getReplicatedCount() > 0 {
		if err := f.store.updateState((*transaction).truncateReplicated); err != nil {
			return err
		}
	}
	return err
}

// importUnreplicated submits one page of the releases that the arbiter lacks.
func (f *follower) importUnreplicated(ctx context.Context) error {
	var releases []Release
	err := f.store.viewState(func(reader pebble.Reader) (err error) {
		releases, err = scanTable[Release](reader, tableUnreplicated.makeKey(), pageSize)
		return err
	})
	if err != nil {
		return err
	}
	return f.getSubmitter().importReleases(ctx, releases)
}

// transferAuthority opens the arbiter's list, which has every release of this authoritative record, to all bridges.
func (f *follower) transferAuthority(ctx context.Context) error {
	// IsTransferring changes under the store's lock, so no local release can follow the check of UnreplicatedCount.
	var unreplicatedCount protocol.Uint64
	err := f.store.updateState(func(t *transaction) error {
		t.header.IsTransferring = true
		unreplicatedCount = t.header.UnreplicatedCount
		return nil
	})
	if err != nil || unreplicatedCount > 0 {
		return err
	}
	if err := f.getSubmitter().openList(ctx); err != nil {
		return err
	}
	f.logger.Info("the arbiter now has the record of releases", "release_count", uint64(f.store.getHeader().ReleaseCount))
	return f.controlPoller.requestRun(ctx)
}

func (f *follower) getSubmitter() submitter {
	return submitter{domain: f.domain, arbiter: f.arbiter, signer: f.signer}
}

func makeReleaseKey(withdrawalHash protocol.Hash) []byte {
	return tableReleases.makeKey(withdrawalHash[:]...)
}

func makeUnreplicatedKey(release Release) []byte {
	return append(tableUnreplicated.makeNumberKey(release.Number), release.WithdrawalHash[:]...)
}

// saveReplicated appends the next item of the arbiter's list, and credits it unless it is already recorded.
func (t *transaction) saveReplicated(release Release) {
	var recorded Release
	switch {
	case !t.getValue(makeReleaseKey(release.WithdrawalHash), &recorded):
		t.header.ReleaseCount++
		t.creditBalance(release.Target, release.Value)
	case t.getValue(makeUnreplicatedKey(recorded), &recorded):
		t.header.UnreplicatedCount--
		t.deleteValue(makeUnreplicatedKey(recorded))
	default:
		t.recordError(errReleasesDiffer) // It is recorded under an earlier number.
	}
	t.setValue(makeReleaseKey(release.WithdrawalHash), release)
	t.setValue(tableReplicated.makeNumberKey(release.Number), replicatedRelease{release, t.header.ReleaseHash})
	t.header.ReleaseHash = protocol.ChainRelease(t.header.ReleaseHash, release.Release)
}

// truncateReplicated marks the last page of replicated releases as unreplicated.
func (t *transaction) truncateReplicated() error {
	count := t.header.getReplicatedCount()
	firstKey := tableReplicated.makeNumberKey(count + 1 - min(count, pageSize))
	releases, err := scanTable[replicatedRelease](t.batch, firstKey, pageSize)
	for _, release := range slices.Backward(releases) {
		t.deleteValue(tableReplicated.makeNumberKey(release.Number))
		t.header.ReleaseHash = release.PreviousHash
		t.markUnreplicated(release.Release)
	}
	return err
}

func (t *transaction) markUnreplicated(release Release) {
	t.header.UnreplicatedCount++
	t.setValue(makeUnreplicatedKey(release), release)
}
