package tournament

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// flood is a correct claim and many wrong siblings in epoch 1.
type flood struct {
	setup, proposals []Command
	correct          *testClaim
	// wrong has one claim of each identity at its start. All are wrong at segment 0.
	wrong []*testClaim
}

func (b *builder) makeFlood(identityCount, claimCount int) flood {
	f := flood{correct: b.makeCorrect(b.genesis)}
	f.setup = []Command{b.makeSeal(1), b.makeDeposit("honest", testBond), b.makeProposal("honest", f.correct)}
	for index := range claimCount {
		name, c := fmt.Sprint("a", index%identityCount), b.makeWrong(b.genesis, 0, fmt.Sprint("x", index))
		if index < identityCount {
			f.setup = append(f.setup, b.makeDeposit(name, testBond))
		}
		if index <= identityCount {
			f.wrong = append(f.wrong, c)
		}
		f.proposals = append(f.proposals, b.makeProposal(name, c))
	}
	return f
}

func TestStoreOperationsPerEntry(t *testing.T) {
	const claimCount = 200
	h := newHarness(t, newTestDomain(t, 3, claimCount))
	f := h.makeFlood(5, claimCount)
	h.requireAccepted(f.setup...)
	countOperations := func(nowMs uint64, commands []Command) (readCount, writeCount int) {
		h.store.readCount, h.store.writeCount = 0, 0
		h.Apply(nowMs, commands)
		return h.store.readCount, h.store.writeCount
	}

	readCount, writeCount := countOperations(1, f.proposals)
	require.Equal(t, 5, readCount, "only an account's first proposal reads, once")
	require.LessOrEqual(t, writeCount, 3*claimCount+10)
	readCount, writeCount = countOperations(2, nil)
	require.Equal(t, []int{0, 1}, []int{readCount, writeCount})
	_, writeCount = countOperations(3, []Command{h.makeConviction(0, f.wrong...)})
	require.EqualValues(t, 1, h.Summary().PendingClaimCount)
	require.Less(t, writeCount, 20)
}

func TestFloodIsDeletedInBoundedSteps(t *testing.T) {
	t.Parallel()
	const identityCount, claimCount = 5, 1500
	h := newHarness(t, newTestDomain(t, 3, claimCount))
	f := h.makeFlood(identityCount, claimCount)
	cancelled := f.wrong[identityCount]
	h.requireAccepted(
		slices.Concat(f.setup, f.proposals, []Command{h.makeConviction(0, f.wrong[:identityCount]...)})...)
	drainInSteps := func() {
		stepCount := 0
		for ; h.HasGarbage(); stepCount++ {
			h.store.writeCount = 0
			h.applyEntry()
			require.Less(t, h.store.writeCount, emptyEntryBudget+20)
		}
		require.Greater(t, stepCount, 1)
	}

	drainInSteps()
	require.Nil(t, h.GetCheckpoints(cancelled.id))
	require.Equal(t, protocol.StatusCancelled, h.getStatus(cancelled))

	h.advanceTo(testWindowMs)
	drainInSteps()
	require.Nil(t, h.GetClaim(cancelled.id))
	require.Zero(t, h.store.countKeys(tablePending)+h.store.countKeys(tableTombstone)+h.store.countKeys(tableExpiry))
	require.Zero(t, h.claims.shards)
	require.Empty(t, h.accounts)
	checkNoLeakedKeys(h)
}

func TestOpenDoesNotReadHistoryAndOldEventsExpire(t *testing.T) {
	t.Parallel()
	const epochCount = 500
	h := newHarness(t, newTestDomain(t, 1, 0))
	h.Apply(0, []Command{h.makeDeposit("alice", testBond)})
	tip := h.genesis
	for epoch := range uint64(epochCount) {
		tip = tip.makeChild(fmt.Sprint("root", epoch))
		h.Apply(epoch*testWindowMs, []Command{h.makeSeal(tip.epoch), h.makeProposal("alice", tip)})
	}
	h.store.readCount = 0
	require.Equal(t, h.Summary(), Open(h.builder.domain, h.store).Summary())
	require.Less(t, h.store.readCount, 10)

	for range RetainedEventCount {
		h.emitEvent(protocol.Event{Kind: protocol.EventSealed})
	}
	for h.flushEntry(); h.HasGarbage(); {
		h.Apply(0, nil)
	}
	_, err := h.GetEvents(1, 1)
	require.Equal(t, protocol.ReasonCursorExpired, protocol.GetReason(err))
	for _, from := range []protocol.Uint64{0, h.Summary().EventCount - RetainedEventCount + 1} {
		page, err := h.GetEvents(from, 1)
		require.NoError(t, err)
		require.Equal(t, h.Summary().EventCount-RetainedEventCount+1, page.Items[0].Number)
	}
}

func TestPagesOfALargeTreeAreBoundedAndComplete(t *testing.T) {
	t.Parallel()
	const claimCount = maxScannedClaims + 10
	h := newHarness(t, newTestDomain(t, 1, claimCount))
	f := h.makeFlood(1, claimCount)
	last := h.makeWrong(h.genesis, 0, "last")
	h.Apply(
		0,
		slices.Concat(
			f.setup,
			f.proposals,
			[]Command{h.makeSeal(2), h.makeProposal("a0", last), h.makeProposal("a0", h.makeCorrect(last))},
		),
	)
	require.Len(t, h.GetTournaments(0, 0).Items, 1)
	require.Equal(t, last.id, readAll(h.GetTournaments)[1].Parent)

	eventCount, removedCount := h.Summary().EventCount, 0
	h.Apply(0, []Command{h.makeConviction(0, last)})
	page, err := h.GetEvents(eventCount+1, 0)
	require.NoError(t, err)
	require.NotNil(t, page.Next)
	for _, event := range h.readEventsAfter(eventCount) {
		removedCount += len(event.ClaimIDs)
	}
	require.Equal(t, claimCount+2, removedCount)
}

func TestGetDivergencesFindsFirstDifferingSegment(t *testing.T) {
	h := newBondedHarness(t, "alice")
	correct, early, late := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x"), h.makeWrong(h.genesis, 2, "x")
	h.requireAccepted(h.makeProposal("alice", correct), h.makeProposal("alice", early), h.makeProposal("alice", late))

	require.Equal(t, []protocol.Divergence{
		{ClaimID: early.id, Segment: new(protocol.Uint64(0))}, {ClaimID: late.id, Segment: new(protocol.Uint64(2))},
		{ClaimID: correct.id}, {ClaimID: toHash("unknown")},
	}, h.GetDivergences(correct.id, []protocol.Hash{early.id, late.id, correct.id, toHash("unknown")}))
	require.Nil(t, h.GetDivergences(toHash("unknown"), []protocol.Hash{early.id}))
}

func TestQueriesByParent(t *testing.T) {
	h := newBondedHarness(t, "alice")
	parent, unknown := h.makeCorrect(h.genesis), toHash("unknown")
	child := h.makeCorrect(parent)
	h.requireAccepted(h.makeProposal("alice", parent), h.makeProposal("alice", child))

	expected := []protocol.Claim{{
		ID: child.id, Parent: parent.id, Epoch: 2, Root: toHash(child.getRoot()), Status: protocol.StatusPending,
		DeadlineMs: testWindowMs, BackerCount: 1, Backers: []protocol.Address{toAddress("alice")},
	}}
	require.Equal(t, expected, h.GetClaims(&parent.id, 0, 0).Items)
	require.Equal(t, &protocol.Tournament{Parent: parent.id, Epoch: 2, ClaimCount: 1, Claims: expected},
		h.GetTournament(parent.id))
	require.Equal(t, []protocol.Uint64{2, 0}, []protocol.Uint64{h.GetChildEpoch(parent.id), h.GetChildEpoch(unknown)})
	require.Empty(t, h.GetClaims(&unknown, 0, 0).Items)
	require.Empty(t, h.GetBackers(unknown, 0, 0).Items)
	require.Nil(t, h.GetTournament(unknown))
}

func TestCheckFormatRefusesOtherGenesisAndVersion(t *testing.T) {
	h := newBondedHarness(t)
	require.NoError(t, h.CheckFormat())
	require.Error(t, NewArchive(newTestDomain(t, 5, 0), h.store).CheckFormat())
	h.store.Set(tableHeader.makeKey(), encodeNumber(protocol.LatestRuleVersion+1))
	require.Error(t, h.CheckFormat())
}

func TestTournamentKeepsItsCursorWhenItsParentResolves(t *testing.T) {
	h := newHarness(t, newTestDomain(t, 1, 10))
	h.sealAndBond("a")
	h.requireAccepted(h.makeSeal(h.Summary().SealedEpoch + 1))
	first := h.makeCorrect(h.genesis)
	result := h.requireAccepted(h.makeProposal("a", first))
	h.advanceTo(uint64(result.DeadlineMs) - 1)
	h.requireAccepted(h.makeProposal("a", h.makeCorrect(first)))
	cursor := *h.GetTournaments(0, 1).Next
	expected := h.GetTournaments(cursor, 1)
	h.advanceTo(uint64(result.DeadlineMs))
	require.Equal(t, protocol.StatusResolved, h.getStatus(first))
	for _, machine := range []*Machine{h.Machine, Open(h.Machine.domain, h.Machine.store)} {
		require.Equal(t, expected, machine.GetTournaments(cursor, 1))
		require.Empty(t, machine.GetTournaments(cursor+1, 1).Items)
	}
}
