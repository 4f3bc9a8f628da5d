package bridge

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func newUnprovenRelease(t *testing.T, number uint64) protocol.Release {
	release := newClaim(t, 1, number).toRelease()
	release.Proof = nil
	return release
}

func TestUnprovenReleaseOfAnUpgradedDeploymentIsSpentButNotCredited(t *testing.T) {
	for _, reportedVersion := range []protocol.Uint64{protocol.RuleVersion2, protocol.RuleVersion3} {
		synctest.Test(t, func(t *testing.T) {
			arbiter := newArbiter()
			arbiter.ruleVersion = reportedVersion
			arbiter.resolveEpoch(t)
			arbiter.listRelease(newUnprovenRelease(t, 1))
			arbiter.listRelease(protocol.Release{Epoch: 1, Target: recipient, Value: protocol.NewAmount(1e18)})
			f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
			requireBalance(t, f.store, 0)
			require.NoError(t, f.checkReadiness())
			requireOutcome(t, f, newClaim(t, 1, 1), 0, ReasonAlreadyReleased)
			requireOutcome(t, f, newClaim(t, 1, 2), 0, "")

			arbiter.applyChange(func(a *fakeArbiter) { a.releases = nil })
			advanceClock(3 * pollInterval)
			requireOutcome(t, f, newClaim(t, 1, 1), 0, ReasonAlreadyReleased)
			requireBalance(t, f.store, withdrawalWei)
		})
	}
}

func TestTrustedReleaseHashCreditsOnlyItsPrefixOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		genuine := newUnprovenRelease(t, 1)
		forged := genuine
		forged.Value = protocol.NewAmount(1e18)
		arbiter := newArbiter()
		arbiter.ruleVersion = protocol.RuleVersion2
		arbiter.resolveEpoch(t)
		s := openTestStore(t, vfs.NewMem())
		runWithList := func(releases ...protocol.Release) {
			arbiter.releases = nil
			for _, release := range releases {
				arbiter.listRelease(release)
			}
			f := newTestFollower(arbiter, s)
			f.trustedReleaseHash = protocol.ChainRelease(protocol.Hash{}, genuine)
			stop := runFollower(t, f)
			advanceClock(3 * pollInterval)
			stop()
		}
		runWithList(forged)
		requireBalance(t, s, 0)
		for range 2 {
			runWithList(genuine, newUnprovenRelease(t, 2))
			requireBalance(t, s, withdrawalWei)
			require.EqualValues(t, 1, s.getHeader().UncreditedCount)
		}
	})
}

func TestOwnReleaseOfRuleVersion2IsCreditedAfterAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.ruleVersion = protocol.RuleVersion2
		arbiter.resolveEpoch(t)
		fs := vfs.NewCrashableMem()
		f, stop := startFollower(t, arbiter, openTestStore(t, fs))
		stop()
		for number := range uint64(2) {
			require.NoError(t, f.commitRelease(t.Context(), newClaim(t, 1, number+1).toRelease()))
		}
		arbiter.releases[1].Value = protocol.NewAmount(1e18)
		f, _ = startFollower(t, arbiter, reopenAfterPowerLoss(t, fs))
		requireBalance(t, f.store, withdrawalWei)
	})
}
