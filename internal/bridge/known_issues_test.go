package bridge

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
)

// polledReplica streams no roots, because fakeArbiter.StreamRoots takes a step for each simulated nanosecond.
type polledReplica struct{ *fakeArbiter }

func (polledReplica) StreamRoots(ctx context.Context, _ protocol.Uint64) iter.Seq2[protocol.Root, error] {
	return func(func(protocol.Root, error) bool) { <-ctx.Done() }
}

func newPolledReplicas(arbiters ...*fakeArbiter) (replicas []replicaClient) {
	for _, arbiter := range arbiters {
		replicas = append(replicas, polledReplica{arbiter})
	}
	return replicas
}

// Known issue KD6.
func TestOldBridgeOfAReplacedClusterPaysNothing(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		replaced, oldStore := newArbiter(), openTestStore(t, vfs.NewMem())
		replaced.resolveEpoch(t)
		_, stop := startFollower(t, replaced, oldStore, newPolledReplicas(replaced)...)
		stop()

		restored, claim := newArbiter(), newClaim(t, 1, 1)
		restored.resolveEpoch(t)
		restored.control.Version = 1 << 50
		currentBridge, _ := startFollower(t, restored, openTestStore(t, vfs.NewMem()), newPolledReplicas(restored)...)
		requireOutcome(t, currentBridge, claim, 0, "")

		oldBridge, _ := startFollower(t, replaced, oldStore, newPolledReplicas(replaced)...)
		_, err = oldBridge.releaseWithdrawal(t.Context(), claim, 0)
	})
	knownissue.ExpectFailure(t, err == nil, "a bridge that returns with a replaced cluster pays a withdrawal again")
}

// The faulty replica serves each bridge the fork of that bridge's honest replica. Both honest replicas are reachable.
// Known issue KJ1.
func TestBridgesOfTwoCertifiedForksPayAWithdrawalOnce(t *testing.T) {
	var paymentCount int
	synctest.Test(t, func(t *testing.T) {
		claims := []WithdrawalClaim{newClaim(t, 1, 1), newClaim(t, 2, 1)}
		claims[1].Epoch = 1
		require.Equal(t, claims[0].Withdrawal, claims[1].Withdrawal)
		require.NotEqual(t, claims[0].OutputRootProof, claims[1].OutputRootProof)
		forks := []*fakeArbiter{newArbiter(), newArbiter()}
		for index, fork := range forks {
			fork.appendRoot(claims[index].OutputRootProof.Hash())
		}
		for index, fork := range forks {
			replicas := newPolledReplicas(fork, forks[0], forks[1])
			f, _ := startFollower(t, fork, openTestStore(t, vfs.NewMem()), replicas...)
			advanceClock(2 * time.Minute)
			if _, err := f.releaseWithdrawal(t.Context(), claims[index], time.Minute); err == nil {
				paymentCount++
			}
		}
	})
	knownissue.ExpectFailure(t, paymentCount == 2, "two bridges pay one withdrawal against two roots of epoch 1")
}

// Known issue denial-1.
func TestMajorityOverrulesAFalseDenialOfOneReplica(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		honest, faulty, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
		honest.resolveEpoch(t)
		faulty.resolveEpoch(t)
		f, stop := startFollower(t, honest, s, newPolledReplicas(honest, honest, faulty)...)
		require.NoError(t, f.checkReadiness())
		stop()
		faulty.control.DeniedEpoch = 1
		_, stop = startFollower(t, faulty, s, newPolledReplicas(honest, honest, faulty)...)
		stop()

		f, _ = startFollower(t, honest, s, newPolledReplicas(honest, honest, honest)...)
		advanceClock(time.Minute)
		_, err = f.releaseWithdrawal(t.Context(), newClaim(t, 1, 1), 0)
	})
	knownissue.ExpectFailure(t, protocol.GetReason(err) == protocol.ReasonRootDenied,
		"a bridge keeps the false deniedEpoch of a replica that has been replaced")
}

// Known issue KJ26.
func TestHoldDoesNotEndWhileNoMonitorRuns(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		const hold = time.Minute
		arbiter, claim := newArbiter(), newClaim(t, 1, 1)
		arbiter.resolveEpoch(t)
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		requireOutcome(t, f, claim, hold, ReasonHoldActive)
		advanceClock(2 * hold)
		_, err = f.releaseWithdrawal(t.Context(), claim, hold)
	})
	knownissue.ExpectFailure(t, err == nil, "a bridge pays against a root that no monitor has checked")
}
