package l1_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

type memoryRecord map[protocol.Uint64]protocol.Hash

func (r memoryRecord) HasRoot(block protocol.Uint64, root protocol.Hash) bool {
	return r[block] == root
}

func (r memoryRecord) AddRoot(block protocol.Uint64, root protocol.Hash) { r[block] = root }

func TestGameIsDecidedWithoutAMajorityIfItIsRecordedOrPartlyPruned(t *testing.T) {
	f := startGames(t)
	f.chain.SendCall(f.NewTransitionsCall(f.NewTransition(1, f.Replicas...)))
	f.resolvedEpoch = 1
	record := memoryRecord{}
	for _, f.rollupError = range []error{nil, opstack.ErrNoMajority} {
		watcher := f.newWatcher()
		watcher.Record = record
		require.Empty(t, f.findProblem(watcher))
	}

	f.relayForgedRoot(2)
	f.resolvedEpoch = 2
	findings, err := f.VerifyGames(f.chain.Context, l1.RootSources{
		Rollup: f, Arbiter: f,
		IsPrunedOrEqual: func(context.Context, protocol.Uint64, protocol.Hash) bool { return true },
	})
	require.NoError(t, err)
	require.Len(t, findings, 1)
	require.ErrorIs(t, findings[0], l1.ErrWrongGame)
}
