package bridge

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// localPeer calls a bridge's methods without a connection.
type localPeer struct{ methods *rpcService }

func (p localPeer) GetStatus(context.Context) (Status, error) { return p.methods.GetStatus(), nil }

func (p localPeer) GetRoot(_ context.Context, epoch protocol.Uint64) (*HeldRoot, error) {
	return p.methods.GetRoot(epoch)
}

func addPeer(f, other *follower) {
	f.peers = append(f.peers, &peer{peerClient: localPeer{&rpcService{follower: other}}})
}

// claimOnTwoForks claims one withdrawal on two bridges, each of which pins the signer of its own fork.
func claimOnTwoForks(t *testing.T, signers [2]*protocol.Signer, areConnected bool) (reasons [2]protocol.Reason) {
	clocktest.RunTest(t, func(t *testing.T) {
		claims := []WithdrawalClaim{newClaim(t, 1, 1), newClaim(t, 2, 1)}
		claims[1].Epoch = 1
		require.Equal(t, claims[0].Withdrawal, claims[1].Withdrawal)
		require.NotEqual(t, claims[0].OutputRootProof, claims[1].OutputRootProof)
		var bridges [2]*follower
		for index, signer := range signers {
			fork := newArbiter()
			fork.appendRoot(claims[index].OutputRootProof.Hash())
			fork.roots[0].Signatures[0] = signer.SignDigest(newTestDomain().HashRoot(fork.roots[0]))
			bridges[index] = newHoldingFollower(t, fork)
			bridges[index].signers = []protocol.Address{signer.Address()}
		}
		for index, f := range bridges {
			if areConnected {
				addPeer(f, bridges[1-index])
			}
			runFollower(t, f)
		}
		advanceClock(2 * testHold)
		for index, f := range bridges {
			_, err := f.releaseWithdrawal(t.Context(), claims[index], testHold)
			reasons[index] = protocol.GetReason(convertOutage(err))
		}
	})
	return reasons
}

func TestBridgesOfTwoCertifiedForksHalt(t *testing.T) {
	signer := protocol.GenerateSigner()
	reasons := claimOnTwoForks(t, [2]*protocol.Signer{signer, signer}, true)
	require.Equal(t, [2]protocol.Reason{ReasonHalted, ReasonHalted}, reasons)
}

func TestPeerWithoutAValidCertificateHaltsNoBridge(t *testing.T) {
	require.Zero(t, claimOnTwoForks(t, [2]*protocol.Signer{protocol.GenerateSigner(), protocol.GenerateSigner()}, true))
}

// clearingPeer has the roots of a fakeArbiter, and reports that all have passed its hold.
type clearingPeer struct{ arbiter *fakeArbiter }

func (p clearingPeer) GetStatus(ctx context.Context) (Status, error) {
	summary, err := p.arbiter.GetSummary(ctx)
	return Status{Totals: Totals{Epoch: summary.ResolvedEpoch, ClearedEpoch: summary.ResolvedEpoch}}, err
}

func (p clearingPeer) GetRoot(ctx context.Context, epoch protocol.Uint64) (*HeldRoot, error) {
	page, err := p.arbiter.GetRoots(ctx, epoch, 1)
	return &HeldRoot{Root: page.Items[0]}, err
}

func runFollowerWithClearingPeer(t *testing.T, arbiter *fakeArbiter, s *store) (stop func()) {
	t.Helper()
	f := newTestFollower(arbiter, s, newPolledReplicas(arbiter)...)
	f.hold, f.peers = testHold, []*peer{{peerClient: clearingPeer{arbiter}}}
	return runFollower(t, f)
}

func TestPeerClearsADeniedRootOnlyIfAHoldCanHaveEndedBeforeTheDenial(t *testing.T) {
	for name, scenario := range map[string]struct {
		delay               time.Duration
		isPaused, isStopped bool
		expectedWei         uint64
	}{
		"denial during the hold":   {delay: testHold / 3},
		"short outage":             {delay: testHold / 3, isStopped: true},
		"long pause":               {delay: 3 * testHold, isPaused: true},
		"outage during a pause":    {delay: 3 * testHold, isPaused: true, isStopped: true},
		"outage as long as a hold": {delay: testHold, isStopped: true, expectedWei: withdrawalWei},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				arbiter, s := newArbiter(), openTestStore(t, vfs.NewMem())
				stop := runFollowerWithClearingPeer(t, arbiter, s)
				advanceClock(testHold)
				arbiter.resolveEpoch(t)
				arbiter.applyChange(func(a *fakeArbiter) {
					a.listRelease(newClaim(t, 1, 1).toRelease())
					a.control.Paused = scenario.isPaused
				})
				advanceClock(majorityPollInterval)
				if scenario.isStopped {
					stop()
				}
				advanceClock(scenario.delay)
				stop()
				arbiter.control.DeniedEpoch, arbiter.control.Version = 1, 1
				runFollowerWithClearingPeer(t, arbiter, s)
				advanceClock(majorityPollInterval)
				arbiter.applyChange(func(a *fakeArbiter) { a.control.Paused, a.control.Version = false, 2 })
				advanceClock(2 * testHold)
				requireBalance(t, s, scenario.expectedWei)
			})
		})
	}
}

func TestTimeBetweenTwoPausesDoesNotCountAsPaused(t *testing.T) {
	var observed observations
	startTime := time.Now()
	observed.recordPause(protocol.BridgeState{Paused: true, Version: 1}, startTime, startTime)
	endTime := startTime.Add(time.Hour)
	observed.recordPause(protocol.BridgeState{Paused: true, Version: 3}, endTime, endTime)
	require.Equal(t, time.Hour, observed.getUnpausedTime(endTime)-observations{}.getUnpausedTime(startTime))
}

func TestPeerClearsADeniedRootThatResolvesAgainAfterARestore(t *testing.T) {
	for name, control := range map[string]protocol.BridgeState{
		"backup without a pause": {},
		"backup during a pause":  {Paused: true, PausedBy: protocol.Address{1}},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				arbiter, s := newArbiter(), openTestStore(t, vfs.NewMem())
				arbiter.control = control
				stop := runFollowerWithClearingPeer(t, arbiter, s)
				advanceClock(testHold)
				stop()
				advanceClock(2 * testHold) // The peer's hold ends in the history that the restore loses.
				arbiter.control = control.PauseForRestore("restored")
				runFollowerWithClearingPeer(t, arbiter, s)
				advanceClock(testHold)
				arbiter.resolveEpoch(t)
				arbiter.applyChange(func(a *fakeArbiter) {
					a.listRelease(newClaim(t, 1, 1).toRelease())
					a.control.DeniedEpoch, a.control.Version = 1, 1
				})
				advanceClock(majorityPollInterval)
				arbiter.applyChange(func(a *fakeArbiter) { a.control.Paused, a.control.Version = false, 2 })
				advanceClock(2 * testHold)
				requireBalance(t, s, withdrawalWei)
			})
		})
	}
}

func TestOutageBetweenThePausesOfTwoRestoresDoesNotCountAsPaused(t *testing.T) {
	var observed observations
	startTime := time.Now()
	for _, restoreTime := range []time.Time{startTime, startTime.Add(time.Hour)} {
		control := protocol.BridgeState{Version: protocol.Uint64(restoreTime.UnixMicro())}
		observed.recordPause(control.PauseForRestore("restored"), restoreTime, restoreTime)
	}
	require.Zero(t, observed.PausedTime)
}
