package l1chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// workload is the users. Each payment goes to a new address, whose final balance must therefore be exactly its amount.
type workload struct {
	*run
	// isEnding makes each user finish what it has begun.
	isEnding atomic.Bool
	// portalBalance and vaultBalance precede the first payment.
	portalBalance, vaultBalance protocol.Amount
	// Each list belongs to one goroutine of runUsers.
	withdrawals, bonds []payment
	// userMutex guards the nonce of user on the rollup.
	userMutex sync.Mutex
	user      *protocol.Signer
}

type payment struct {
	recipient *protocol.Signer
	amount    protocol.Amount
	// hash is zero for a bond.
	hash protocol.Hash
	// epoch is set for a withdrawal of automaticLoad.
	epoch protocol.Uint64
}

func newWorkload(ctx context.Context, r *run) (*workload, error) {
	portalBalance, portalError := r.L1.Contracts.GetPortalBalance(ctx)
	vault, vaultError := r.L1.Contracts.GetVaultState(ctx)
	user, userError := r.GetAdminKey(deployment.UserKey).Load()
	return &workload{run: r, portalBalance: portalBalance, vaultBalance: vault.Balance, user: user},
		errors.Join(portalError, vaultError, userError)
}

func (w *workload) runUsers(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return w.withdrawFromRollup(ctx, rand.New(rand.NewPCG(w.options.Seed, 1))) })
	group.Go(func() error { return w.cycleBonds(ctx, rand.New(rand.NewPCG(w.options.Seed, 2))) })
	group.Go(func() error { return w.withdrawAutomatically(ctx, rand.New(rand.NewPCG(w.options.Seed, 3))) })
	group.Go(func() error { return w.crashFinalizers(ctx, rand.New(rand.NewPCG(w.options.Seed, 4))) })
	return group.Wait()
}

func newPayment(random *rand.Rand) payment {
	return payment{recipient: protocol.GenerateSigner(),
		amount: protocol.NewAmount(1 + random.Uint64N(params.Ether/1000))}
}

func (w *workload) withdrawFromRollup(ctx context.Context, random *rand.Rand) (err error) {
	for err == nil && !w.isEnding.Load() {
		entry := newPayment(random)
		included, startError := w.startWithdrawal(ctx, entry.recipient.Address(), entry.amount)
		if startError != nil {
			return startError
		}
		entry.hash = included.Withdrawal.Hash()
		w.withdrawals = append(w.withdrawals, entry)
		err = w.finalizeWithdrawal(ctx, entry.hash)
	}
	for _, entry := range w.withdrawals { // A reorganization can have removed a finalization.
		err = errors.Join(err, w.finalizeWithdrawal(ctx, entry.hash))
	}
	return err
}

// finalizeWithdrawal repeats `arbiter l1 finalize`, as its documentation says, until the portal has finalized.
func (w *workload) finalizeWithdrawal(ctx context.Context, hash protocol.Hash) error {
	return service.WaitUntil(ctx, w.options.BlockTime, func() error {
		if isFinalized, err := w.L1.Contracts.IsFinalized(ctx, hash); err != nil || isFinalized {
			return err
		}
		output, err := exec.CommandContext(ctx, w.options.Binary, "l1", "finalize", hash.Hex(), "--network",
			w.Directory,
			"--l1-url", w.proxyURL, "--keystore", string(w.GetAdminKey(deployment.UserKey).Keystore)).CombinedOutput()
		if err != nil {
			w.options.Logger.Info("l1 finalize failed", "withdrawal", hash, "output", string(output))
		}
		return err
	})
}

// cycleBonds deposits for one new account after another, withdraws each deposit, and claims it.
func (w *workload) cycleBonds(ctx context.Context, random *rand.Rand) error {
	payer, keyError := w.GetAdminKey(deployment.GuardianKey).Load()
	client, clientError := l1.NewClient(w.proxyURL)
	err := errors.Join(keyError, clientError)
	if err != nil {
		return err
	}
	defer client.Close()
	wallet := client.NewWallet(payer)
	for err == nil && !w.isEnding.Load() {
		entry := newPayment(random)
		w.bonds = append(w.bonds, entry)
		err = w.depositAndWithdrawBond(ctx, wallet, entry)
		if err == nil {
			err = w.claimBond(ctx, wallet, entry.recipient.Address())
		}
	}
	for index := 0; err == nil && index < len(w.bonds); index++ { // A reorganization can have removed a claim.
		err = w.claimBond(ctx, wallet, w.bonds[index].recipient.Address())
	}
	return err
}

// depositAndWithdrawBond sends the deposit only once, because a second one would not revert.
func (w *workload) depositAndWithdrawBond(ctx context.Context, wallet *l1.Wallet, entry payment) error {
	address := entry.recipient.Address()
	if _, err := wallet.Send(ctx, w.L1.Contracts.NewDepositCall(address, entry.amount)); err != nil {
		return err
	}
	return service.WaitUntil(ctx, pollInterval, func() error {
		account, err := w.Client.GetAccount(ctx, address)
		if err != nil || account.Balance.IsZero() {
			return errors.Join(fmt.Errorf("the deposit of %s is not credited", address), err)
		}
		withdraw := &protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}}
		_, err = w.Client.SignAndSubmit(ctx, entry.recipient, withdraw)
		return err
	})
}

func (w *workload) claimBond(ctx context.Context, wallet *l1.Wallet, recipient protocol.Address) error {
	return service.WaitUntil(ctx, w.options.BlockTime/2, func() error {
		balance, err := w.L1.Client.BalanceAt(ctx, recipient, nil)
		if err == nil && balance.Sign() == 0 {
			_, err = wallet.Send(ctx, w.L1.Contracts.NewClaimCall(recipient))
		}
		return err
	})
}

// checkBalances runs after runUsers has returned.
func (w *workload) checkBalances(ctx context.Context) error {
	w.report.Withdrawals = len(w.withdrawals)
	w.report.Bonds = len(w.bonds)
	w.report.AutomaticWithdrawals = len(w.automatic.payable)
	w.report.FaultsInjected["finalizer_crash"] = w.automatic.crashCount
	portal := w.L1.Contracts.Portal.Address
	balances := map[protocol.Address]protocol.Amount{portal: w.portalBalance, w.Domain.Vault.Address: w.vaultBalance}
	for _, entry := range slices.Concat(w.withdrawals, w.automatic.payable) {
		balances[portal] = balances[portal].Sub(entry.amount)
	}
	for _, entry := range slices.Concat(w.withdrawals, w.automatic.payable, w.bonds) {
		balances[entry.recipient.Address()] = entry.amount
	}
	for address, expected := range balances {
		balance, err := w.L1.Client.BalanceAt(ctx, address, nil)
		if err != nil {
			return err
		}
		if l1.ToAmount(balance) != expected {
			w.report.addViolation("%s has %d wei, expected %d", address, balance, l1.ToWei(expected))
		}
	}
	violations, err := w.L1.Contracts.AuditVault(ctx, w.Client)
	w.report.Violations = append(w.report.Violations, violations...)
	return errors.Join(err, w.checkUnpaid(ctx))
}
