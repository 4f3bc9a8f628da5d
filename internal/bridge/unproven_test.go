package bridge

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func newUnprovenRelease(t *testing.T, number uint64) protocol.Release {
	release := newClaim(t, 1, number).toRelease()
	release.Proof = nil
	return release
}

func TestUnprovenReleaseOfAnUpgradedDeploymentIsSpentButNotCredited(t *testing.T) {
	for _, reportedVersion := range []protocol.Uint64{protocol.RuleVersion2, protocol.RuleVersion3} {
		clocktest.RunTest(t, func(t *testing.T) {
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

func TestTrustedHistoryCreditsItsReleasesOnceAndNoImport(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		genuine := newUnprovenRelease(t, 1)
		inflated := newUnprovenRelease(t, 2)
		imported := newUnprovenRelease(t, 3)
		imported.Imported = true
		trusted := []protocol.Release{genuine, inflated, imported}
		inflated.Value = protocol.NewAmount(1e18)
		imported.Imported = false
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		for _, release := range []protocol.Release{genuine, inflated, imported} {
			arbiter.listRelease(release)
		}
		// The history arrives before the list, or after it.
		for _, firstHistory := range [][]protocol.Release{trusted, nil} {
			s := openTestStore(t, vfs.NewMem())
			for _, history := range [][]protocol.Release{firstHistory, trusted, trusted} {
				f := newTestFollower(arbiter, s)
				f.trusted.Releases = history
				stop := runFollower(t, f)
				advanceClock(3 * pollInterval)
				stop()
			}
			requireBalance(t, s, withdrawalWei)
			require.EqualValues(t, 2, s.getHeader().UncreditedCount)
		}
	})
}

func TestOwnReleaseOfRuleVersion2IsCreditedAfterAPowerLoss(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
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
