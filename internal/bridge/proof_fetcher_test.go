package bridge

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// fakeProofSource hangs on each request before availableAt.
type fakeProofSource struct {
	claims      map[protocol.Hash]WithdrawalClaim
	availableAt time.Time
}

func (fakeProofSource) String() string { return "fake" }

func (s fakeProofSource) GetWithdrawal(ctx context.Context, hash protocol.Hash) (*opstack.IncludedWithdrawal, error) {
	if time.Now().Before(s.availableAt) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &opstack.IncludedWithdrawal{Withdrawal: s.claims[hash].Withdrawal}, nil
}

func (s fakeProofSource) BuildProof(_ context.Context, hash protocol.Hash, _ protocol.Uint64) (opstack.Proof, error) {
	return s.claims[hash].Proof, nil
}

func TestFetchedProofsCreditOnlyGenuineReleasesOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.ruleVersion = protocol.RuleVersion2
		arbiter.resolveEpoch(t)
		// The last claim has a consistent proof for a root that is not certified.
		listed := []WithdrawalClaim{newClaim(t, 1, 1), newClaim(t, 1, 2), newClaim(t, 1, 3), newClaim(t, 2, 30)}
		claims := map[protocol.Hash]WithdrawalClaim{}
		for _, claim := range listed {
			release := claim.toRelease()
			release.Epoch = 1
			release.Proof = nil
			claims[release.WithdrawalHash] = claim
			arbiter.listRelease(release)
		}
		arbiter.releases[2].Value = protocol.NewAmount(1e18)
		// The zero hash is tried first, and gets the valid proof of another withdrawal.
		arbiter.listRelease(protocol.Release{Epoch: 1, Target: recipient, Value: protocol.NewAmount(withdrawalWei)})
		claims[protocol.Hash{}] = listed[0]

		f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
		for _, outage := range []time.Duration{time.Hour, time.Minute, time.Minute} {
			f.proofSources = append(f.proofSources, fakeProofSource{claims, time.Now().Add(outage)})
		}
		runFollower(t, f)
		advanceClock(proofTimeout)
		require.NoError(t, f.checkReadiness())
		requireOutcome(t, f, newClaim(t, 1, 4), 0, "")
		requireBalance(t, f.store, withdrawalWei)

		advanceClock(time.Minute + proofTimeout)
		requireBalance(t, f.store, 3*withdrawalWei)
		require.EqualValues(t, 3, f.store.getHeader().UncreditedCount)
	})
}
