package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/l1"
	"arbiter/internal/node/replica"
	"arbiter/internal/ops/governance"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

var errPayoutsDiffer = errors.New("payouts differ from those of the source or a bridge")

// Vault is the part of *l1.Contracts that a restore reads.
type Vault interface {
	GetProgress(ctx context.Context, block *big.Int) (l1.Progress, error)
	GetVaultState(ctx context.Context) (l1.VaultState, error)
	ListFinalizedDeposits(ctx context.Context, skipCount protocol.Uint64) ([]l1.Deposit, error)
	ListCreditedPayouts(ctx context.Context, first, last protocol.Uint64) ([]protocol.Payout, error)
}

// RestorePlan is what a restore knows before it reconciles the source with the record.
type RestorePlan struct {
	// Archive and Summary are the source's state.
	Archive tournament.Archive
	Summary protocol.Summary
	// OldVoters are the source's, and NewVoters the restored cluster's.
	OldVoters, NewVoters []replica.Member
	// UsedSigners may have signed since the source, in the lost cluster or in that of an earlier restore.
	UsedSigners []protocol.Address
}

// RecordExtender appends to record what neither it nor the source's state has.
type RecordExtender func(record *protocol.BridgeRecord, plan RestorePlan) error

// NewVaultExtender returns an extender that adds the payouts which the vault has credited, and the deposits that fund
// them. A cluster that lacked one would make other payouts in its place, and the vault would refuse them all for good.
func NewVaultExtender(ctx context.Context, domain *protocol.Domain, vault Vault) RecordExtender {
	return func(record *protocol.BridgeRecord, plan RestorePlan) error {
		if err := checkOldCertificatesAreVoid(ctx, vault, plan); err != nil {
			return err
		}
		mergeSourceLedger(domain, record, plan)
		sequence := plan.Summary.SubmissionCount
		if count := len(record.Payouts); count > 0 {
			sequence = max(sequence, record.Payouts[count-1].Sequence)
		}
		state, err := vault.GetVaultState(ctx)
		if err != nil {
			return err
		}
		firstLost := protocol.Uint64(len(record.Payouts) + 1)
		payouts, payoutsError := vault.ListCreditedPayouts(ctx, firstLost, protocol.Uint64(state.PayoutCount))
		deposits, depositsError := vault.ListFinalizedDeposits(ctx, protocol.Uint64(len(record.Deposits)))
		err = errors.Join(payoutsError, depositsError)
		if err == nil {
			err = appendLostPayouts(domain, record, sequence, deposits, payouts)
		}
		if err != nil {
			return err
		}
		var hash protocol.Hash
		for _, payout := range record.Payouts[:state.PayoutCount] {
			hash = protocol.ChainPayout(hash, payout)
		}
		if hash != state.PayoutHash {
			return fmt.Errorf("the vault's %d %w", state.PayoutCount, errPayoutsDiffer)
		}
		return nil
	}
}

// checkOldCertificatesAreVoid ensures that the vault's list of payouts is complete. Anyone can hold a certificate of
// the lost cluster, and could otherwise deliver it after the restore.
func checkOldCertificatesAreVoid(ctx context.Context, vault Vault, plan RestorePlan) error {
	progress, err := vault.GetProgress(ctx, big.NewInt(rpc.FinalizedBlockNumber.Int64()))
	if err != nil {
		return err
	}
	oldSigners := listSigners(plan.OldVoters)
	newSigners := listSigners(plan.NewVoters)
	isOldSigner := func(signer protocol.Address) bool { return slices.Contains(oldSigners, signer) }
	switch {
	case slices.ContainsFunc(newSigners, isOldSigner):
		return errors.New("the old keys' payout certificates are still valid: give each replica a new key " +
			"with `arbiter init --replace-signers`, and follow its steps")
	case len(governance.Subtract(newSigners, plan.UsedSigners)) < len(newSigners):
		return errors.New("the lost cluster or an earlier restore may have used these keys, whose payout " +
			"certificates are still valid: follow `arbiter init --replace-signers`, or pass --never-started if no " +
			"replica has run with them")
	case !protocol.AreSignersEqual(progress.Signers, newSigners):
		return fmt.Errorf("the finalized L1 block has the signers %v: run `arbiter l1 signers` with the new keys, "+
			"and wait until its transaction is finalized", progress.Signers)
	}
	return nil
}

// appendRemainingItems appends the items of a numbered list that follow those in items.
func appendRemainingItems[T any](items []T, getPage func(protocol.Uint64, int) protocol.Page[T]) []T {
	for {
		page := getPage(protocol.Uint64(len(items)+1), protocol.MaxPageSize)
		items = append(items, page.Items...)
		if page.Next == nil {
			return items
		}
	}
}

// ledgerBuilder reconstructs an order of deposits and payouts, which L1 does not record. Each item gets the lowest
// sequence that it can have had, so a recorded deposit keeps its own.
type ledgerBuilder struct {
	record *protocol.BridgeRecord
	// sequence is that of the last item in record.
	sequence protocol.Uint64
	balances map[protocol.Address]protocol.Amount
	// deposits follow those in record. The recorded ones come first, and the others have Sequence 0.
	deposits []protocol.DepositRecord
}

// appendLostPayouts adds payouts after sequence. Each is a known share of its source's balance, so the deposits that
// bring that share to its amount must precede it. deposits follow the last recorded one.
func appendLostPayouts(
	domain *protocol.Domain, record *protocol.BridgeRecord, sequence protocol.Uint64,
	deposits []l1.Deposit, payouts []protocol.Payout,
) error {
	b := &ledgerBuilder{record: record, sequence: sequence}
	// A lost payout can precede the deposits that a bridge recorded last.
	isLater := func(deposit protocol.DepositRecord) bool { return deposit.Sequence > sequence }
	if index := slices.IndexFunc(record.Deposits, isLater); index >= 0 {
		b.deposits = slices.Clone(record.Deposits[index:])
		record.Deposits = record.Deposits[:index]
	}
	for _, deposit := range deposits {
		b.deposits = append(b.deposits, protocol.DepositRecord{Number: deposit.Number, Deposit: deposit.ToDeposit()})
	}
	b.balances = sumBalances(record)
	for index, payout := range payouts {
		for !isFunded(domain, b.balances[payout.Source], payouts[index:]) {
			if len(b.deposits) == 0 {
				return fmt.Errorf("the L1 node has not finalized the deposits that fund payout %d", payout.Number)
			}
			b.appendDeposit()
		}
		b.appendPayout(payout, findTreasurySequence(domain, record.Governance, b.sequence+1, payouts[index:]))
	}
	b.skipToSequence(math.MaxUint64)
	return nil
}

func (b *ledgerBuilder) appendDeposit() {
	deposit := b.deposits[0]
	b.deposits = b.deposits[1:]
	b.sequence = max(b.sequence+1, deposit.Sequence)
	deposit.Sequence = b.sequence
	b.record.Deposits = append(b.record.Deposits, deposit)
	b.balances[deposit.Account], _ = b.balances[deposit.Account].Add(deposit.Amount)
}

// skipToSequence moves to the first unused sequence from minimum on, and appends the recorded deposits before it.
func (b *ledgerBuilder) skipToSequence(minimum protocol.Uint64) {
	for len(b.deposits) > 0 && b.deposits[0].Sequence != 0 && b.deposits[0].Sequence <= max(minimum, b.sequence+1) {
		b.appendDeposit()
	}
	b.sequence = max(minimum, b.sequence+1)
}

func (b *ledgerBuilder) appendPayout(payout protocol.Payout, minSequence protocol.Uint64) {
	count := len(b.record.Payouts)
	// A refund shares the sequence of its deposit, and the rest of a forfeit that of the reward.
	followsReward := count > 0 && b.record.Payouts[count-1].Kind == protocol.PayoutReward
	if payout.Kind != protocol.PayoutRefund && !followsReward {
		b.skipToSequence(minSequence)
	}
	b.recordPayout(payout)
}

// recordPayout appends payout at the current sequence.
func (b *ledgerBuilder) recordPayout(payout protocol.Payout) {
	payout.Sequence = b.sequence
	b.record.Payouts = append(b.record.Payouts, payout)
	b.balances[payout.Source] = b.balances[payout.Source].Sub(payout.Amount)
}

// findTreasurySequence returns the first sequence from first on at which history has the treasury of the forfeit that
// starts payouts. It returns first if there is no such forfeit or sequence.
func findTreasurySequence(
	domain *protocol.Domain, history []protocol.GovernanceRecord, first protocol.Uint64, payouts []protocol.Payout,
) protocol.Uint64 {
	payout := payouts[0]
	if payout.Kind == protocol.PayoutReward && len(payouts) > 1 {
		payout = payouts[1]
	}
	if payout.Kind != protocol.PayoutTreasury || domain.FindParametersAt(history, first).Treasury == payout.Recipient {
		return first
	}
	for index := range history {
		action := &history[index]
		if action.Change != nil && action.Change.Treasury == payout.Recipient &&
			action.Effect != nil && action.Effect.FromSequence > first {
			return action.Effect.FromSequence
		}
	}
	return first
}

// isFunded reports whether a balance is high enough to yield the first of the payouts.
func isFunded(domain *protocol.Domain, balance protocol.Amount, payouts []protocol.Payout) bool {
	required := payouts[0].Amount
	switch {
	case payouts[0].Kind != protocol.PayoutReward:
	case len(payouts) > 1: // The treasury's part follows, and gives the exact balance.
		required, _ = required.Add(payouts[1].Amount)
	default:
		balance = balance.Percent(uint64(domain.ProverSharePercent))
	}
	return balance.Cmp(required) >= 0
}

func sumBalances(record *protocol.BridgeRecord) map[protocol.Address]protocol.Amount {
	balances := map[protocol.Address]protocol.Amount{}
	for _, deposit := range record.Deposits {
		balances[deposit.Account], _ = balances[deposit.Account].Add(deposit.Amount)
	}
	for _, payout := range record.Payouts {
		balances[payout.Source] = balances[payout.Source].Sub(payout.Amount)
	}
	return balances
}
