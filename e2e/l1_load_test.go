package e2e

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// l1Load is users who withdraw from the rollup, and users who deposit, withdraw and claim bonds, all without a pause.
// Each payment is 1 wei to a new address.
type l1Load struct {
	*l1Harness
	rollup     *opstack.Client
	rollupNode *ethclient.Client
	// withdrawalMutex guards withdrawalCount, which is also the next nonce of rollupUser.
	withdrawalMutex sync.Mutex
	withdrawalCount protocol.Uint64
	rollupUser      *protocol.Signer

	initialPortalBalance protocol.Amount
	isEnding             atomic.Bool
	users                sync.WaitGroup
	// hasPaid has an element for each user.
	hasPaid [8]atomic.Bool
}

var oneWei = protocol.NewAmount(1)

func (h *l1Harness) startL1Load() *l1Load {
	load := &l1Load{l1Harness: h}
	urls := h.GetNetwork().GetRollupURLs()
	var failures [4]error
	load.rollup, failures[0] = connect.NewRollupClient(urls, h.GetEndpoints().ArbiterCA, &h.Domain.Genesis)
	load.rollupNode, failures[1] = ethclient.Dial(urls[0])
	load.rollupUser, failures[2] = h.GetAdminKey(deployment.UserKey).Load()
	load.initialPortalBalance, failures[3] = h.contracts.GetPortalBalance(h.ctx)
	require.NoError(h.t, errors.Join(failures[:]...))
	ctx, cancel := context.WithCancel(h.ctx)
	h.t.Cleanup(func() {
		cancel()
		load.users.Wait()
		load.rollup.Close()
		load.rollupNode.Close()
	})
	for index := range load.hasPaid {
		wallet := h.L1.Client.NewWallet(protocol.GenerateSigner())
		h.sendAsUser(l1.Call{To: wallet.Address(), Value: l1test.Ether})
		pay := load.payThroughPortal
		if index%2 == 1 {
			pay = load.payThroughVault
		}
		load.users.Go(func() {
			for !load.isEnding.Load() && assert.NoError(h.t, pay(ctx, wallet, protocol.GenerateSigner())) {
				load.hasPaid[index].Store(true)
			}
		})
	}
	return load
}

// waitForPayments returns once every user has completed a payment.
func (l *l1Load) waitForPayments() {
	for index := range l.hasPaid {
		require.Eventually(l.t, l.hasPaid[index].Load, hangTimeout, 50*time.Millisecond)
	}
}

// finishPayments completes the payments in flight, and requires that the portal has paid nothing else.
func (l *l1Load) finishPayments() {
	l.isEnding.Store(true)
	l.users.Wait()
	expected := l.initialPortalBalance.Sub(protocol.NewAmount(uint64(l.withdrawalCount)))
	require.Equal(l.t, expected, l1.ToAmount(l.getL1Balance(l.contracts.Portal.Address)))
	l.t.Logf("%d withdrawals and %d payouts", l.withdrawalCount, l.getSummary().PayoutCount)
}

// runSteps repeats each step until it succeeds, and then checks that recipient has been paid exactly once.
func (l *l1Load) runSteps(ctx context.Context, recipient protocol.Address, steps ...func() error) error {
	for _, step := range steps {
		if err := service.WaitUntil(ctx, 250*time.Millisecond, step); err != nil {
			return err
		}
	}
	balance, err := l.L1.Client.BalanceAt(ctx, recipient, nil)
	if err == nil {
		assert.Equal(l.t, oneWei, l1.ToAmount(balance))
	}
	return err
}

func (l *l1Load) startWithdrawal(ctx context.Context, target protocol.Address) (protocol.Hash, error) {
	l.withdrawalMutex.Lock()
	defer l.withdrawalMutex.Unlock()
	transaction := opstack.SignWithdrawal(l.rollupUser, l.Domain.ChainID, l.withdrawalCount, target, oneWei)
	l.withdrawalCount++
	send := func() error { return l.rollupNode.SendTransaction(ctx, transaction) }
	return transaction.Hash(), service.WaitUntil(ctx, 250*time.Millisecond, send)
}

func (l *l1Load) payThroughPortal(ctx context.Context, wallet *l1.Wallet, recipient *protocol.Signer) error {
	hash, err := l.startWithdrawal(ctx, recipient.Address())
	if err != nil {
		return err
	}
	var included *opstack.IncludedWithdrawal
	prove := func() (err error) {
		if included, err = l.rollup.GetWithdrawal(ctx, hash); included == nil {
			return errors.Join(errors.New("the rollup lacks the withdrawal"), err)
		}
		game, err := l.contracts.FindGame(ctx, included.BlockNumber)
		if err != nil {
			return err
		}
		proof, err := l.rollup.BuildProof(ctx, included.Withdrawal.Hash(), game.L2BlockNumber)
		if err == nil {
			_, err = wallet.Send(ctx, l.contracts.NewProveCall(&included.Withdrawal, game, proof))
		}
		return err
	}
	finalize := func() error {
		call, err := l.contracts.NewFinalizeCall(ctx, &included.Withdrawal, wallet.Address())
		if err == nil {
			_, err = wallet.Send(ctx, call)
		}
		return err
	}
	return l.runSteps(ctx, recipient.Address(), prove, finalize)
}

func (l *l1Load) payThroughVault(ctx context.Context, wallet *l1.Wallet, recipient *protocol.Signer) error {
	address := recipient.Address()
	if _, err := wallet.Send(ctx, l.contracts.NewDepositCall(address, oneWei)); err != nil {
		return err
	}
	var account protocol.Account
	readDeposit := func() (err error) {
		if account, err = l.Client.GetAccount(ctx, address); account.Balance.IsZero() {
			return errors.Join(errors.New("the deposit is not credited"), err)
		}
		return nil
	}
	withdraw := func() error {
		submission := &protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}}
		_, err := l.Client.SignAndSubmit(ctx, recipient, submission)
		return err
	}
	claim := func() error {
		_, err := wallet.Send(ctx, l.contracts.NewClaimCall(address))
		return err
	}
	return l.runSteps(ctx, address, readDeposit, withdraw, claim)
}
