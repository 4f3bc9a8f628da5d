package bridge

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestListedReleaseIsNotPaidUnlessACertifiedRootProvesIt(t *testing.T) {
	for name, forge := range map[string]func(*protocol.Release){
		"no proof":     func(r *protocol.Release) { r.Proof = nil },
		"value":        func(r *protocol.Release) { r.Value = protocol.NewAmount(1e18) },
		"another root": func(r *protocol.Release) { r.Proof = newClaim(t, 2, 1).toRelease().Proof },
		"later epoch":  func(r *protocol.Release) { *r = newClaim(t, 2, 1).toRelease() },
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			arbiter := newArbiter()
			arbiter.resolveEpoch(t)
			claim := newClaim(t, 1, 1)
			forged := claim.toRelease()
			forge(&forged)
			arbiter.listRelease(forged)
			f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
			f.domain.RuleVersion = protocol.RuleVersion3
			runFollower(t, f)
			advanceClock(pollInterval)
			requireBalance(t, f.store, 0)
			require.EqualValues(t, 1, f.store.getHeader().UnpaidCount, name)
			requireOutcome(t, f, claim, 0, protocol.ReasonOutcomeUnknown)
			requireOutcome(t, f, newClaim(t, 1, 2), 0, "")

			// Only one replica had listed the forgery.
			arbiter.applyChange(func(a *fakeArbiter) { a.releases = nil })
			advanceClock(3 * pollInterval)
			requireOutcome(t, f, claim, 0, "")
			requireBalance(t, f.store, 2*withdrawalWei)
			require.Zero(t, f.store.getHeader().UnpaidCount, name)
		})
	}
}

func TestImportedReleaseIsSpentButNotPaid(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.ruleVersion = protocol.RuleVersion2
		arbiter.resolveEpoch(t)
		claim := newClaim(t, 1, 1)
		imported := claim.toRelease()
		imported.Proof = nil
		imported.Imported = true
		arbiter.listRelease(imported)
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		requireOutcome(t, f, claim, 0, ReasonAlreadyReleased)
		requireBalance(t, f.store, 0)
	})
}

func TestRootWithoutACertificateDelaysOnlyItsOwnReleases(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		arbiter.resolveEpoch(t)
		arbiter.uncertifiedCount = 1
		arbiter.listRelease(newClaim(t, 2, 1).toRelease())
		fs := vfs.NewCrashableMem()
		f, stop := startFollower(t, arbiter, openTestStore(t, fs))
		advanceClock(10 * holdLease)
		require.ErrorContains(t, f.checkReadiness(), "root of epoch 2")
		requireOutcome(t, f, newClaim(t, 1, 2), 5*holdLease, "")
		requireBalance(t, f.store, withdrawalWei)
		stop()

		arbiter.uncertifiedCount = 0
		f, _ = startFollower(t, arbiter, reopenAfterPowerLoss(t, fs))
		requireBalance(t, f.store, 2*withdrawalWei)
		require.NoError(t, f.checkReadiness())
	})
}

func TestProofsBecomeMandatoryWhenTheRuleVersionRises(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.ruleVersion = protocol.RuleVersion2
		arbiter.resolveEpoch(t)
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		requireOutcome(t, f, newClaim(t, 1, 1), 0, "")
		arbiter.applyChange(func(a *fakeArbiter) { a.ruleVersion = protocol.RuleVersion3 })
		requireOutcome(t, f, newClaim(t, 1, 2), 0, "")

		arbiter.applyChange(func(a *fakeArbiter) {
			a.ruleVersion = protocol.RuleVersion2
			a.listRelease(protocol.Release{Epoch: 1, Target: recipient, Value: protocol.NewAmount(1e18)})
		})
		empty, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		advanceClock(pollInterval)
		requireBalance(t, f.store, 2*withdrawalWei)
		requireBalance(t, empty.store, withdrawalWei) // It has no evidence for the first release.
	})
}

func TestBridgeOfAnL1DeploymentReleasesNothing(t *testing.T) {
	arbiter := newArbiter()
	f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
	f.domain.Vault = &protocol.Vault{}
	requireOutcome(t, f, newClaim(t, 1, 1), 0, ReasonPaidOnL1)
}

// The hash chain of the releases covers neither a proof nor the flag imported.
func TestReplicaThatAltersAProofPreventsNoCredit(t *testing.T) {
	for name, falsify := range map[string]func(*protocol.Release){
		"imported":      func(r *protocol.Release) { r.Proof, r.Imported = nil, true },
		"no proof":      func(r *protocol.Release) { r.Proof = nil },
		"invalid proof": func(r *protocol.Release) { r.Proof.WithdrawalProof = nil },
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				liar, honest := newArbiter(), newArbiter()
				for _, replica := range []*fakeArbiter{liar, honest} {
					replica.resolveEpoch(t)
					replica.listRelease(newClaim(t, 1, 1).toRelease())
				}
				falsify(&liar.releases[0].Release)
				replicas := newPolledReplicas(liar, honest, honest)
				f, _ := startFollower(t, liar, openTestStore(t, vfs.NewMem()), replicas...)
				advanceClock(3 * pollInterval)
				requireBalance(t, f.store, withdrawalWei)
			})
		})
	}
}
