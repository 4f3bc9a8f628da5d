package l1

import (
	"context"
	"fmt"

	"arbiter/client"
	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// Ledger is the part of the arbiter's API that AuditVault reads. *client.Client implements it.
type Ledger interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetPayouts(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Payout], error)
}

// AuditVault compares the vault with the arbiter's ledger, and returns a description of each violation: a credited
// deposit that the vault lacks, a payout on L1 that the arbiter lacks, or a balance that does not cover the ledger.
func (c *Contracts) AuditVault(ctx context.Context, arbiter Ledger) (violations []string, err error) {
	// Deposits reach L1 first and payouts reach the arbiter first, so this order of reads is consistent under load.
	summary, err := arbiter.GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	state, err := c.GetVaultState(ctx)
	if err != nil {
		return nil, err
	}
	payoutHash, err := hashPayouts(ctx, arbiter, protocol.Uint64(state.PayoutCount))
	if err != nil {
		return nil, err
	}

	if uint64(summary.DepositCount) > state.DepositCount {
		violations = append(violations, fmt.Sprintf("the arbiter has credited %d deposits, but the L1 node knows %d",
			summary.DepositCount, state.DepositCount))
	} else {
		depositHash, err := Read(ctx, c.Vault,
			bindings.Vault.PackGetDepositHash(toBig(summary.DepositCount)), bindings.Vault.UnpackGetDepositHash)
		if err != nil {
			return nil, err
		}
		if depositHash != summary.DepositHash {
			violations = append(violations, fmt.Sprintf("the arbiter's %d deposits differ from the vault's",
				summary.DepositCount))
		}
	}
	if payoutHash != state.PayoutHash {
		violations = append(violations, fmt.Sprintf("the vault's %d credited payouts differ from the arbiter's",
			state.PayoutCount))
	}
	assets, _ := state.Balance.Add(state.Claimed)
	liabilities, _ := summary.Ledger.Held.Add(summary.Ledger.Paid)
	if assets.Cmp(liabilities) < 0 {
		violations = append(violations, fmt.Sprintf("the vault holds %s and has sent %s, less than %s held and %s paid",
			state.Balance, state.Claimed, summary.Ledger.Held, summary.Ledger.Paid))
	}
	return violations, nil
}

// hashPayouts returns the hash chain of the arbiter's first count payouts, or of all if it has fewer.
func hashPayouts(ctx context.Context, arbiter Ledger, count protocol.Uint64) (hash protocol.Hash, err error) {
	for payout, err := range client.IterateItems(ctx, arbiter.GetPayouts, 1) {
		if err != nil || payout.Number > count {
			return hash, err
		}
		hash = protocol.ChainPayout(hash, payout)
	}
	return hash, nil
}
