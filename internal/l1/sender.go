package l1

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"arbiter/protocol"
)

const (
	// After congestedMissCount blocks had no room for a batch, batches have a quarter of a block for
	// congestedBlockCount blocks. One miss is no evidence, because that block can have been built before the batch
	// arrived.
	congestedMissCount    = 2
	congestedBlockDivisor = 4
	congestedBlockCount   = 8
	// maxReplacementOfferCount is the number of steps in which guessReplacementFees reaches its maximum tip.
	maxReplacementOfferCount = 6
)

// unlimitedFee is far above any fee seen so far. Pauses and commands are limited by their funds instead.
var unlimitedFee = protocol.NewAmount(100_000 * params.GWei)

// Sender keeps one transaction pending for each batch that the L1 state still requires. It stores nothing: its caller
// derives the batches from the contracts' state in every block, and a repeated call only reverts. So a crash, a
// reorganization and a second sender are all the same case. It is not safe for concurrent use.
//
// A transaction offers the suggested fees unless there is evidence that they are too low: the node holds a transaction
// that must be replaced, or a block has preferred higher tips. Dropped transactions, rate limits and outages are no
// such evidence, so they never raise a fee. journal/l1-sender.md has the alternatives.
type Sender struct {
	wallet *Wallet
	maxFee *big.Int
	// attempts has no nonce that the latest head has used.
	attempts map[uint64]*attempt
	// nodeFeeLimit is below a fee that the node has refused as too high, or nil.
	nodeFeeLimit *big.Int
	// congestedUntil is the first head at which a batch may have more than a quarter of a block again.
	congestedUntil uint64
}

// attempt is the state of one nonce.
type attempt struct {
	nonce uint64
	// hashes lists every transaction that a node can have accepted.
	hashes []protocol.Hash
	// signed is the last transaction that was signed, or nil.
	signed *types.Transaction
	// accepted is the last transaction that the node accepted, or nil. It has itemCount items of batchID.
	accepted  *types.Transaction
	batchID   string
	itemCount int
	// missCount is the number of blocks that had no room for a transaction of batchID.
	missCount int
	// lastMiss is the number of the last such block.
	lastMiss uint64
	// nextCheck is the first head at which accepted is compared with the batches and the fees again.
	nextCheck uint64
	// minimumFees is a guess at what replaces an unknown transaction, such as one of an earlier process.
	minimumFees Fees
	// nextRaise is the first head at which minimumFees may rise again.
	nextRaise uint64
}

// getLastHash returns the hash of the transaction that is most likely to be included. hashes must not be empty.
func (a *attempt) getLastHash() protocol.Hash {
	if a.accepted != nil {
		return a.accepted.Hash()
	}
	return a.hashes[len(a.hashes)-1]
}

// accountState is the wallet's state after head, and the fees that the node suggests.
type accountState struct {
	head    *types.Header
	nonce   uint64
	balance *big.Int
	fees    Fees
}

// NewSender returns a sender that never pays more than maxFee per unit of gas.
func NewSender(wallet *Wallet, maxFee protocol.Amount) *Sender {
	return &Sender{wallet: wallet, maxFee: ToWei(maxFee), attempts: map[uint64]*attempt{}}
}

// SendBatches gives each batch a pending transaction. batches are what the state after head requires, the most urgent
// first, and are independent of each other.
//
// At a new head, the batches take the nonces in their order, and replace what those hold. Until the next head a new
// batch only takes a later nonce, so a less urgent one delays it by one block at most. An obsolete transaction after
// the last batch blocks nothing, and is left to revert.
func (s *Sender) SendBatches(ctx context.Context, head *types.Header, batches ...Batch) error {
	batches = slices.DeleteFunc(slices.Clone(batches), func(batch Batch) bool { return s.isCurrent(head, batch) })
	if len(batches) == 0 {
		return nil
	}
	state, err := s.readAccount(ctx, head)
	if err != nil {
		return err
	}
	maps.DeleteFunc(s.attempts, func(nonce uint64, _ *attempt) bool { return nonce < state.nonce })

	var failures []error
	for _, batch := range batches {
		nonce := state.nonce
		for s.getAttempt(nonce).nextCheck > head.Number.Uint64() {
			nonce++
		}
		a := s.getAttempt(nonce)
		err := s.updateAttempt(ctx, state, a, batch)
		if errors.Is(err, ErrInsufficientFunds) && s.cancelLaterAttempts(ctx, state, nonce) {
			err = s.updateAttempt(ctx, state, a, batch)
		}
		failures = append(failures, err)
		isUnavailable := errors.Is(err, errBatchUnavailable)
		if err != nil && !isRevert(err) && !isUnavailable {
			break // The nonce stays free for this batch.
		}
		if isUnavailable && a.accepted != nil && a.batchID == batch.ID && !isUnderpriced(a.accepted, state) {
			a.nextCheck = head.Number.Uint64() + 1 // A less urgent batch must not replace a viable transaction.
		}
	}
	return errors.Join(failures...)
}

// CheckFunds returns an error unless the sender could pay for gas in the block after head.
func (s *Sender) CheckFunds(ctx context.Context, head *types.Header, purpose string, gas uint64) error {
	state, err := s.readAccount(ctx, head)
	if err != nil {
		return err
	}
	price, err := budget{head: head, fees: state.fees, maxFee: s.maxFee}.getPrice()
	if err != nil {
		return err
	}
	if required := scaleWei(price, gas, 1); state.balance.Cmp(required) < 0 {
		return s.wallet.newFundsError(state.balance, purpose, required)
	}
	return nil
}

func (s *Sender) isCurrent(head *types.Header, batch Batch) bool {
	for _, a := range s.attempts {
		if a.batchID == batch.ID && a.nextCheck > head.Number.Uint64() {
			return true
		}
	}
	return false
}

func (s *Sender) readAccount(ctx context.Context, head *types.Header) (accountState, error) {
	state := accountState{head: head}
	client := s.wallet.client
	var group errgroup.Group
	group.Go(func() (err error) {
		state.nonce, err = client.NonceAt(ctx, s.wallet.Address(), head.Number)
		return err
	})
	group.Go(func() (err error) {
		state.balance, err = client.BalanceAt(ctx, s.wallet.Address(), head.Number)
		return err
	})
	group.Go(func() (err error) {
		state.fees, err = client.SuggestFees(ctx, head)
		return err
	})
	if err := group.Wait(); err != nil {
		return accountState{}, fmt.Errorf("read the L1 account %s: %w", s.wallet.Address(), err)
	}
	return state, nil
}

func (s *Sender) getAttempt(nonce uint64) *attempt {
	if s.attempts[nonce] == nil {
		s.attempts[nonce] = &attempt{nonce: nonce}
	}
	return s.attempts[nonce]
}

// isHeld reports whether the node still has the attempt's transaction. A wrong false costs one refused replacement.
func (s *Sender) isHeld(ctx context.Context, a *attempt) bool {
	if a.accepted == nil {
		return false
	}
	_, _, err := s.wallet.client.TransactionByHash(ctx, a.accepted.Hash())
	return err == nil
}

// updateAttempt makes the node hold a transaction of batch at the attempt's nonce, with fees for the next block.
func (s *Sender) updateAttempt(ctx context.Context, state accountState, a *attempt, batch Batch) error {
	headNumber := state.head.Number.Uint64()
	if !s.isHeld(ctx, a) {
		a.accepted = nil
	}
	state.fees = s.selectFees(ctx, state, a.accepted)
	var replacementFees Fees
	if a.accepted != nil {
		// An obsolete batch says nothing about block space: another sender's copy of it can have filled the block.
		if a.batchID == batch.ID && !s.shrinkBatches(state.head, a) && !isUnderpriced(a.accepted, state) {
			a.nextCheck = headNumber + 1
			return nil
		}
		replacementFees = getReplacementFees(a.accepted)
	}

	sent, err := s.sendWithinNodeFeeLimit(ctx, state, a, batch, replacementFees)
	if !isRejectedAs(err, underpricedMessages) || headNumber < a.nextRaise {
		return err
	}

	// A refused offer costs nothing, so the search covers all tips at one head. It ends at the first accepted offer.
	a.nextRaise = headNumber + 1
	initialCap := sent.fees.Cap
	for range maxReplacementOfferCount {
		a.minimumFees = guessReplacementFees(sent.fees.Tip, initialCap, state)
		sent, err = s.sendWithinNodeFeeLimit(ctx, state, a, batch, replacementFees)
		if !isRejectedAs(err, underpricedMessages) {
			return err
		}
	}
	// No tip was sufficient, so the next search starts at the usual tip and twice the cap, which is not paid.
	a.minimumFees = Fees{Tip: new(big.Int), Cap: scaleWei(initialCap, 2, 1)}
	return err
}

// sendWithinNodeFeeLimit is sendBatch, repeated once with a lower nodeFeeLimit if the node refuses the fee as too high.
func (s *Sender) sendWithinNodeFeeLimit(
	ctx context.Context, state accountState, a *attempt, batch Batch, replacementFees Fees,
) (draft, error) {
	sent, err := s.sendBatch(ctx, state, a, batch, replacementFees)
	if !isRejectedAs(err, feeLimitMessages) {
		return sent, err
	}
	s.nodeFeeLimit = guessNodeFeeLimit(sent)
	return s.sendBatch(ctx, state, a, batch, replacementFees)
}

// selectFees returns at least the suggested fees. It outbids the latest block if that has left out pending, which may
// be nil. It only matches a busy block, which can hold the sender's own batch.
func (s *Sender) selectFees(ctx context.Context, state accountState, pending *types.Transaction) Fees {
	if pending == nil && !isBusy(state.head) {
		return state.fees
	}
	competingTip, err := s.wallet.client.readCompetingTip(ctx, state.head)
	if err != nil {
		s.wallet.Logger.Warn("using the L1 node's suggested tip", "error", err)
		return state.fees
	}
	if pending != nil {
		competingTip = raiseFee(competingTip)
	}
	return state.fees.raiseTo(newFees(state.head, minWei(competingTip, getMaxCompetingTip(state, pending))))
}

// getMaxCompetingTip limits what the tips of one block can make the sender offer, because one builder chooses them.
// The former cap is no room to outbid while the base fee is low, so a busy block that has left out pending can also
// double the tip. A lying node gains nothing by that: with a busy block, SuggestFees already accepts any tip from it.
func getMaxCompetingTip(state accountState, pending *types.Transaction) *big.Int {
	switch {
	case pending == nil:
		return state.fees.Cap
	case !isBusy(state.head):
		return pending.GasFeeCap()
	}
	tip := maxWei(maxWei(pending.GasTipCap(), state.fees.Tip), getMaxUnconfirmedTip(state.head))
	return maxWei(pending.GasFeeCap(), scaleWei(tip, 2, 1))
}

// isUnderpriced reports whether the transaction would pay the next block less than nine tenths of the usual tip.
func isUnderpriced(transaction *types.Transaction, state accountState) bool {
	headroom := new(big.Int).Sub(transaction.GasFeeCap(), GetNextBaseFee(state.head))
	return minWei(transaction.GasTipCap(), headroom).Cmp(scaleWei(state.fees.Tip, 9, 10)) < 0
}

func getReplacementFees(transaction *types.Transaction) Fees {
	return Fees{Tip: raiseFee(transaction.GasTipCap()), Cap: raiseFee(transaction.GasFeeCap())}
}

// guessReplacementFees returns the next offer after the node has refused refusedTip as underpriced. The cap exceeds
// initialCap only by an eighth plus the tip, because a higher cap shrinks the batch. The tip stops near the base fee: a
// transaction with a higher tip has a higher cap, and so is not stuck.
func guessReplacementFees(refusedTip, initialCap *big.Int, state accountState) Fees {
	baseFee := GetNextBaseFee(state.head)
	maxTip := addWei(raiseFee(baseFee), scaleWei(state.fees.Tip, 4, 1))
	minimumIncrease := maxWei(scaleWei(baseFee, 1, 16), big.NewInt(1))
	tip := minWei(addWei(scaleWei(refusedTip, 3, 2), minimumIncrease), maxTip)
	return Fees{Tip: tip, Cap: addWei(raiseFee(initialCap), tip)}
}

// guessNodeFeeLimit returns geth's default of 1 ETH, or half of the refused fee if that was already within it.
func guessNodeFeeLimit(refused draft) *big.Int {
	fee := scaleWei(refused.fees.Cap, refused.gas, 1)
	if defaultLimit := big.NewInt(params.Ether); fee.Cmp(defaultLimit) > 0 {
		return defaultLimit
	}
	return scaleWei(fee, 1, 2)
}

// shrinkBatches reports whether the attempt has a large batch for which head and an earlier block had no room, and then
// limits the next ones.
func (s *Sender) shrinkBatches(head *types.Header, a *attempt) bool {
	if a.itemCount == 1 || a.accepted.Gas() <= max(head.GasLimit-head.GasUsed, head.GasLimit/congestedBlockDivisor) {
		return false
	}
	if a.lastMiss != head.Number.Uint64() {
		a.lastMiss = head.Number.Uint64()
		a.missCount++
	}
	if a.missCount < congestedMissCount {
		return false
	}
	s.congestedUntil = head.Number.Uint64() + congestedBlockCount
	return true
}

func (s *Sender) getBatchGasLimit(head *types.Header) uint64 {
	if head.Number.Uint64() < s.congestedUntil {
		return head.GasLimit / congestedBlockDivisor
	}
	return head.GasLimit
}

// sendBatch broadcasts a new transaction for the attempt's nonce, and returns it. replacementFees is the zero
// value unless the node holds a.accepted.
func (s *Sender) sendBatch(
	ctx context.Context, state accountState, a *attempt, batch Batch, replacementFees Fees,
) (draft, error) {
	minimumFees := Fees{Tip: new(big.Int), Cap: new(big.Int)}.raiseTo(replacementFees).raiseTo(a.minimumFees)
	funds := s.getFunds(state, a.nonce, batch.Reserve)
	next, err := s.wallet.draftTransaction(ctx, batch, budget{
		head: state.head, fees: state.fees.raiseTo(minimumFees), replacementCap: minimumFees.Cap, maxFee: s.maxFee,
		funds: funds, nodeFeeLimit: s.nodeFeeLimit, gas: s.getBatchGasLimit(state.head),
	})
	switch {
	case err != nil:
		return draft{}, err
	case a.accepted == nil || next.fees.Cap.Cmp(replacementFees.Cap) >= 0:
		return next, s.broadcastDraft(ctx, state, a, batch.ID, next)
	case replacementFees.Cap.Cmp(s.maxFee) > 0:
		return draft{}, fmt.Errorf("replacing transaction %s exceeds the maximum fee of %s",
			a.accepted.Hash(), ToAmount(s.maxFee))
	default:
		purpose := fmt.Sprintf("replacing transaction %s", a.accepted.Hash())
		return draft{}, s.wallet.newFundsError(funds, purpose, scaleWei(replacementFees.Cap, next.gas, 1))
	}
}

// getFunds returns what the transaction at nonce may cost. Nodes demand that the balance covers all pending ones.
func (s *Sender) getFunds(state accountState, nonce uint64, reserve protocol.Amount) *big.Int {
	funds := new(big.Int).Sub(state.balance, ToWei(reserve))
	for _, other := range s.attempts {
		if other.nonce != nonce && other.accepted != nil {
			funds.Sub(funds, other.accepted.Cost())
		}
	}
	return maxWei(funds, new(big.Int))
}

// cancelLaterAttempts replaces the transactions after nonce with empty ones, and reports whether that has freed funds.
func (s *Sender) cancelLaterAttempts(ctx context.Context, state accountState, nonce uint64) (hasFreedFunds bool) {
	cancellation := Call{Description: "a cancellation", To: s.wallet.Address()}
	for _, a := range s.attempts {
		if a.nonce <= nonce || a.accepted == nil || a.batchID == cancellation.Description {
			continue
		}
		empty := draft{call: cancellation, itemCount: 1, gas: params.TxGas, fees: getReplacementFees(a.accepted)}
		if s.broadcastDraft(ctx, state, a, cancellation.Description, empty) == nil {
			hasFreedFunds = true
		}
	}
	return hasFreedFunds
}

// signDraft signs a repeated draft only once. An external key gives each signature another hash, so a node that holds
// the first transaction would refuse the second as underpriced, and thereby raise the tip.
func (s *Sender) signDraft(ctx context.Context, a *attempt, next draft) (_ *types.Transaction, err error) {
	last := a.signed
	if last == nil || *last.To() != next.call.To || !bytes.Equal(last.Data(), next.call.Data) ||
		ToAmount(last.Value()) != next.call.Value || last.Gas() != next.gas ||
		last.GasTipCap().Cmp(next.fees.Tip) != 0 || last.GasFeeCap().Cmp(next.fees.Cap) != 0 {
		a.signed, err = s.wallet.SignTransaction(ctx, next.call, a.nonce, next.gas, next.fees)
	}
	return a.signed, err
}

func (s *Sender) broadcastDraft(ctx context.Context, state accountState, a *attempt, batchID string, next draft) error {
	transaction, err := s.signDraft(ctx, a, next)
	if err != nil {
		return err
	}
	err = s.wallet.client.SendTransaction(ctx, transaction)
	// A load balancer can pass a transaction to one node, and answer with any error of another.
	if !slices.Contains(a.hashes, transaction.Hash()) {
		a.hashes = append(a.hashes, transaction.Hash())
	}
	if err != nil && !isRejectedAs(err, alreadyKnownMessages) {
		return fmt.Errorf("send %s: %w", next.call.Description, err)
	}
	if a.batchID != batchID {
		a.missCount = 0
	}
	a.accepted = transaction
	a.batchID = batchID
	a.itemCount = next.itemCount
	a.nextCheck = state.head.Number.Uint64() + 1
	a.minimumFees = Fees{}
	s.wallet.Logger.Info("sent an L1 transaction", "call", next.call.Description, "item_count", next.itemCount,
		"hash", transaction.Hash(), "nonce", a.nonce, "tip_wei", next.fees.Tip, "fee_cap_wei", next.fees.Cap)
	return nil
}
