package vault_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/node/vault"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// localReplica applies each proposal at once. Its majority signs every statement unless majorityError is set.
type localReplica struct {
	uncommittingReplica
	store         *tournament.MemoryStore
	machine       *tournament.Machine
	majorityError error
	bridge        protocol.BridgeState
}

func (r *localReplica) Watch() (protocol.Summary, <-chan struct{}) {
	summary := r.machine.Summary()
	summary.Bridge = r.bridge
	return summary, nil
}

func (*localReplica) GetSignerChanges() []protocol.SignerChange { return nil }

func (r *localReplica) ReadArchive(read func(tournament.Archive)) error {
	read(tournament.NewArchive(r.domain, r.store))
	return nil
}

func (r *localReplica) CollectSignatures(ctx context.Context, _ string, _ []byte) ([]protocol.Signature, error) {
	if errors.Is(r.majorityError, context.DeadlineExceeded) {
		<-ctx.Done()
	}
	return nil, r.majorityError
}

func (r *localReplica) Submit(command tournament.Command, done func(tournament.Outcome)) {
	done(r.machine.Apply(0, []tournament.Command{command})[0])
}

// The subtests follow one deposit, so each depends on those before it.
func TestDepositFromL1ToItsPayout(t *testing.T) {
	chain := l1test.StartChain(t)
	ctx := chain.Context
	d := chain.Deploy(chain.NewDeployment(l1test.NewSigners(1)...))
	depositor := protocol.GenerateSigner()
	chain.SetSchedule(geth.Schedule{Interval: l1test.QuickBlocks.Interval, FinalityDepth: math.MaxUint64})
	receipt := chain.SendCall(d.NewDepositCall(depositor.Address(), l1test.Ether))
	depositHash := protocol.ChainDeposit(protocol.Hash{}, depositor.Address(), l1test.Ether)

	var isAltering atomic.Bool
	url := l1test.StartProxy(t, chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if isAltering.Load() {
			account := fmt.Appendf(nil, "%x", depositor.Address().Bytes())
			return bytes.ReplaceAll(forward(request), account, bytes.Repeat([]byte("2"), len(account)))
		}
		return forward(request)
	})
	store := tournament.NewMemoryStore()
	replica := &localReplica{store: store, machine: tournament.Open(d.Domain, store)}
	replica.domain = d.Domain
	bonds, err := vault.New(replica, url, service.NewRuntime(slog.New(slog.DiscardHandler)))
	require.NoError(t, err)

	t.Run("it is neither credited nor attested before finality", func(t *testing.T) {
		require.NoError(t, bonds.CreditDeposits(ctx))
		require.Zero(t, replica.machine.Summary().DepositCount)
		require.ErrorContains(t, bonds.CheckDeposits(ctx, 1, depositHash), "is not finalized")
	})
	require.NoError(t, chain.FinalizeBlock(ctx, receipt.BlockNumber.Uint64()))

	t.Run("another account under its hash is refused", func(t *testing.T) {
		isAltering.Store(true)
		defer isAltering.Store(false)
		require.ErrorContains(t, bonds.CreditDeposits(ctx), "does not extend the credited deposits")
		require.Zero(t, replica.machine.Summary().DepositCount)
		require.Error(t, bonds.CheckDeposits(ctx, 1, depositHash))
	})

	t.Run("it is attested but not credited without a majority", func(t *testing.T) {
		replica.majorityError = errors.New("no majority")
		defer func() { replica.majorityError = nil }()
		require.NoError(t, bonds.CreditDeposits(ctx))
		require.Zero(t, replica.machine.Summary().DepositCount)
		require.NoError(t, bonds.CheckDeposits(ctx, 1, depositHash))
	})

	t.Run("it is credited once, and stays attested", func(t *testing.T) {
		require.NoError(t, errors.Join(bonds.CreditDeposits(ctx), bonds.CreditDeposits(ctx)))
		require.Equal(t, l1test.Ether, replica.machine.GetAccount(depositor.Address()).Balance)
		require.NoError(t, bonds.CheckDeposits(ctx, 1, depositHash))
		require.Error(t, bonds.CheckDeposits(ctx, 1, protocol.Hash{1}))
	})

	t.Run("only its real payout is signed", func(t *testing.T) {
		withdraw := &protocol.Withdraw{Version: replica.machine.GetAccount(depositor.Address()).Version}
		identified := d.Domain.ComputeHashes(&protocol.Submission{Sender: depositor.Address(), Withdraw: withdraw})
		require.NoError(t, replica.machine.Apply(0, []tournament.Command{{Identified: identified}})[0].Err)
		certificate, err := bonds.CertifyPayouts(ctx, 1)
		require.NoError(t, err)
		digest, err := bonds.CheckPayouts(ctx, *certificate)
		require.NoError(t, err)
		require.Equal(t, d.Domain.HashPayouts(*certificate), digest)

		forged := *certificate
		forged.PayoutHash[0]++
		_, err = bonds.CheckPayouts(ctx, forged)
		require.ErrorContains(t, err, "differ from this replica's")
	})

	t.Run("a pause stops the signing, and a denial does not", func(t *testing.T) {
		certificate, err := bonds.CertifyPayouts(ctx, 1)
		require.NoError(t, err)
		for expected, state := range map[protocol.Reason]protocol.BridgeState{
			protocol.ReasonBridgePaused: {Paused: true}, "": {DeniedEpoch: 1},
		} {
			replica.bridge = state
			_, err = bonds.CertifyPayouts(ctx, 1)
			require.Equal(t, expected, protocol.GetReason(err))
			_, err = bonds.CheckPayouts(ctx, *certificate)
			require.Equal(t, expected, protocol.GetReason(err))
		}
	})

	t.Run("a request that a silent voter leaves undecided is repeated unchanged", func(t *testing.T) {
		finalizeDeposit := func() {
			receipt := chain.SendCall(d.NewDepositCall(depositor.Address(), l1test.Ether))
			require.NoError(t, chain.FinalizeBlock(ctx, receipt.BlockNumber.Uint64()))
		}
		finalizeDeposit()
		replica.majorityError = context.DeadlineExceeded
		roundContext, cancel := context.WithTimeout(ctx, l1.RoundTimeout)
		defer cancel()
		require.NoError(t, errors.Join(bonds.CreditDeposits(roundContext), roundContext.Err()))
		replica.majorityError = nil
		finalizeDeposit()
		secondHash := protocol.ChainDeposit(depositHash, depositor.Address(), l1test.Ether)
		thirdHash := protocol.ChainDeposit(secondHash, depositor.Address(), l1test.Ether)
		for _, expected := range []protocol.Uint64{2, 3} {
			require.NoError(t, bonds.CreditDeposits(ctx))
			require.Equal(t, expected, replica.machine.Summary().DepositCount)
			require.NoError(t, bonds.CheckDeposits(ctx, 3, thirdHash), "a deposit that this replica has not requested")
		}
	})
}
