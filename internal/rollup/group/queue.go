package group

import (
	"sync"

	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

const (
	// MaxTransactionsPerBlock limits the transactions that the sequencer offers to a block. Execution has no limit.
	MaxTransactionsPerBlock = 1024
	// MaxSequenceLength limits the transactions that one sender has in the queue.
	MaxSequenceLength = 256
	// maxQueuedTransactions and maxQueuedBytes limit the queue, and so a batch. Senders with several transactions get
	// only half of each, so that few of them cannot exclude the others.
	maxQueuedTransactions = 8 * MaxTransactionsPerBlock
	maxQueuedBytes        = 4 << 20
	// trieNodeAllowance is the size of the trie nodes that a transaction is assumed to add to its segment's witness.
	trieNodeAllowance = 4096
)

// ComputeBlockWitnessLimit returns the Options.BlockWitnessLimit with which a segment's signed transactions take at
// most half of chain.MaxWitnessSize.
func ComputeBlockWitnessLimit(blocksPerSegment protocol.Uint64) int {
	return chain.MaxWitnessSize / 2 / int(blocksPerSegment)
}

// submission is one sender's consecutive transactions in the queue. block and err are valid once done is closed.
type submission struct {
	sender       string
	transactions [][]byte
	done         chan struct{}
	block        uint64
	err          error
}

func countBytes(transactions [][]byte) (byteCount int) {
	for _, encoded := range transactions {
		byteCount += len(encoded)
	}
	return byteCount
}

// transactionQueue holds at most one submission of each sender, from its arrival until its batch has a result. That
// also holds if its caller has left, so that one account cannot fill the queue. It is safe for concurrent use.
type transactionQueue struct {
	mutex    sync.Mutex
	waiting  []*submission
	bySender map[string]*submission
	// transactionCount and byteCount cover waiting.
	transactionCount, byteCount int
}

// addSubmission returns the sender's submission, which can be an earlier one, or have only the first transaction.
func (q *transactionQueue) addSubmission(request *grouppb.Transaction) (*submission, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sender := string(request.GetSender())
	if earlier := q.bySender[sender]; earlier != nil {
		return earlier, nil
	}
	following := request.GetFollowing()
	transactions := append([][]byte{request.GetEncoded()}, following[:min(len(following), MaxSequenceLength-1)]...)
	if !q.canHold(transactions, 2) {
		transactions = transactions[:1]
	}
	if !q.canHold(transactions, 1) {
		return nil, protocol.Errorf(protocol.ReasonOverloaded,
			"%d transactions are waiting for a block; retry", q.transactionCount)
	}
	added := &submission{sender: sender, transactions: transactions, done: make(chan struct{})}
	q.waiting = append(q.waiting, added)
	q.bySender[sender] = added
	q.transactionCount += len(transactions)
	q.byteCount += countBytes(transactions)
	return added, nil
}

// canHold reports whether the queue stays within 1/divisor of its limits with transactions.
func (q *transactionQueue) canHold(transactions [][]byte, divisor int) bool {
	return q.transactionCount+len(transactions) <= maxQueuedTransactions/divisor &&
		q.byteCount+countBytes(transactions) <= maxQueuedBytes/divisor
}

// takeBlock removes the oldest submissions that fill a block, and returns them with the block's transactions. It takes
// at least one transaction. The last submission can lose its later transactions, which its node then sends again.
func (q *transactionQueue) takeBlock(witnessLimit int) (taken []*submission, transactions [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.waiting) > 0 {
		next := q.waiting[0]
		for index, encoded := range next.transactions {
			witnessLimit -= len(encoded) + trieNodeAllowance
			if len(transactions) == MaxTransactionsPerBlock || (witnessLimit < 0 && len(transactions) > 0) {
				return taken, transactions
			}
			if index == 0 {
				taken, q.waiting = append(taken, next), q.waiting[1:]
				q.transactionCount -= len(next.transactions)
				q.byteCount -= countBytes(next.transactions)
			}
			transactions = append(transactions, encoded)
		}
	}
	return taken, transactions
}

func (q *transactionQueue) takeAll() (taken []*submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken, q.waiting, q.transactionCount, q.byteCount = q.waiting, nil, 0, 0
	return taken
}

func (q *transactionQueue) completeSubmissions(taken []*submission, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queued := range taken {
		delete(q.bySender, queued.sender)
		queued.err = err
		close(queued.done)
	}
}
