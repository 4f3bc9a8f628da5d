package tournament

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"arbiter/protocol"
)

const testNumberOffset = 1 << 40

func copyStore(source Reader) *recordingStore {
	copied := NewMemoryStore()
	for key, value := range source.Scan(nil, nil) {
		copied.Set(key, value)
	}
	return &recordingStore{MemoryStore: copied}
}

func (h *harness) readBridgeRecord() *protocol.BridgeRecord {
	return &protocol.BridgeRecord{
		GenesisHash: h.genesis.id, Roots: readAll(h.GetRoots)[1:],
		Deposits: readAll(h.GetDeposits), Payouts: readAll(h.GetPayouts),
		RuleVersion: h.rules.RuleVersion, Governance: readAll(h.GetGovernance),
		RevokedCertificates: h.rules.RevokedCertificates, Releases: readAll(h.GetReleases), Bridge: h.bridge,
	}
}

// restoreBackup returns a harness for a copy of backup that is reconciled with record.
func (h *harness) restoreBackup(backup Reader, record *protocol.BridgeRecord) (*harness, error) {
	domain, store := h.builder.domain, copyStore(backup)
	m := Open(domain, store)
	if err := m.Reconcile(record, testNumberOffset); err != nil {
		return nil, err
	}
	store.digest = protocol.Hash{}
	restored := &harness{h.builder, m, NewArchive(domain, store), store, copyStore(store), uint64(m.Summary().NowMs)}
	restored.applyEntry()
	return restored, nil
}

func TestReconcileAgreesWithAnyBridgeRecordAfterAnyBackup(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		g := newCommandGenerator(t)
		var backups []*recordingStore
		var records []*protocol.BridgeRecord
		for step := range uint64(8) {
			for range 8 {
				g.h.Apply(step*testWindowMs/2, []Command{g.drawCommand(t)})
			}
			backups, records = append(backups, copyStore(g.h.store)), append(records, g.h.readBridgeRecord())
		}
		record := records[len(records)-1-rapid.IntRange(0, len(records)-1).Draw(t, "recordAge")]
		unexecutedCount := rapid.IntRange(0, len(record.Payouts)).Draw(t, "unexecutedCount")
		record.Payouts = record.Payouts[:len(record.Payouts)-unexecutedCount]
		restored, err := g.h.restoreBackup(backups[rapid.IntRange(0, len(backups)-1).Draw(t, "backup")], record)
		require.NoError(t, err)
		require.True(t, restored.IsRestored())
		require.False(t, g.h.IsRestored())

		// Anyone can send the whole lost history again.
		for index, outcome := range restored.applyEntry(g.sent...) {
			require.False(t, g.sent[index].Withdraw != nil && outcome.Err == nil && !outcome.IsRetry,
				"an old withdrawal took effect")
		}
		restored.advanceTo(restored.timeMs + testWindowMs)
		actual := restored.readBridgeRecord()
		require.Equal(t, record.Roots, actual.Roots[:len(record.Roots)])
		require.Equal(t, record.Deposits, actual.Deposits[:len(record.Deposits)])
		require.True(t, slices.Equal(record.Payouts, actual.Payouts[:len(record.Payouts)]))
	})
}

// newLostHistory returns a backup, and a harness that went on to resolve 2 epochs, eliminate mallory and pay alice.
func newLostHistory(t testingT) (*harness, Reader) {
	h := newHarness(t, newTestDomain(t, 3, 0))
	first, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	h.requireAccepted(
		h.makeSeal(1),
		h.makeDeposit("alice", testBond),
		h.makeDeposit("mallory", testBond),
		h.makeProposal("mallory", wrong),
	)
	h.advanceTo(testWindowMs - 1)
	backup := copyStore(h.store)
	h.requireAccepted(h.makeSeal(2), h.makeDeposit("alice", 7), h.makeProposal("alice", first),
		h.makeProposal("alice", h.makeCorrect(first)), h.makeConviction(0, wrong), h.makeDeposit("mallory", 9))
	h.advanceTo(2 * testWindowMs)
	h.requireAccepted(h.makeCurrentWithdrawal("alice"))
	return h, backup
}

func TestReconcilePaysNoBondTwice(t *testing.T) {
	h, backup := newLostHistory(t)
	restored, err := h.restoreBackup(backup, h.readBridgeRecord())
	require.NoError(t, err)

	require.Equal(t, h.readBridgeRecord(), restored.readBridgeRecord())
	require.Equal(t, h.Summary().Ledger, restored.Summary().Ledger)
	restored.requireRejected(protocol.ReasonNoBalance, restored.makeCurrentWithdrawal("alice"))
	restored.requireRejected(protocol.ReasonEliminated, restored.makeCurrentWithdrawal("mallory"))
	require.Nil(t, restored.GetEvidence(1))
	_, err = restored.GetEvents(h.Summary().EventCount+1, 1)
	require.Equal(t, protocol.ReasonCursorExpired, protocol.GetReason(err))
	third := h.makeCorrect(h.makeCorrect(h.makeCorrect(h.genesis)))
	restored.requireAccepted(h.makeSeal(3), h.makeDeposit("bob", testBond), h.makeProposal("bob", third))
}

func TestReconcileRestartsWindows(t *testing.T) {
	h, backup := newLostHistory(t)
	restored, err := h.restoreBackup(backup, &protocol.BridgeRecord{GenesisHash: h.genesis.id})
	require.NoError(t, err)
	require.EqualValues(t, testWindowMs, *restored.GetEpoch(1).TimeLeftMs)
}

func TestReconcileRefusesInconsistentRecord(t *testing.T) {
	for name, corrupt := range map[string]func(*protocol.BridgeRecord){
		"other genesis":          func(r *protocol.BridgeRecord) { r.GenesisHash[0]++ },
		"missing root":           func(r *protocol.BridgeRecord) { r.Roots = r.Roots[1:] },
		"two roots for an epoch": func(r *protocol.BridgeRecord) { r.Roots[1].Epoch = 1 },
		"changed old deposit":    func(r *protocol.BridgeRecord) { r.Deposits[0].Amount = protocol.NewAmount(1) },
		"repeated deposit ID":    func(r *protocol.BridgeRecord) { r.Deposits[2].DepositID = r.Deposits[0].DepositID },
		"missing deposits":       func(r *protocol.BridgeRecord) { r.Deposits = r.Deposits[:2] },
		"largest sequence":       func(r *protocol.BridgeRecord) { r.Payouts[3].Sequence = math.MaxUint64 },
		"missing payout":         func(r *protocol.BridgeRecord) { r.Payouts = r.Payouts[1:] },
		"payout without funds":   func(r *protocol.BridgeRecord) { r.Payouts[3].Source = toAddress("nobody") },
	} {
		t.Run(name, func(t *testing.T) {
			h, backup := newLostHistory(t)
			record := h.readBridgeRecord()
			corrupt(record)
			_, err := h.restoreBackup(backup, record)
			require.Error(t, err)
		})
	}
}

// restoreBackup checks the invariants of every state that Reconcile accepts.
func FuzzReconcile(f *testing.F) {
	h, _ := newLostHistory(f)
	seed, err := json.Marshal(h.readBridgeRecord())
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var record protocol.BridgeRecord
		if json.Unmarshal(data, &record) != nil {
			return
		}
		h, backup := newLostHistory(t)
		if restored, err := h.restoreBackup(backup, &record); err == nil {
			require.True(t, slices.Equal(record.Payouts, readAll(restored.GetPayouts)[:len(record.Payouts)]))
		}
	})
}
