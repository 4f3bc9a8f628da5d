// Package withdrawalload starts many withdrawals on the reference rollup, through its public API.
package withdrawalload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

const (
	// workerCount calls are in flight, which fills the half of the sequencer's queue that sequences may use.
	workerCount      = 4
	sendersPerWorker = 1024
	// UserCount is the number of targets. Like the senders, they are drawn by Zipf's law.
	UserCount    = 4_000_000
	zipfExponent = 1.1
	// zipfOffset gives the busiest of a worker's senders about 3% of its transactions.
	zipfOffset = 8
	// MaxValue is the largest value of a withdrawal, in wei.
	MaxValue      = 1000
	retryInterval = 100 * time.Millisecond
	// retryTimeout ends the retries of one call.
	retryTimeout = 2 * time.Minute
)

// Options describes a load.
type Options struct {
	// URLs are the rollup nodes. The calls are spread over them, and move to the next one after a failure.
	URLs    []string
	ChainID protocol.Uint64
	// Funder pays the senders 4,096 × MaxValue × (Count/4 + 1) wei, which is about 1e12 for a million withdrawals.
	Funder *protocol.Signer
	// Seed determines the senders and the withdrawals. A chain takes each seed once.
	Seed  uint64
	Count int
	// Rate, if it is positive, sends that many withdrawals a second as wallets do: each in a call of
	// eth_sendRawTransaction, and the senders in turn. It should be below half of the number of senders.
	Rate int
}

// Withdrawal is a withdrawal that a block holds.
type Withdrawal struct {
	TransactionHash protocol.Hash
	Sender, Target  protocol.Address
	Value           protocol.Amount
	// Latency is set only with a Rate. It is the time from the scheduled call until its success.
	Latency time.Duration
}

// GetUser returns the address of the target with a rank below UserCount. Rank 0 is the busiest.
func GetUser(rank uint64) protocol.Address {
	return common.BytesToAddress(crypto.Keccak256(binary.BigEndian.AppendUint64(nil, rank)))
}

// Run funds the senders, and returns once blocks hold all Count withdrawals. A block takes 1,024, so the chain must
// produce at least Count/1,024 more blocks, and in practice twice as many.
func Run(ctx context.Context, options Options) ([]Withdrawal, error) {
	workers := make([]*worker, workerCount)
	for index := range workers {
		workers[index] = newWorker(&options, index)
		defer workers[index].client.CloseIdleConnections()
	}
	if err := fundSenders(ctx, workers); err != nil {
		return nil, fmt.Errorf("fund the senders: %w", err)
	}
	withdrawals := make([]Withdrawal, options.Count)
	tasks, ctx := errgroup.WithContext(ctx)
	for index, current := range workers {
		share := withdrawals[index*options.Count/workerCount : (index+1)*options.Count/workerCount]
		send := current.sendLists
		if options.Rate > 0 {
			send = current.sendAtRate
		}
		tasks.Go(func() error { return send(ctx, share) })
	}
	return withdrawals, tasks.Wait()
}

// worker owns its senders, so that their nonces stay in order.
type worker struct {
	options     *Options
	index       int
	client      *http.Client
	targetRanks *rand.Zipf
	random      *rand.Rand
	senders     []*protocol.Signer
	nonces      []protocol.Uint64
}

func newWorker(options *Options, index int) *worker {
	w := &worker{options: options, index: index, random: rand.New(rand.NewPCG(options.Seed, uint64(index)))}
	w.targetRanks = rand.NewZipf(w.random, zipfExponent, zipfOffset, UserCount-1)
	w.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: sendersPerWorker}}
	for senderIndex := range min(sendersPerWorker, options.Count/workerCount+1) {
		key := crypto.Keccak256(fmt.Appendf(nil, "sender %d %d %d", options.Seed, index, senderIndex))
		w.senders = append(w.senders, protocol.NewSigner(crypto.ToECDSAUnsafe(key)))
	}
	w.nonces = make([]protocol.Uint64, len(w.senders))
	return w
}

func fundSenders(ctx context.Context, workers []*worker) error {
	first := workers[0]
	options := first.options
	var nonce protocol.Uint64
	err := first.retryCall(ctx, 0, func(connection *rpc.Client) error {
		return connection.CallContext(ctx, &nonce, "eth_getTransactionCount", options.Funder.Address(), "latest")
	})
	value := big.NewInt(int64(MaxValue * (options.Count/workerCount + 1)))
	chainID := new(big.Int).SetUint64(uint64(options.ChainID))
	for index := 0; err == nil && index < len(workers); index++ {
		var payments types.Transactions
		for _, sender := range workers[index].senders {
			payment, err := opstack.SignTransaction(ctx, options.Funder,
				&types.DynamicFeeTx{ChainID: chainID, Nonce: uint64(nonce), To: new(sender.Address()), Value: value})
			if err != nil {
				return err
			}
			payments = append(payments, payment)
			nonce++
		}
		err = first.sendTransactions(ctx, payments)
	}
	return err
}

// signWithdrawal returns the next withdrawal of the sender with an index.
func (w *worker) signWithdrawal(senderIndex uint64) (*types.Transaction, Withdrawal) {
	sender, target := w.senders[senderIndex], GetUser(w.targetRanks.Uint64())
	value := protocol.NewAmount(1 + w.random.Uint64N(MaxValue))
	transaction := opstack.SignWithdrawal(sender, w.options.ChainID, w.nonces[senderIndex], target, value)
	w.nonces[senderIndex]++
	return transaction,
		Withdrawal{TransactionHash: transaction.Hash(), Sender: sender.Address(), Target: target, Value: value}
}

// sendAtRate fills withdrawals, in an open loop.
func (w *worker) sendAtRate(ctx context.Context, withdrawals []Withdrawal) error {
	calls, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for index := range withdrawals {
		var transaction *types.Transaction
		transaction, withdrawals[index] = w.signWithdrawal(uint64(index % len(w.senders)))
		due := start.Add(time.Duration(index) * workerCount * time.Second / time.Duration(w.options.Rate))
		service.Sleep(ctx, time.Until(due))
		calls.Go(func() error {
			encoded, err := transaction.MarshalBinary()
			if err != nil {
				return err
			}
			defer func() { withdrawals[index].Latency = time.Since(due) }()
			return w.retryCall(ctx, index, func(connection *rpc.Client) error {
				return connection.CallContext(ctx, nil, "eth_sendRawTransaction", hexutil.Bytes(encoded))
			})
		})
	}
	return calls.Wait()
}

// sendLists fills withdrawals. It signs each list while the previous one is in flight.
func (w *worker) sendLists(ctx context.Context, withdrawals []Withdrawal) error {
	senderRanks := rand.NewZipf(w.random, zipfExponent, zipfOffset, uint64(len(w.senders)-1))
	var call errgroup.Group
	for list := range slices.Chunk(withdrawals, rollup.MaxSentTransactions) {
		transactions := make(types.Transactions, len(list))
		for index := range list {
			transactions[index], list[index] = w.signWithdrawal(senderRanks.Uint64())
		}
		if err := call.Wait(); err != nil {
			return err
		}
		call.Go(func() error { return w.sendTransactions(ctx, transactions) })
	}
	return call.Wait()
}

// sendTransactions returns nil once blocks hold all transactions.
func (w *worker) sendTransactions(ctx context.Context, transactions types.Transactions) (err error) {
	pending := make([]hexutil.Bytes, len(transactions))
	for index, transaction := range transactions {
		if pending[index], err = transaction.MarshalBinary(); err != nil {
			return err
		}
	}
	return w.retryCall(ctx, w.index, func(connection *rpc.Client) error {
		var results []rollup.SendResult
		if err := connection.CallContext(ctx, &results, "rollup_sendTransactions", pending); err != nil {
			return err
		}
		if len(results) != len(pending) {
			return fmt.Errorf("the node returned %d results, expected %d", len(results), len(pending))
		}
		var failed []hexutil.Bytes
		var failure error
		for index, result := range results {
			if result.Error != "" {
				failed = append(failed, pending[index])
				failure = fmt.Errorf("transaction %s: %s", result.Hash, result.Error)
			}
		}
		pending = failed
		return failure
	})
}

// retryCall begins with the node at urlIndex, modulo their number.
func (w *worker) retryCall(ctx context.Context, urlIndex int, call func(*rpc.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	return service.WaitUntil(ctx, retryInterval, func() error {
		connection, err := rpc.DialOptions(ctx, w.options.URLs[urlIndex%len(w.options.URLs)],
			rpc.WithHTTPClient(w.client))
		if err == nil {
			defer connection.Close()
			err = call(connection)
		}
		urlIndex++
		return err
	})
}
