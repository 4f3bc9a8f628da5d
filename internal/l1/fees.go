package l1

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// Fees are the EIP-1559 prices of a transaction, in wei per unit of gas. Their values are never modified.
type Fees struct{ Tip, Cap *big.Int }

// GetNextBaseFee returns the base fee of the block after head, by EIP-1559.
func GetNextBaseFee(head *types.Header) *big.Int {
	target := head.GasLimit / params.DefaultElasticityMultiplier
	denominator := max(target, 1) * params.DefaultBaseFeeChangeDenominator
	if head.GasUsed <= target {
		return new(big.Int).Sub(head.BaseFee, scaleWei(head.BaseFee, target-head.GasUsed, denominator))
	}
	return addWei(head.BaseFee, maxWei(scaleWei(head.BaseFee, head.GasUsed-target, denominator), big.NewInt(1)))
}

// SuggestFees returns a tip, and a cap that allows the base fee to double. The tip is the node's suggestion, but at
// most 2 gwei or a quarter of the base fee, unless head is busy with transactions that pay more.
func (c *Client) SuggestFees(ctx context.Context, head *types.Header) (Fees, error) {
	if head.BaseFee == nil {
		return Fees{}, fmt.Errorf("L1 block %d has no base fee", head.Number)
	}
	tip, err := c.SuggestGasTipCap(ctx)
	if err != nil {
		return Fees{}, fmt.Errorf("read the suggested tip: %w", err)
	}
	maxTip := getMaxUnconfirmedTip(head)
	if tip.Cmp(maxTip) > 0 && isBusy(head) {
		// Without this evidence the offer is only lower, and a block that leaves it out raises it.
		if competingTip, err := c.readCompetingTip(ctx, head); err == nil {
			maxTip = maxWei(maxTip, competingTip)
		}
	}
	return newFees(head, minWei(tip, maxTip)), nil
}

// getMaxUnconfirmedTip returns the highest tip that needs no evidence from a block.
func getMaxUnconfirmedTip(head *types.Header) *big.Int {
	return maxWei(big.NewInt(2*params.GWei), scaleWei(GetNextBaseFee(head), 1, 4))
}

// isBusy reports whether a block is so full that its tips count as the price of inclusion.
func isBusy(header *types.Header) bool {
	const busyPercent = 75
	return header.GasUsed >= header.GasLimit/100*busyPercent
}

func newFees(head *types.Header, tip *big.Int) Fees {
	return Fees{Tip: tip, Cap: addWei(scaleWei(GetNextBaseFee(head), 2, 1), tip)}
}

// readCompetingTip returns the highest tip of the cheapest quarter of the gas in head. A node's own suggestion
// averages about 20 blocks, and so follows a sudden rise too late.
func (c *Client) readCompetingTip(ctx context.Context, head *types.Header) (*big.Int, error) {
	const percentile = 25
	history, err := c.FeeHistory(ctx, 1, head.Number, []float64{percentile})
	if err != nil {
		return nil, fmt.Errorf("read the tips of L1 block %d: %w", head.Number, err)
	}
	if len(history.Reward) != 1 || len(history.Reward[0]) != 1 {
		return nil, fmt.Errorf("the L1 node reports no tips for block %d", head.Number)
	}
	return history.Reward[0][0], nil
}

// raiseFee adds an eighth, and rounds up so that even a fee of zero rises. Nodes demand a tenth for a replacement.
func raiseFee(fee *big.Int) *big.Int { return addWei(scaleWei(fee, 9, 8), big.NewInt(1)) }

// raiseTo returns the higher tip and the higher cap. minimum may be the zero value.
func (f Fees) raiseTo(minimum Fees) Fees {
	if minimum.Tip == nil {
		return f
	}
	return Fees{Tip: maxWei(f.Tip, minimum.Tip), Cap: maxWei(f.Cap, minimum.Cap)}
}

func addWei(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }

// scaleWei returns wei * numerator / denominator, rounded down.
func scaleWei(wei *big.Int, numerator, denominator uint64) *big.Int {
	product := new(big.Int).Mul(wei, new(big.Int).SetUint64(numerator))
	return product.Div(product, new(big.Int).SetUint64(denominator))
}

func minWei(a, b *big.Int) *big.Int {
	if a.Cmp(b) < 0 {
		return a
	}
	return b
}

func maxWei(a, b *big.Int) *big.Int {
	if a.Cmp(b) > 0 {
		return a
	}
	return b
}
