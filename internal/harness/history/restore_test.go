package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// addRestore loses the cluster lostAge after it has acknowledged a deposit that the archive lacks.
func (f *fixture) addRestore(lostAge time.Duration, addToLossWindow func()) *Restore {
	const numberOffset = 1000
	eventCount := protocol.Uint64(len(f.model.events))
	restore := &Restore{
		Archived: f.model.describeSummary(protocol.Summary{EventCount: eventCount}), FirstEventNumber: numberOffset + 1,
	}
	f.now += 2 * MaxArchiveLag
	deposit := &protocol.Deposit{DepositID: hashName("lost"), Account: f.honest.Address(), Amount: f.model.domain.Bond}
	lost := f.sign(f.honest, protocol.Submission{Deposit: deposit})
	f.addCall(protocol.Result{
		ID: lost.ID, Kind: lost.Kind(), Sender: lost.Sender, Sequence: f.model.sequence + 1, TimeMs: f.model.nowMs,
	}, methodSubmit, lost.Submission)
	f.now += lostAge
	addToLossWindow()
	restore.DestroyedAt = f.now
	f.now += time.Second
	restore.RestoredAt, restore.StartedAt = f.now, f.now

	f.model.restartAfterRestore(numberOffset)
	restore.Restored = f.model.describeSummary(protocol.Summary{EventCount: numberOffset + 1})
	f.addRecord(Record{Restore: restore})
	event := protocol.Event{Number: numberOffset + 1, Kind: protocol.EventBridgeControlled}
	f.addCall(protocol.Page[protocol.Event]{Items: []protocol.Event{event}}, "arbiter_getEvents", event.Number)
	f.addCall(restore.Restored, "arbiter_getSummary")
	return restore
}

func TestRestoreMayLoseOnlyTheLastSecond(t *testing.T) {
	f := newFixture(t)
	f.addRestore(MaxArchiveLag-3*callDuration, func() {})
	report, err := Check(f.History)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, map[protocol.Kind]int{protocol.KindDeposit: 1}, report.Restores[0].LostWrites)

	f = newFixture(t)
	f.addRestore(MaxArchiveLag+callDuration, func() {})
	require.Contains(t, f.listViolatedPromises(), PromiseDurability)
}

func TestRootOfTheLastSecondMustSurviveARestore(t *testing.T) {
	f := newFixture(t)
	f.addRestore(0, func() {
		other := f.getRoot(1)
		other.ClaimID[0]++
		f.addCall(f.certifyRoot(other), methodGetRoot, "latest")
	})
	require.Contains(t, f.listViolatedPromises(), PromiseOneRoot)
}

func TestRestoreMustMatchItsReport(t *testing.T) {
	for name, edit := range map[string]func(*Restore){
		"archive without a payout": func(r *Restore) { r.Archived.PayoutCount-- },
		"unexplained pause":        func(r *Restore) { r.Restored.Bridge.Paused = true },
		"lost release":             func(r *Restore) { r.Restored.ReleaseCount-- },
	} {
		f := newFixture(t)
		edit(f.addRestore(0, func() {}))
		require.Contains(t, f.listViolatedPromises(), PromiseDurability, name)
	}
}
