package adversary_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/adversarytest"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func bondAttackers(t *testing.T, arbiter *adversarytest.Arbiter, plan adversary.Plan) []*adversary.Attacker {
	t.Helper()
	plan.Correct = arbiter.Chain.Claims[0]
	attackers := plan.SignAttackers(arbiter.Domain)
	require.NoError(t,
		adversary.BondIdentities(t.Context(), arbiter, arbiter.Operator, adversary.ListIdentities(attackers)...))
	return attackers
}

func TestFloodAddsDistinctClaimsThatOneProofPerIdentityRemoves(t *testing.T) {
	arbiter := adversarytest.NewArbiter(t, 3)
	attackers := bondAttackers(t, arbiter, adversary.Plan{RootCounts: []int{150, 1, 9}, BranchLength: 2})

	adversary.SendFlood(t.Context(), []adversary.Arbiter{arbiter, arbiter}, attackers)
	require.EqualValues(t, 3+160+3*2, arbiter.Machine.Summary().PendingClaimCount)

	for _, attacker := range attackers {
		require.NoError(t,
			arbiter.Submit(arbiter.NewReceiptSigner().SignFaultProof(arbiter.Operator, &attacker.Proposals[0])).Err)
	}
	require.EqualValues(t, 3, arbiter.Machine.Summary().PendingClaimCount)
}

func newSerialAttack(t *testing.T, arbiter *adversarytest.Arbiter) adversary.SerialAttack {
	t.Helper()
	attackers := bondAttackers(t, arbiter, adversary.Plan{RootCounts: slices.Repeat([]int{1}, 5)})
	return adversary.SerialAttack{
		Attackers:   attackers,
		Connections: []adversary.Arbiter{arbiter},
		Interval:    time.Minute,
	}
}

func TestSelfEliminationKeepsTheTournamentOpenPastItsDeadline(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := adversarytest.NewArbiter(t, 1)
		attack := newSerialAttack(t, arbiter)
		attack.SelfElimination = arbiter.NewReceiptSigner()
		attack.Run(t.Context())

		summary := arbiter.Machine.Summary()
		require.Greater(t, summary.NowMs, arbiter.Domain.WindowMs)
		require.Zero(t, summary.ResolvedEpoch)
		require.EqualValues(t, 4, summary.Ledger.EliminatedCount)
	})
}

func TestSerialAttackStopsOnceTheEpochHasResolved(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := adversarytest.NewArbiter(t, 1)
		attack := newSerialAttack(t, arbiter)
		time.Sleep(arbiter.Domain.Window())

		start := time.Now()
		attack.Run(t.Context())
		require.Less(t, time.Since(start), attack.Interval)
	})
}

func TestSybilAttackRetriesAndRepeatsNoEffectAfterRestart(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter, callCount := adversarytest.NewArbiter(t, 3), 0
		options := adversary.SybilOptions{
			Arbiter:            arbiter,
			Custodian:          arbiter.Operator,
			IdentitiesPerEpoch: 2,
			RootsPerIdentity:   4,
		}
		options.GetCheckpoints = func(_ context.Context, epoch protocol.Uint64) ([]protocol.Hash, error) {
			callCount++
			if callCount%2 == 1 {
				return nil, errors.New("rollup node is unavailable")
			}
			return arbiter.Chain.FindClaim(epoch).Checkpoints, nil
		}
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			adversary.RunSybil(ctx, options)
			cancel()
			require.EqualValues(t, 3*(1+2*4), arbiter.Machine.Summary().PendingClaimCount)
			require.EqualValues(t, 1+3*2, arbiter.Machine.Summary().DepositCount)
		}
	})
}
