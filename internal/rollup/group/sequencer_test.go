package group

import (
	"context"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// emptyChain executes nothing.
type emptyChain struct{ Chain }

func (emptyChain) GetHead() opstack.BlockID { return opstack.BlockID{} }

func (emptyChain) ScanInputs(uint64, func(*grouppb.BlockInputs) bool) error { return nil }

func startSequencer(t *testing.T) *Log {
	log, err := Open(Options{
		DataDir: t.TempDir(), FS: vfs.Default, Logger: slog.New(slog.DiscardHandler), Chain: emptyChain{},
		BlockWitnessLimit:      ComputeBlockWitnessLimit(60),
		GetProductionLimit:     func() protocol.Uint64 { return 0 },
		GetRevokedCertificates: func() []protocol.Hash { return nil },
	})
	require.NoError(t, err)
	var tasks errgroup.Group
	tasks.Go(func() error { return log.Run(t.Context(), nil) })
	t.Cleanup(func() { require.NoError(t, tasks.Wait()) })
	require.Eventually(t, log.IsSequencer, time.Minute, time.Millisecond)
	return log
}

// abandonTransaction submits a transaction for a caller that has disconnected.
func abandonTransaction(t *testing.T, log *Log, sender byte, encoded string) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := log.SubmitTransactions(ctx, protocol.Address{sender}, [][]byte{[]byte(encoded)})
	require.ErrorIs(t, err, context.Canceled)
}

func requireOnlyInputs(t *testing.T, log *Log, block uint64, expected ...[]byte) {
	page, err := log.ReadInputs(0, log.GetView().CommittedBlock)
	require.NoError(t, err)
	require.Len(t, page.Inputs, 1)
	require.Equal(t, block, page.Inputs[0].GetBlock())
	require.Equal(t, expected, page.Inputs[0].GetTransactions())
}

func TestBatchFromAnOutdatedViewDropsNoCommittedTransaction(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		log := startSequencer(t)
		abandonTransaction(t, log, 1, "committed")
		require.NoError(t, log.AppendBlocks(t.Context(), 0, 2))
		abandonTransaction(t, log, 1, "replacement")
		require.ErrorIs(t, log.AppendBlocks(t.Context(), 0, 3), errNotSequencer)
		require.ErrorIs(t, log.AppendBlocks(t.Context(), 5, 6), errNotSequencer)
		require.EqualValues(t, 2, log.GetView().CommittedBlock)
		requireOnlyInputs(t, log, 1, []byte("committed"))
	})
}

func TestFaultyBatchReplacesNoCommittedBlock(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		log := startSequencer(t)
		abandonTransaction(t, log, 1, "committed")
		require.NoError(t, log.AppendBlocks(t.Context(), 0, 2))
		replacement := []*grouppb.BlockInputs{{Block: 1, Transactions: [][]byte{[]byte("replacement")}}}
		for _, batch := range []*grouppb.Batch{
			{BaseBlock: 2, LastBlock: 3, Inputs: replacement},
			{BaseBlock: 2, LastBlock: 0},
			{BaseBlock: 2, LastBlock: 3, Inputs: []*grouppb.BlockInputs{{Block: 4}}},
		} {
			require.ErrorIs(t, log.commitBatch(t.Context(), batch), errNotSequencer)
		}
		require.EqualValues(t, 2, log.GetView().CommittedBlock)
		requireOnlyInputs(t, log, 1, []byte("committed"))
	})
}

func TestSenderThatDisconnectsKeepsOneTransactionInTheQueue(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		log := startSequencer(t)
		for index := range 4 * maxQueuedTransactions {
			abandonTransaction(t, log, 1, strconv.Itoa(index))
		}
		abandonTransaction(t, log, 2, "other sender")
		require.NoError(t, log.AppendBlocks(t.Context(), 0, 100))
		requireOnlyInputs(t, log, 1, []byte("0"), []byte("other sender"))
	})
}

func TestNewLogKeepsTheUnexecutedBlocksOfTheFormerOne(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		log := startSequencer(t)
		require.NoError(t, log.AppendBlocks(t.Context(), 0, 4))
		abandonTransaction(t, log, 1, "unexecuted")
		require.NoError(t, log.AppendBlocks(t.Context(), 4, 7))
		formerID := log.getStatus().GetClusterId()
		require.NoError(t, log.discardLog(t.Context()))
		require.Eventually(t, log.IsSequencer, time.Minute, time.Millisecond)
		require.NotEqual(t, formerID, log.getStatus().GetClusterId())
		require.EqualValues(t, 7, log.GetView().CommittedBlock)
		requireOnlyInputs(t, log, 5, []byte("unexecuted"))
	})
}
