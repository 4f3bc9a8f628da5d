package backup

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/l1"
	"arbiter/internal/node/replica"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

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
		record.Deposits = appendRemainingItems(record.Deposits, plan.Archive.GetDeposits)
		record.Payouts = appendRemainingItems(record.Payouts, plan.Archive.GetPayouts)
		sequence := plan.Summary.SubmissionCount
		if count := len(record.Payouts); count > 0 {
			sequence = max(sequence, record.Payouts[count-1].Sequence)
		}
		// A lost payout can precede the deposits that a bridge recorded last, so those are taken from L1 as well.
		isLater := func(deposit protocol.DepositRecord) bool { return deposit.Sequence > sequence }
		record.Deposits = slices.DeleteFunc(record.Deposits, isLater)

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
			return fmt.Errorf("the vault's %d payouts differ from those of the source or a bridge", state.PayoutCount)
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

// appendLostPayouts reconstructs an order of deposits and payouts, which L1 does not record. Each payout is a known
// share of its source's balance, so the deposits that bring that share to its amount must precede it.
func appendLostPayouts(
	domain *protocol.Domain, record *protocol.BridgeRecord, sequence protocol.Uint64,
	deposits []l1.Deposit, payouts []protocol.Payout,
) error {
	balances := sumBalances(record)
	for index, payout := range payouts {
		for !isFunded(domain, balances[payout.Source], payouts[index:]) {
			if len(deposits) == 0 {
				return fmt.Errorf("the L1 node has not finalized the deposits that fund payout %d", payout.Number)
			}
			deposit := deposits[0]
			deposits = deposits[1:]
			sequence++
			entry := protocol.DepositRecord{Number: deposit.Number, Deposit: deposit.ToDeposit(), Sequence: sequence}
			record.Deposits = append(record.Deposits, entry)
			balances[deposit.Account], _ = balances[deposit.Account].Add(deposit.Amount)
		}
		switch count := len(record.Payouts); {
		case payout.Kind == protocol.PayoutRefund: // It shares the sequence of its deposit.
			payout.Sequence = record.Deposits[len(record.Deposits)-1].Sequence
		case count > 0 && record.Payouts[count-1].Kind == protocol.PayoutReward: // It is the rest of that forfeit.
			payout.Sequence = record.Payouts[count-1].Sequence
		default:
			sequence++
			payout.Sequence = sequence
		}
		record.Payouts = append(record.Payouts, payout)
		balances[payout.Source] = balances[payout.Source].Sub(payout.Amount)
	}
	return nil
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
