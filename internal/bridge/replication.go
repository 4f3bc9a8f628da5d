package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/client"
	"arbiter/protocol"
)

// errReleasesDiffer means that the recorded releases are not a prefix of the arbiter's.
var errReleasesDiffer = errors.New("the arbiter has lost or changed recorded releases, which will be resubmitted")

// minTruncatedCount is the number of last releases that the bridge reads again after it has found a difference. It
// doubles until the lists agree.
const minTruncatedCount = 4096

func newReleaseSource(arbiter arbiterClient, ruleVersion protocol.Uint64) source[Release] {
	getNumber := func(release Release) protocol.Uint64 { return release.Number }
	return source[Release]{
		itemName: "release", getPage: client.SelectReleasePages(arbiter, ruleVersion), getNumber: getNumber,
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
	err = f.copyPages(ctx, summary)
	if err == nil && f.store.getHeader().ReleaseHash != summary.ReleaseHash {
		err = errReleasesDiffer
	}
	if err == nil {
		f.truncationCount = 0
		return errors.Join(f.store.requireProofsFrom(summary.RuleVersion), f.saveRestoreInputs(summary))
	}
	if errors.Is(err, errReleasesDiffer) {
		return cmp.Or(f.truncateReleases(summary.ReleaseCount), err)
	}
	return err
}

func (f *follower) copyPages(ctx context.Context, summary protocol.Summary) error {
	reader := client.ReleaseReader{
		GetPage: client.SelectReleasePages(f.arbiter, summary.RuleVersion), GetAcceptedRoot: f.waitForRoot,
		GetConfirmedPage: f.getReader().GetReleases,
	}
	for releases, err := range reader.ReadPages(ctx, f.store.getHeader().getReplicatedCount()+1, summary.ReleaseCount) {
		if err == nil {
			err = f.saveReleases(ctx, releases, summary.Bridge)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// truncateReleases marks the last replicated releases as unreplicated, among them all after listedCount.
func (f *follower) truncateReleases(listedCount protocol.Uint64) error {
	keptCount := min(listedCount, f.store.getHeader().getReplicatedCount())
	keptCount -= min(keptCount, minTruncatedCount<<min(f.truncationCount, 32))
	f.truncationCount++
	for f.store.getHeader().getReplicatedCount() > keptCount {
		if err := f.store.updateState((*transaction).truncateReplicated); err != nil {
			return err
		}
	}
	return nil
}

var errConfirmationDue = errors.New("a credit or the end of a hold needs a confirmed bridge state")

// saveReleases appends releases, and credits one page of those that are due. control is one replica's, so it is
// confirmed first, unless nothing would change.
func (f *follower) saveReleases(
	ctx context.Context, releases []client.CheckedRelease, control protocol.BridgeState,
) error {
	if len(releases) == 0 {
		err := f.store.updateState(func(t *transaction) error {
			previous := t.header
			if f.updateReleases(t, nil, control, 1); t.header == previous {
				return nil
			}
			return errConfirmationDue // This discards the transaction.
		})
		if !errors.Is(err, errConfirmationDue) {
			return err
		}
	}
	control, err := f.confirmForCredit(ctx, control)
	if err != nil {
		return err
	}
	return f.store.updateState(func(t *transaction) error {
		f.updateReleases(t, releases, control, creditPageSize)
		return nil
	})
}

// updateReleases appends releases, and advances up to limit earlier ones that wait for a root or a hold.
func (f *follower) updateReleases(
	t *transaction, releases []client.CheckedRelease, control protocol.BridgeState, limit int,
) {
	isUnpaused := f.endHolds(t, control)
	if t.payWaitingReleases(limit) {
		f.releasePoller.Wake()
	}
	t.saveReplicated(releases)
	if isUnpaused {
		f.creditHeldReleases(t, control, limit)
	}
}

// waitForRoot lets the record reach epoch, so that a starting bridge does not report that it has caught up while its
// releases are unpaid. It returns nil after a round without a new root, because a certificate may never come.
func (f *follower) waitForRoot(ctx context.Context, epoch protocol.Uint64) (*protocol.Root, error) {
	for recordedEpoch := f.store.getHeader().Epoch; recordedEpoch < epoch; {
		roundContext, cancel := context.WithTimeout(ctx, rootTimeout)
		_ = f.rootPoller.RequestRound(roundContext) // The record shows whether the round has made progress.
		cancel()
		if f.store.getHeader().Epoch == recordedEpoch {
			break
		}
		recordedEpoch = f.store.getHeader().Epoch
	}
	return readValue[protocol.Root](f.store, tableRoots.makeNumberKey(epoch))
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
		releases, err = scanValues(reader, bounds, protocol.MaxBatchReleaseCount, isAccepted)
		return err
	})
	return releases, err
}

func (f *follower) getSubmitter() submitter {
	s := submitter{domain: f.domain, arbiter: f.arbiter, signer: f.signer}
	if rules := f.rules.Load(); rules != nil {
		s.ruleVersion = rules.RuleVersion
	}
	return s
}

func makeReleaseKey(withdrawalHash protocol.Hash) []byte {
	return tableReleases.makeKey(withdrawalHash[:]...)
}

func makeUnreplicatedKey(release Release) []byte {
	return append(tableUnreplicated.makeNumberKey(release.Number), release.WithdrawalHash[:]...)
}

// saveReplicated appends the next items of the arbiter's list, and pays those that are not already recorded.
func (t *transaction) saveReplicated(releases []client.CheckedRelease) {
	if len(releases) == 0 {
		return
	}
	chunk := releaseChunk{PreviousHash: t.header.ReleaseHash, Releases: make([]Release, len(releases))}
	keys := make([][]byte, len(releases))
	for index := range releases {
		keys[index] = makeReleaseKey(releases[index].WithdrawalHash)
	}
	recorded, err := decodeValues[Release](t.batch, keys)
	t.recordError(err)
	isInChunk := make(map[protocol.Hash]bool, len(releases))
	for index, release := range releases {
		switch earlier := recorded[index]; {
		case earlier == nil && !isInChunk[release.WithdrawalHash]:
			t.header.ReleaseCount++
			t.payRelease(release)
		case earlier != nil && t.getValue(makeUnreplicatedKey(*earlier), new(Release)):
			t.header.UnreplicatedCount--
			t.deleteValue(makeUnreplicatedKey(*earlier))
		default:
			t.recordError(errReleasesDiffer) // It is recorded under an earlier number.
		}
		isInChunk[release.WithdrawalHash] = true
		t.setValue(keys[index], release.WithoutProof())
		t.header.ReleaseHash = protocol.ChainRelease(t.header.ReleaseHash, release.Release)
		chunk.Releases[index] = release.ReleaseRecord
	}
	t.setValue(tableReplicated.makeNumberKey(releases[len(releases)-1].Number), chunk)
}

// truncateReplicated marks at least one page of replicated releases as unreplicated. It forgets the unpaid ones, so
// that a replica that has listed a false release does not block the true one.
func (t *transaction) truncateReplicated() error {
	count := t.header.getReplicatedCount()
	chunks, err := scanValues(t.batch, &pebble.IterOptions{
		LowerBound: tableReplicated.makeNumberKey(count + 1 - min(count, pageSize)),
		UpperBound: tableReplicated.makeNumberKey(count + 1),
	}, pageSize, func(releaseChunk) bool { return true })
	for _, chunk := range slices.Backward(chunks) {
		t.deleteValue(tableReplicated.makeNumberKey(chunk.Releases[len(chunk.Releases)-1].Number))
		t.header.ReleaseHash = chunk.PreviousHash
		for _, release := range chunk.Releases {
			if t.getValue(makeUnpaidKey(release), new(Release)) {
				t.deleteUnpaid(release)
				t.deleteValue(makeReleaseKey(release.WithdrawalHash))
				t.header.ReleaseCount--
			} else {
				t.markUnreplicated(release)
			}
		}
	}
	return err
}

// visitReplicated passes the count recorded items of the arbiter's list to visit, until that returns false.
func visitReplicated(reader pebble.Reader, count protocol.Uint64, visit func(Release) bool) error {
	const chunksPerRead = 16
	for next := protocol.Uint64(1); next <= count; {
		chunks, err := scanTable[releaseChunk](reader, tableReplicated.makeNumberKey(next), chunksPerRead)
		if err != nil {
			return err
		} else if len(chunks) == 0 {
			return fmt.Errorf("the record has %d listed releases, expected %d", next-1, count)
		}
		for _, chunk := range chunks {
			for _, release := range chunk.Releases {
				if release.Number != next {
					return fmt.Errorf("the record has release %d, expected release %d", release.Number, next)
				} else if next++; !visit(release) {
					return nil
				}
			}
		}
	}
	return nil
}

func (t *transaction) markUnreplicated(release Release) {
	t.header.UnreplicatedCount++
	t.setValue(makeUnreplicatedKey(release), release)
}
