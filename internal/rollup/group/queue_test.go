package group

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// fillQueue adds sequences of new senders until the queue refuses or shortens one, and returns their number.
func fillQueue(queue *transactionQueue, sequenceLength, transactionSize int) (senderCount int) {
	sequence := slices.Repeat([][]byte{make([]byte, transactionSize)}, sequenceLength)
	for ; ; senderCount++ {
		sender := []byte(strconv.Itoa(len(queue.bySender)))
		added, err := queue.addSubmission(
			&grouppb.Transaction{Sender: sender, Encoded: sequence[0], Following: sequence[1:]})
		if err != nil || len(added.transactions) < sequenceLength {
			return senderCount
		}
	}
}

func newQueue() *transactionQueue { return &transactionQueue{bySender: map[string]*submission{}} }

func TestSequencesLeaveHalfOfTheQueueToSingleTransactions(t *testing.T) {
	queue := newQueue()
	require.Equal(t, maxQueuedTransactions/2/MaxSequenceLength, fillQueue(queue, MaxSequenceLength, 200))
	require.Equal(t, maxQueuedTransactions/2-1, fillQueue(queue, 1, 200))
	_, err := queue.addSubmission(&grouppb.Transaction{Sender: []byte("late")})
	require.Equal(t, protocol.ReasonOverloaded, protocol.GetReason(err))
	require.Equal(t, maxQueuedBytes/chain.MaxTransactionSize, fillQueue(newQueue(), 1, chain.MaxTransactionSize))
}

func TestBlocksKeepEverySegmentWithinTheWitnessLimit(t *testing.T) {
	for blocksPerSegment, expectedCount := range map[protocol.Uint64]int{60: 1024, 3600: 18, 1 << 20: 1} {
		queue := newQueue()
		fillQueue(queue, 1, chain.MaxTransactionSize)
		_, transactions := queue.takeBlock(ComputeBlockWitnessLimit(blocksPerSegment))
		require.Len(t, transactions, expectedCount, "%d blocks per segment", blocksPerSegment)
	}
}

func TestSequenceThatExceedsABlockLeavesTheQueue(t *testing.T) {
	queue := newQueue()
	fillQueue(queue, 100, 200)
	taken, transactions := queue.takeBlock(ComputeBlockWitnessLimit(60))
	require.Len(t, taken, 11)
	require.Len(t, transactions, MaxTransactionsPerBlock)
	for len(taken) > 0 {
		taken, _ = queue.takeBlock(ComputeBlockWitnessLimit(60))
	}
	require.Zero(t, queue.transactionCount)
	require.Zero(t, queue.byteCount)
}
