package bridge

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// errReleasesDiffer means that the recorded releases are not a prefix of the arbiter's.
var errReleasesDiffer = errors.New("the arbiter has lost or changed recorded releases, which will be resubmitted")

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
		if !f.hasRole() || f.store.getHeader().UnreplicatedCount == 0 {
			return nil
		}
		releases, err := f.listResubmittable()
		if err != nil || len(releases) == 0 {
			return err
		}
		if err := f.getSubmitter().resubmitReleases(ctx, releases); err != nil {
			return err
		}
	}
}

// copyReleases extends the record to the end of the arbiter's list.
func (f *follower) copyReleases(ctx context.Context) error {
	summary, err := f.fetchSummary(ctx)
	if err != nil {
		return err
	}
	if err := f.store.requireProofsFrom(f.domain.RuleVersion); err != nil {
		return err
	}
	if err := f.saveReleases(ctx, nil, summary.Bridge); err != nil {
		return err
	}
	first := f.store.getHeader().getReplicatedCount() + 1
	err = newReleaseSource(f.arbiter).visitPages(ctx, first, summary.ReleaseCount, func(releases []Release) error {
		f.waitForRoots(ctx, releases)
		return f.saveReleases(ctx, releases, summary.Bridge)
	})
	if err == nil && f.store.getHeader().ReleaseHash != summary.ReleaseHash {
		err = errReleasesDiffer
	}
	if err == nil {
		return errors.Join(f.store.requireProofsFrom(summary.RuleVersion), f.saveRestoreInputs(summary))
	}
	for errors.Is(err, errReleasesDiffer) && f.store.getHeader().getReplicatedCount() > 0 {
		if err := f.store.updateState((*transaction).truncateReplicated); err != nil {
			return err
		}
	}
	return err
}

var errConfirmationDue = errors.New("a credit or the end of a hold needs a confirmed bridge state")

// saveReleases appends releases, and credits all that are due. control is one replica's, so it is confirmed first,
// unless nothing would change.
func (f *follower) saveReleases(ctx context.Context, releases []Release, control protocol.BridgeState) error {
	if len(releases) == 0 {
		err := f.store.updateState(func(t *transaction) error {
			previous := t.header
			if err := f.creditHeldReleases(t, control); err != nil || t.header == previous {
				return err
			}
			return errConfirmationDue // This discards the transaction.
		})
		if !errors.Is(err, errConfirmationDue) {
			return err
		}
	}
	control, err := f.confirmControl(ctx, control)
	if err != nil {
		return err
	}
	return f.store.updateState(func(t *transaction) error {
		for _, release := range releases {
			t.saveReplicated(release)
		}
		return f.creditHeldReleases(t, control)
	})
}

// waitForRoots lets the record reach the epochs of releases, so that a starting bridge does not report that it has
// caught up while they are unpaid. It returns after a round without a new root, because a certificate may never come.
func (f *follower) waitForRoots(ctx context.Context, releases []Release) {
	for {
		recordedEpoch := f.store.getHeader().Epoch
		lacksRoot := func(release Release) bool { return release.Proof != nil && release.Epoch > recordedEpoch }
		if !slices.ContainsFunc(releases, lacksRoot) {
			return
		}
		roundContext, cancel := context.WithTimeout(ctx, rootTimeout)
		_ = f.rootPoller.RequestRound(roundContext) // The record shows whether the round has made progress.
		cancel()
		if f.store.getHeader().Epoch == recordedEpoch {
			return
		}
	}
}

// listResubmittable returns one page of the releases that the arbiter lacks and would accept now.
func (f *follower) listResubmittable() (releases []Release, err error) {
	recorded := f.store.getHeader()
	isAccepted := func(release Release) bool {
		if release.Proof != nil {
			return recorded.Control.CheckRelease(release.Epoch) == nil
		}
		return !recorded.RequiresProofs || !recorded.Control.Open
	}
	bounds := &pebble.IterOptions{
		LowerBound: tableUnreplicated.makeKey(), UpperBound: (tableUnreplicated + 1).makeKey(),
	}
	err = f.store.viewState(func(reader pebble.Reader) (err error) {
		releases, err = scanValues(reader, bounds, pageSize, isAccepted)
		return err
	})
	return releases, err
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

// saveReplicated appends the next item of the arbiter's list, and pays it unless it is already recorded.
func (t *transaction) saveReplicated(release Release) {
	var recorded Release
	switch {
	case !t.getValue(makeReleaseKey(release.WithdrawalHash), &recorded):
		t.header.ReleaseCount++
		t.payRelease(release)
	case t.getValue(makeUnreplicatedKey(recorded), &recorded):
		t.header.UnreplicatedCount--
		t.deleteValue(makeUnreplicatedKey(recorded))
	default:
		t.recordError(errReleasesDiffer) // It is recorded under an earlier number.
	}
	t.setValue(makeReleaseKey(release.WithdrawalHash), release.WithoutProof())
	t.setValue(tableReplicated.makeNumberKey(release.Number), replicatedRelease{release, t.header.ReleaseHash})
	t.header.ReleaseHash = protocol.ChainRelease(t.header.ReleaseHash, release.Release)
}

// truncateReplicated marks the last page of replicated releases as unreplicated. It forgets the unpaid ones, so that a
// replica that has listed a false release does not block the true one.
func (t *transaction) truncateReplicated() error {
	count := t.header.getReplicatedCount()
	firstKey := tableReplicated.makeNumberKey(count + 1 - min(count, pageSize))
	releases, err := scanTable[replicatedRelease](t.batch, firstKey, pageSize)
	for _, release := range slices.Backward(releases) {
		t.deleteValue(tableReplicated.makeNumberKey(release.Number))
		t.header.ReleaseHash = release.PreviousHash
		if t.getValue(makeUnpaidKey(release.Release), new(Release)) {
			t.deleteUnpaid(release.Release)
			t.deleteValue(makeReleaseKey(release.WithdrawalHash))
			t.header.ReleaseCount--
		} else {
			t.markUnreplicated(release.Release)
		}
	}
	return err
}

func (t *transaction) markUnreplicated(release Release) {
	t.header.UnreplicatedCount++
	t.setValue(makeUnreplicatedKey(release), release)
}
