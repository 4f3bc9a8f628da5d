package bridge

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestDenialIsPermanentOnlyOnceAMajorityHasReportedIt(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		honest, faulty, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
		honest.resolveEpoch(t)
		faulty.resolveEpoch(t)
		faulty.control.DeniedEpoch, honest.err = 1, client.ErrUnreachable
		f, stop := startFollower(t, faulty, s, newPolledReplicas(honest, honest, faulty)...)
		requireOutcome(t, f, newClaim(t, 1, 1), 0, protocol.ReasonRootDenied)
		stop()

		honest.err = nil
		f, _ = startFollower(t, honest, s, newPolledReplicas(honest, honest, faulty)...)
		requireOutcome(t, f, newClaim(t, 1, 1), 0, "")
		for _, epoch := range []protocol.Uint64{1, 0} {
			honest.applyChange(func(a *fakeArbiter) { a.control.DeniedEpoch = epoch })
			advanceClock(time.Second)
			requireOutcome(t, f, newClaim(t, 1, 2), 0, protocol.ReasonRootDenied)
		}
	})
}

func TestSummaryOfOneFaultyReplicaDoesNotStopTheBridge(t *testing.T) {
	for name, falsify := range map[string]func(*fakeArbiter){
		"denial":       func(a *fakeArbiter) { a.control.DeniedEpoch = 1 },
		"pause":        func(a *fakeArbiter) { a.control.Paused = true },
		"lost root":    func(a *fakeArbiter) { a.roots = nil },
		"changed root": func(a *fakeArbiter) { a.roots[0].Root[0]++ },
		"lost payout":  func(a *fakeArbiter) { a.payouts = nil },
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			honest, faulty, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
			honest.appendItems(1)
			faulty.appendItems(1)
			f, _ := startFollower(t, faulty, s, newPolledReplicas(honest, honest, faulty)...)
			faulty.applyChange(falsify)
			advanceClock(time.Second)
			require.NoError(t, f.checkReadiness(), name)
			require.NoError(t, f.checkControl(1), name)
		})
	}
}

func TestOneFaultyReplicaDoesNotEndAPause(t *testing.T) {
	for name, thirdError := range map[string]error{"all answer": nil, "one is unreachable": client.ErrUnreachable} {
		clocktest.RunTest(t, func(t *testing.T) {
			honest, third, faulty := newArbiter(), newArbiter(), newArbiter()
			for _, arbiter := range []*fakeArbiter{honest, third, faulty} {
				arbiter.appendItems(1)
				arbiter.control.Paused = true
			}
			third.err = thirdError
			replicas := newPolledReplicas(honest, third, faulty)
			f, _ := startFollower(t, faulty, openTestStore(t, vfs.NewMem()), replicas...)
			faulty.applyChange(func(a *fakeArbiter) { a.control.Paused = false })
			advanceClock(time.Second)
			require.True(t, f.store.getHeader().Control.Paused, name)
			requireHeldBalance(t, f)

			honest.applyChange(func(a *fakeArbiter) { a.control.Paused = false })
			advanceClock(time.Second)
			require.NoError(t, f.checkControl(1), name)
			requireBalance(t, f.store, 3)
		})
	}
}

func TestReplicaThatNeverReportsAPauseCausesNoPayout(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		honest, faulty := newArbiter(), newArbiter()
		honest.appendItems(1)
		faulty.appendItems(1)
		honest.control.Paused = true
		f, _ := startFollower(t, faulty, openTestStore(t, vfs.NewMem()), newPolledReplicas(honest, honest, faulty)...)
		advanceClock(time.Second)
		requireHeldBalance(t, f)
	})
}

func TestLostReplicasDoNotBlockAResume(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		honest, lost := newCluster(protocol.RuleVersion5)
		honest.resolveEpoch(t)
		honest.control.Paused, lost.err = true, client.ErrUnreachable
		f, _ := startFollower(t, honest, openTestStore(t, vfs.NewMem()), newPolledReplicas(honest, lost, lost)...)
		requireOutcome(t, f, newClaim(t, 1, 1), 0, protocol.ReasonBridgePaused)
		honest.applyChange(func(a *fakeArbiter) { a.control.Paused = false })
		requireOutcome(t, f, newClaim(t, 1, 1), 0, "")
	})
}

func TestReplicaThatOmitsAPauseOrADenialCausesNoRelease(t *testing.T) {
	for reason, control := range map[protocol.Reason]protocol.BridgeState{
		protocol.ReasonBridgePaused: {Paused: true}, protocol.ReasonRootDenied: {DeniedEpoch: 1},
	} {
		for _, thirdError := range []error{nil, client.ErrUnreachable} {
			clocktest.RunTest(t, func(t *testing.T) {
				honest, third, faulty := newArbiter(), newArbiter(), newArbiter()
				for _, arbiter := range []*fakeArbiter{honest, third, faulty} {
					arbiter.resolveEpoch(t)
					arbiter.listRelease(newClaim(t, 1, 1).toRelease())
				}
				honest.control = honest.control.Merge(control)
				third.control, third.err = honest.control, thirdError
				f := newHoldingFollower(t, faulty)
				f.replicas = newPolledReplicas(honest, third, faulty)
				runFollower(t, f)
				advanceClock(2 * testHold)
				requireHeldBalance(t, f)
				requireOutcome(t, f, newClaim(t, 1, 2), testHold, reason)
				if control.Paused {
					honest.applyChange(func(a *fakeArbiter) { a.control.Paused = false })
					advanceClock(testHold - holdLease)
					requireHeldBalance(t, f)
					advanceClock(2 * holdLease)
					requireBalance(t, f.store, withdrawalWei)
				}
			})
		}
	}
}

func TestReleaseThatIsListedRightAfterAnOmittedPauseIsNotCredited(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		honest, faulty := newArbiter(), newArbiter()
		honest.resolveEpoch(t)
		faulty.resolveEpoch(t)
		f, _ := startFollower(t, faulty, openTestStore(t, vfs.NewMem()), newPolledReplicas(honest, honest, faulty)...)
		advanceClock(majorityPollInterval)
		honest.applyChange(func(a *fakeArbiter) { a.control.Paused = true })
		faulty.applyChange(func(a *fakeArbiter) { a.listRelease(newClaim(t, 1, 1).toRelease()) })
		advanceClock(2 * majorityPollInterval)
		requireHeldBalance(t, f)
	})
}

func TestFaultyReplicaDoesNotExtendADenialToEarlierEpochs(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		honest, faulty := newArbiter(), newArbiter()
		honest.resolveEpoch(t)
		faulty.resolveEpoch(t)
		honest.control.DeniedEpoch, faulty.control.DeniedEpoch = 2, 1
		f, _ := startFollower(t, faulty, openTestStore(t, vfs.NewMem()), newPolledReplicas(honest, honest, faulty)...)
		for range 5 {
			require.NoError(t, f.checkControl(1))
			require.Error(t, f.checkControl(2))
			advanceClock(pollInterval)
		}
	})
}

func TestOtherReplicasThatAreSilentOrFaultyStopNeitherTheHoldNorARelease(t *testing.T) {
	for _, areSilent := range []bool{false, true} {
		clocktest.RunTest(t, func(t *testing.T) {
			honest, faulty := newCluster(protocol.RuleVersion5)
			honest.resolveEpoch(t)
			faulty.control.Paused, faulty.control.DeniedEpoch = true, 1
			f := newHoldingFollower(t, honest)
			f.replicas = newPolledReplicas(faulty, honest, honest)
			if areSilent {
				f.replicas[0], f.replicas[1] = silentReplica{}, silentReplica{}
			}
			runFollower(t, f)
			advanceClock(testHold + time.Second)
			require.NoError(t, f.checkReadiness())
			requireOutcome(t, f, newClaim(t, 1, 1), testHold, "")
			requireBalance(t, f.store, withdrawalWei)
		})
	}
}

// forEachLoneReplica runs test with the replicas of a bridge for which only faulty answers, or has a majority of URLs.
func forEachLoneReplica(t *testing.T, test func(t *testing.T, honest, faulty *fakeArbiter, replicas []replicaClient)) {
	for name, layout := range map[string]struct {
		ruleVersion protocol.Uint64
		nameCount   int
	}{
		"one name":              {protocol.RuleVersion5, 1},
		"two names":             {protocol.RuleVersion5, 2},
		"before rule version 5": {protocol.RuleVersion4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				honest, faulty := newCluster(layout.ruleVersion)
				unreachable := newArbiter()
				unreachable.err = client.ErrUnreachable
				replicas := newPolledReplicas(unreachable, unreachable, unreachable)
				for index := range layout.nameCount {
					replicas[index] = polledReplica{faulty}
				}
				test(t, honest, faulty, replicas)
			})
		})
	}
}

func TestLoneReplicaDoesNotEndAPause(t *testing.T) {
	forEachLoneReplica(t, func(t *testing.T, honest, faulty *fakeArbiter, replicas []replicaClient) {
		for _, arbiter := range []*fakeArbiter{honest, faulty} {
			arbiter.resolveEpoch(t)
			arbiter.listRelease(newClaim(t, 1, 1).toRelease())
			arbiter.control.Paused = true
		}
		f, _ := startFollower(t, faulty, openTestStore(t, vfs.NewMem()), replicas...)
		faulty.applyChange(func(a *fakeArbiter) { a.control.Paused = false })
		advanceClock(4 * majorityTimeout)
		require.True(t, f.store.getHeader().Control.Paused)
		requireHeldBalance(t, f)
	})
}

func TestDenialDoesNotWaitForTheCertificateOfAResume(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cutOff, replica := newCluster(protocol.RuleVersion5)
		cutOff.err, replica.control.Paused = client.ErrUnreachable, true
		f, _ := startFollower(t, replica, openTestStore(t, vfs.NewMem()))
		replica.applyChange(func(a *fakeArbiter) { a.control.Paused, a.control.DeniedEpoch = false, 1 })
		advanceClock(pollInterval)
		require.Equal(t, protocol.BridgeState{Open: true, Paused: true, DeniedEpoch: 1}, f.store.getHeader().Control)
	})
}
