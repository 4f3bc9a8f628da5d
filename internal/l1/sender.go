package l1

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/protocol"
)

const (
	// resubmitBlockCount is the number of blocks after which a transaction that is still pending gets higher fees.
	// Counting blocks instead of time keeps a halted chain or a lagging node from raising them.
	resubmitBlockCount = 2
	// Nodes require 10% more to replace a transaction, and the base fee rises by at most 12.5% a block.
	stuckFeeIncreasePercent = 25
	// unknownFeeIncreasePercent applies while a transaction with unknown fees occupies the nonce.
	unknownFeeIncreasePercent = 100
)

// Sender keeps transactions pending for the calls that the L1 state still requires. It stores nothing and tracks no
// receipts: its caller derives the calls from the contracts' state in every block, and a repeated call only reverts.
// So a crash, a reorganization and a second sender are all the same case. It is not safe for concurrent use.
type Sender struct {
	wallet *Wallet
	maxFee *big.Int
	logger *slog.Logger
	// attempts[i] has the nonce firstNonce + i.
	attempts   []attempt
	firstNonce uint64
}

// attempt is the latest transaction for one nonce.
type attempt struct {
	description string
	// minimumFees is what the next transaction must pay to replace the pending one.
	minimumFees Fees
	// resubmitBlock is the first head at which the nonce gets another transaction. It is 0 until one is accepted.
	resubmitBlock uint64
}

// NewSender returns a sender that never pays more than maxFee per unit of gas.
func NewSender(wallet *Wallet, maxFee protocol.Amount, logger *slog.Logger) *Sender {
	return &Sender{wallet: wallet, maxFee: ToWei(maxFee), logger: logger}
}

// SendCalls broadcasts each call that has no pending transaction, and replaces stuck transactions. calls are all that
// the state after head requires. They are independent of each other and have distinct descriptions.
func (s *Sender) SendCalls(ctx context.Context, head *types.Header, calls []Call) error {
	nonce, err := s.wallet.client.NonceAt(ctx, s.wallet.Address(), head.Number)
	if err != nil {
		return fmt.Errorf("read the nonce: %w", err)
	}
	s.removeIncludedAttempts(nonce)
	s.removeUnsentAttempts(calls)

	var failures []error
	for index := range s.attempts {
		if head.Number.Uint64() >= s.attempts[index].resubmitBlock {
			failures = append(failures, s.resubmitAttempt(ctx, head, index, calls))
		}
	}
	for _, call := range calls {
		if slices.ContainsFunc(s.attempts, func(a attempt) bool { return a.description == call.Description }) {
			continue
		}
		gas, err := s.wallet.EstimateGas(ctx, call)
		if err == nil {
			noFees := Fees{Tip: new(big.Int), Cap: new(big.Int)}
			s.attempts = append(s.attempts, attempt{description: call.Description, minimumFees: noFees})
			err = s.broadcastAttempt(ctx, head, len(s.attempts)-1, call, gas)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// removeIncludedAttempts keeps the attempts from nonce on. If a reorganization has lowered the nonce, it keeps none.
func (s *Sender) removeIncludedAttempts(nonce uint64) {
	removedCount := uint64(len(s.attempts))
	if nonce >= s.firstNonce {
		removedCount = min(removedCount, nonce-s.firstNonce)
	}
	s.attempts = s.attempts[removedCount:]
	s.firstNonce = nonce
}

// removeUnsentAttempts removes the last attempts if they are obsolete and no node has accepted them.
func (s *Sender) removeUnsentAttempts(calls []Call) {
	for index, last := range slices.Backward(s.attempts) {
		isRequired := slices.ContainsFunc(calls, func(call Call) bool { return call.Description == last.description })
		if isRequired || last.resubmitBlock > 0 {
			return
		}
		s.attempts = s.attempts[:index]
	}
}

// resubmitAttempt sends the current form of the attempt's call. If that is obsolete or would revert, it sends an empty
// transaction instead, because the nonce blocks all later ones.
func (s *Sender) resubmitAttempt(ctx context.Context, head *types.Header, index int, calls []Call) error {
	var estimateError error
	for _, call := range calls {
		if call.Description != s.attempts[index].description {
			continue
		}
		var gas uint64
		gas, estimateError = s.wallet.EstimateGas(ctx, call)
		if estimateError == nil {
			return s.broadcastAttempt(ctx, head, index, call, gas)
		}
		if !isRevert(estimateError) {
			return estimateError
		}
	}
	cancellation := Call{Description: "a cancellation", To: s.wallet.Address()}
	gas, err := s.wallet.EstimateGas(ctx, cancellation)
	if err == nil {
		err = s.broadcastAttempt(ctx, head, index, cancellation, gas)
	}
	return errors.Join(estimateError, err)
}

func (s *Sender) broadcastAttempt(ctx context.Context, head *types.Header, index int, call Call, gas uint64) error {
	attempt := &s.attempts[index]
	nonce := s.firstNonce + uint64(index)
	if head.BaseFee != nil && head.BaseFee.Cmp(s.maxFee) > 0 {
		return fmt.Errorf("%s waits, because the L1 base fee of %s exceeds the maximum fee of %s",
			call.Description, ToAmount(head.BaseFee), ToAmount(s.maxFee))
	}
	fees, err := s.wallet.client.SuggestFees(ctx, head)
	if err != nil {
		return err
	}
	fees.Cap = clampFee(fees.Cap, attempt.minimumFees.Cap, s.maxFee)
	fees.Tip = clampFee(fees.Tip, attempt.minimumFees.Tip, fees.Cap)

	hash, err := s.wallet.Broadcast(ctx, call, nonce, gas, fees)
	if err != nil {
		// Nodes word their rejections differently, so the pending nonce tells whether this was a replacement.
		if isRejection(err) && s.isNonceOccupied(ctx, nonce) {
			attempt.minimumFees = increaseFees(fees, unknownFeeIncreasePercent)
		}
		return err
	}
	attempt.minimumFees = increaseFees(fees, stuckFeeIncreasePercent)
	attempt.resubmitBlock = head.Number.Uint64() + resubmitBlockCount
	s.logger.Info("sent an L1 transaction",
		"call", call.Description, "hash", hash, "nonce", nonce, "tip_wei", fees.Tip, "fee_cap_wei", fees.Cap)
	return nil
}

func (s *Sender) isNonceOccupied(ctx context.Context, nonce uint64) bool {
	pendingNonce, err := s.wallet.client.PendingNonceAt(ctx, s.wallet.Address())
	return err == nil && pendingNonce > nonce
}

// increaseFees rounds up, so that even a fee of zero rises.
func increaseFees(fees Fees, percent int64) Fees {
	increase := func(fee *big.Int) *big.Int {
		scaled := new(big.Int).Mul(fee, big.NewInt(100+percent))
		scaled.Div(scaled, big.NewInt(100))
		return scaled.Add(scaled, big.NewInt(1))
	}
	return Fees{Tip: increase(fees.Tip), Cap: increase(fees.Cap)}
}

// clampFee returns fee, raised to minimum and then lowered to maximum.
func clampFee(fee, minimum, maximum *big.Int) *big.Int {
	raised := slices.MaxFunc([]*big.Int{fee, minimum}, (*big.Int).Cmp)
	return slices.MinFunc([]*big.Int{raised, maximum}, (*big.Int).Cmp)
}
