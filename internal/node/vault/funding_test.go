package vault_test

import (
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/node/vault"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

var realDepositor, falseDepositor = protocol.Address{1}, protocol.Address{2}

// falseDepositFixture has credited one deposit of realDepositor, and one of falseDepositor that L1 has then removed.
type falseDepositFixture struct {
	*l1test.Deployment
	t       *testing.T
	chain   *l1test.Chain
	replica *localReplica
	bonds   *vault.Service
}

func startWithFalseDeposit(t *testing.T) *falseDepositFixture {
	chain := l1test.StartChain(t)
	ctx := chain.Context
	d := chain.Deploy(chain.NewDeployment(l1test.NewSigners(1)...))
	payer := chain.NewFundedSigner()
	chain.SetSchedule(geth.Schedule{Interval: l1test.QuickBlocks.Interval, FinalityDepth: math.MaxUint64})
	finalizedNumber := chain.SendCall(d.NewDepositCall(realDepositor, l1test.Ether)).BlockNumber.Uint64()
	require.NoError(t, chain.FinalizeBlock(ctx, finalizedNumber))
	_, err := chain.NewWallet(payer).Send(ctx, d.NewDepositCall(falseDepositor, protocol.NewAmount(1)))
	require.NoError(t, err)

	var isRepaired atomic.Bool
	url := l1test.StartProxy(t, chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if isRepaired.Load() {
			return forward(request)
		}
		return forward([]byte(strings.ReplaceAll(string(request), `"finalized"`, `"latest"`)))
	})
	store := tournament.NewMemoryStore()
	replica := &localReplica{store: store, machine: tournament.Open(d.Domain, store)}
	replica.domain = d.Domain
	bonds, err := vault.New(replica, url, service.NewRuntime(slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, bonds.CreditDeposits(ctx))
	}
	require.EqualValues(t, 2, replica.machine.Summary().DepositCount)

	isRepaired.Store(true)
	chain.SetSchedule(geth.Schedule{})
	require.NoError(t, chain.RewindToBlock(ctx, finalizedNumber))
	l1test.ConsumeNonces(t, chain.L1Chain, payer, 1)
	chain.SetSchedule(l1test.QuickBlocks)
	return &falseDepositFixture{Deployment: d, t: t, chain: chain, replica: replica, bonds: bonds}
}

// withdrawBalance returns the certificate of all payouts after the account's.
func (f *falseDepositFixture) withdrawBalance(account protocol.Address) protocol.PayoutCertificate {
	withdraw := &protocol.Withdraw{Version: f.replica.machine.GetAccount(account).Version}
	identified := f.Domain.ComputeHashes(&protocol.Submission{Sender: account, Withdraw: withdraw})
	require.NoError(f.t, f.replica.machine.Apply(0, []tournament.Command{{Identified: identified}})[0].Err)
	return f.certifyPayouts()
}

func (f *falseDepositFixture) certifyPayouts() protocol.PayoutCertificate {
	certificate, err := f.bonds.CertifyPayouts(f.chain.Context, f.replica.machine.Summary().PayoutCount)
	require.NoError(f.t, err)
	return *certificate
}

// creditPayouts reads L1 once more, and then returns the vault's answer to all payouts.
func (f *falseDepositFixture) creditPayouts() error {
	require.NoError(f.t, f.bonds.CreditDeposits(f.chain.Context))
	certificate := f.certifyPayouts()
	digest, err := f.bonds.CheckPayouts(f.chain.Context, certificate)
	require.NoError(f.t, err)
	certificate.Signatures = l1test.SignDigest(digest, f.Replicas...)
	payouts := tournament.NewArchive(f.Domain, f.replica.store).GetPayouts(1, 0).Items
	_, err = f.chain.Owner.Send(f.chain.Context, f.NewPayoutsCall(payouts, certificate))
	return err
}

func TestFalseDepositDoesNotLockAnotherAccountsBond(t *testing.T) {
	f := startWithFalseDeposit(t)
	f.withdrawBalance(realDepositor)
	require.NoError(t, f.creditPayouts())
	credit, err := f.GetCredit(f.chain.Context, realDepositor)
	require.NoError(t, err)
	require.Equal(t, l1test.Ether, credit)
}

func TestFalseDepositIsNotPaidFromAnotherAccountsBond(t *testing.T) {
	f := startWithFalseDeposit(t)
	shortened := f.withdrawBalance(falseDepositor)
	require.ErrorContains(t, f.creditPayouts(), "UnknownDeposit")

	shortened.DepositCount = 1
	shortened.DepositHash = protocol.ChainDeposit(protocol.Hash{}, realDepositor, l1test.Ether)
	_, err := f.bonds.CheckPayouts(f.chain.Context, shortened)
	require.ErrorContains(t, err, "covers 1 deposits, but its payouts need 2")
}
