package l1

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/protocol"
)

// minIncludedTip is the tip in wei below which geth's default builder leaves a transaction out.
const minIncludedTip = params.GWei / 1000

// errBatchUnavailable marks an error of Batch.NewCall, which says nothing about the account, the node or other batches.
var errBatchUnavailable = errors.New("build the call")

// Batch is a list of items, of which one transaction can carry any prefix.
type Batch struct {
	// ID changes whenever a pending transaction of the batch becomes obsolete, such as with its first item.
	ID    string
	Count int
	// NewCall returns the call for the first count items, where 1 <= count <= Count.
	NewCall func(ctx context.Context, count int) (Call, error)
	// Reserve is the balance that the batch leaves for others.
	Reserve protocol.Amount
}

// NewSingleBatch returns the batch whose only item is call.
func NewSingleBatch(call Call) Batch {
	return Batch{
		ID: fmt.Sprintf("%s %x", call.To, []byte(call.Data)), Count: 1,
		NewCall: func(context.Context, int) (Call, error) { return call, nil },
	}
}

// budget is what one transaction for the block after head may use.
type budget struct {
	head *types.Header
	// fees are what the transaction offers, unless a limit below lowers them.
	fees Fees
	// replacementCap is the lowest cap that replaces the nonce's pending transaction, or zero.
	replacementCap *big.Int
	// maxFee limits the cap.
	maxFee *big.Int
	// funds limits the value plus the product of gas and cap.
	funds *big.Int
	// nodeFeeLimit limits that product unless it is nil, and gas limits the gas. Both are guesses, so neither prevents
	// a transaction with one item.
	nodeFeeLimit *big.Int
	gas          uint64
}

// draft is a transaction without a nonce and a signature.
type draft struct {
	call      Call
	itemCount int
	gas       uint64
	fees      Fees
}

// isAmsterdam reports whether the Amsterdam rules apply to a block. Only they have a slot number in the header.
func isAmsterdam(header *types.Header) bool { return header.SlotNumber != nil }

// getMaxTransactionGas returns the highest gas limit of a transaction that the block after head can include.
func getMaxTransactionGas(head *types.Header) uint64 {
	blockLimit := head.GasLimit - head.GasLimit/params.GasLimitBoundDivisor
	if isAmsterdam(head) {
		return blockLimit
	}
	return min(blockLimit, params.MaxTxGas)
}

// addGasMargin covers state that changes before inclusion. Unused gas costs nothing, but it needs funds and block
// space.
func addGasMargin(estimate uint64) uint64 {
	const maxMargin = 500_000
	return estimate + min(estimate/4, maxMargin)
}

// draftTransaction returns the largest prefix of batch that fits b. If the funds are short even for one item, it
// lowers the cap, then drops the gas margin, and then lowers the tip, down to the least that a block includes.
func (w *Wallet) draftTransaction(ctx context.Context, batch Batch, b budget) (draft, error) {
	price, err := b.getPrice()
	if err != nil {
		return draft{}, err
	}
	result, err := w.findLargestPrefix(ctx, batch, b.getBatchGas(price))
	if err != nil {
		return draft{}, err
	}

	estimate := result.gas
	value := ToWei(result.call.Value)
	lowestPrice := minWei(price, addWei(GetNextBaseFee(b.head), big.NewInt(minIncludedTip)))
	if required := addWei(value, scaleWei(lowestPrice, estimate, 1)); b.funds.Cmp(required) < 0 {
		return draft{}, w.newFundsError(b.funds, result.call.Description, required)
	}
	feeFunds := new(big.Int).Sub(b.funds, value)
	lowestCap := maxWei(price, b.replacementCap)
	gas := min(addGasMargin(estimate), getMaxTransactionGas(b.head), divideWei(feeFunds, lowestCap))
	result.gas = max(estimate, gas)

	feeCap := minWei(b.fees.Cap, b.maxFee)
	feeCap = minWei(feeCap, scaleWei(feeFunds, 1, result.gas))
	if b.nodeFeeLimit != nil {
		feeCap = minWei(feeCap, maxWei(lowestCap, scaleWei(b.nodeFeeLimit, 1, result.gas)))
	}
	result.fees = Fees{Tip: minWei(b.fees.Tip, feeCap), Cap: feeCap}
	return result, nil
}

// getPrice returns what the next block charges for a unit of gas.
func (b budget) getPrice() (*big.Int, error) {
	baseFee := GetNextBaseFee(b.head)
	if baseFee.Cmp(b.maxFee) > 0 {
		return nil, fmt.Errorf("the L1 base fee of %s exceeds the maximum fee of %s",
			ToAmount(baseFee), ToAmount(b.maxFee))
	}
	return minWei(addWei(baseFee, b.fees.Tip), b.maxFee), nil
}

// getBatchGas returns the gas that the budget can still pay for if price rises for one more block.
func (b budget) getBatchGas(price *big.Int) uint64 {
	feeCap := minWei(maxWei(raiseFee(price), b.replacementCap), b.maxFee)
	gas := min(b.gas, getMaxTransactionGas(b.head), divideWei(b.funds, feeCap))
	if b.nodeFeeLimit != nil {
		gas = min(gas, divideWei(b.nodeFeeLimit, feeCap))
	}
	return gas
}

// divideWei returns the gas that wei buys at price, limited to the gas that a transaction can have.
func divideWei(wei, price *big.Int) uint64 {
	gas := new(big.Int).Div(wei, maxWei(price, big.NewInt(1)))
	return minWei(gas, new(big.Int).SetUint64(params.MaxTxTotalGas)).Uint64()
}

// findLargestPrefix returns the most items whose estimate and margin fit maxGas, and at least one. The result's gas is
// the estimate. Each guess assumes that gas is proportional to the count, so that a few simulations suffice.
func (w *Wallet) findLargestPrefix(ctx context.Context, batch Batch, maxGas uint64) (draft, error) {
	// Invariant: best.itemCount < count <= maxCount, and more than maxCount items do not fit.
	var best draft
	for count, maxCount := 1, batch.Count; count > best.itemCount; {
		var gas uint64
		call, err := batch.NewCall(ctx, count)
		if err == nil {
			gas, err = w.EstimateGas(ctx, call)
		} else {
			err = fmt.Errorf("%w: %w", errBatchUnavailable, err)
		}
		switch {
		case err != nil && count == 1:
			return draft{}, err
		case err != nil: // An item is unavailable or invalid, or the node limits the gas of a simulation.
			maxCount = count - 1
			count = (best.itemCount + maxCount + 1) / 2
			continue
		case count == 1 || addGasMargin(gas) <= maxGas:
			best = draft{call: call, itemCount: count, gas: gas}
		default:
			maxCount = count - 1
		}
		count = min(maxCount, int(uint64(count)*maxGas/addGasMargin(gas)))
	}
	return best, nil
}
