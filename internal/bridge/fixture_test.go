package bridge

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	recipient     = protocol.Address{0xaa}
)

// fakeArbiter serves lists that a test can rewrite, which no real cluster does.
type fakeArbiter struct {
	mutex    sync.Mutex
	roots    []protocol.Root
	deposits []protocol.DepositRecord
	payouts  []protocol.Payout
	err      error
}

// appendItems adds count roots, count deposits of 10 wei and count payouts of 3 wei to recipient.
func (a *fakeArbiter) appendItems(count int) {
	for range count {
		number := protocol.Uint64(len(a.roots) + 1)
		a.roots = append(a.roots, protocol.Root{Epoch: number, Root: protocol.Hash{byte(number)}, Signatures: []protocol.Signature{{1}}})
		a.deposits = append(a.deposits, protocol.DepositRecord{Number: number, Deposit: protocol.Deposit{Amount: protocol.NewAmount(10)}})
		a.payouts = append(a.payouts, protocol.Payout{Number: number, Recipient: recipient, Amount: protocol.NewAmount(3)})
	}
}

func (a *fakeArbiter) applyChange(change func(*fakeArbiter)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	change(a)
}

func (a *fakeArbiter) GetSummary(context.Context) (protocol.Summary, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return protocol.Summary{
		ResolvedEpoch: protocol.Uint64(len(a.roots)),
		DepositCount:  protocol.Uint64(len(a.deposits)),
		PayoutCount:   protocol.Uint64(len(a.payouts)),
	}, a.err
}

func (a *fakeArbiter) GetRoots(_ context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Root], error) {
	return getFakePage(a, &a.roots, from, limit)
}

func (a *fakeArbiter) GetDeposits(_ context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.DepositRecord], error) {
	return getFakePage(a, &a.deposits, from, limit)
}

func (a *fakeArbiter) GetPayouts(_ context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Payout], error) {
	return getFakePage(a, &a.payouts, from, limit)
}

func getFakePage[T any](a *fakeArbiter, items *[]T, from protocol.Uint64, limit int) (protocol.Page[T], error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	remaining := (*items)[from-1:]
	return protocol.Page[T]{Items: slices.Clone(remaining[:min(limit, len(remaining))])}, a.err
}

func openTestStore(t testing.TB, fs vfs.FS) *store {
	t.Helper()
	s, err := openStore("record", &pebble.Options{FS: fs})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

// reopenAfterPowerLoss opens a copy of fs that has only the synced data.
func reopenAfterPowerLoss(t *testing.T, fs *vfs.MemFS) *store {
	t.Helper()
	return openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
}

func requireBalance(t testing.TB, s *store, expectedWei uint64) {
	t.Helper()
	balance, err := (&rpcService{store: s}).GetBalance(recipient)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(expectedWei), balance)
}
