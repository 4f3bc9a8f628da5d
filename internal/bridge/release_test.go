package bridge

import (
	"encoding/json"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

const withdrawalWei = 7

// newClaim returns the claim of withdrawal number, from 1, against a state with 20 withdrawals per epoch.
// Each pays withdrawalWei to recipient.
func newClaim(t testing.TB, epoch protocol.Uint64, number uint64) WithdrawalClaim {
	t.Helper()
	_, releases := protocoltest.NewReleases(epoch, 20*int(epoch), recipient, protocol.NewAmount(withdrawalWei))
	proof := releases[number-1].Proof
	return WithdrawalClaim{
		Epoch: epoch, Withdrawal: opstack.Withdrawal(proof.Withdrawal),
		Proof: opstack.Proof{OutputRootProof: proof.OutputRootProof, WithdrawalProof: proof.WithdrawalProof},
	}
}

// requireOutcome submits a claim. An empty reason means that it must be released.
func requireOutcome(t *testing.T, f *follower, claim WithdrawalClaim, hold time.Duration, expected protocol.Reason) {
	t.Helper()
	_, err := f.releaseWithdrawal(t.Context(), claim, hold)
	require.Equal(t, expected, protocol.GetReason(err), "%v", err)
	require.Equal(t, expected == "", err == nil, "%v", err)
}

func serveFollower(t *testing.T, f *follower) *Client {
	server, err := newServer(&rpcService{follower: f})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	runFollower(t, f)
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
	t.Cleanup(group.Wait)
	bridge, err := NewClient("http://" + listener.Addr().String())
	require.NoError(t, err)
	return bridge
}

func TestInvalidClaimIsRefusedAndChangesNothing(t *testing.T) {
	arbiter := newArbiter()
	arbiter.resolveEpoch(t)
	arbiter.resolveEpoch(t)
	s := openTestStore(t, vfs.NewMem())
	bridge := serveFollower(t, newTestFollower(arbiter, s))
	_, err := bridge.WaitForRoot(t.Context(), 2)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		change   func(*WithdrawalClaim)
		expected protocol.Reason
	}{
		"other value": {func(c *WithdrawalClaim) {
			c.Withdrawal.Value = protocol.NewAmount(8)
		}, ReasonInvalidProof},
		"other target": {func(c *WithdrawalClaim) { c.Withdrawal.Target[0]++ }, ReasonInvalidProof},
		"other nonce": {func(c *WithdrawalClaim) {
			c.Withdrawal.Nonce = opstack.EncodeNonce(99)
		}, ReasonInvalidProof},
		"other data":    {func(c *WithdrawalClaim) { c.Withdrawal.Data = []byte{0} }, ReasonInvalidProof},
		"other storage": {func(c *WithdrawalClaim) { c.Proof = newClaim(t, 3, 1).Proof }, ReasonInvalidProof},
		"truncated proof": {func(c *WithdrawalClaim) {
			c.WithdrawalProof = c.WithdrawalProof[:1]
		}, ReasonInvalidProof},
		"other epoch":      {func(c *WithdrawalClaim) { c.Epoch = 2 }, ReasonInvalidProof},
		"unresolved epoch": {func(c *WithdrawalClaim) { *c = newClaim(t, 3, 1) }, ReasonEpochUnresolved},
		"no epoch":         {func(c *WithdrawalClaim) { c.Epoch = 0 }, protocol.ReasonMalformed},
	} {
		claim := newClaim(t, 1, 1)
		test.change(&claim)
		_, err := bridge.ClaimWithdrawal(t.Context(), claim)
		require.Equal(t, test.expected, protocol.GetReason(err), "%s: %v", name, err)
	}
	requireBalance(t, s, 0)
	release, err := bridge.ClaimWithdrawal(t.Context(), newClaim(t, 1, 1))
	require.NoError(t, err)
	require.EqualValues(t, 1, release.Number)
}

func TestWithdrawalIsReleasedOnceAcrossEpochsBridgesAndDirectories(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		arbiter.resolveEpoch(t)
		fs := vfs.NewCrashableMem()
		first, _ := startFollower(t, arbiter, openTestStore(t, fs))
		second, _ := startFollower(t, arbiter, reopenAfterPowerLoss(t, fs))
		oldCopy := reopenAfterPowerLoss(t, fs)
		var group sync.WaitGroup
		var releaseCount atomic.Int32
		for index := range protocol.Uint64(16) {
			claim := newClaim(t, 1+index%2, 1)
			group.Go(func() {
				if _, err := []*follower{first, second}[index/8].releaseWithdrawal(t.Context(), claim, 0); err == nil {
					releaseCount.Add(1)
				} else {
					assert.Equal(t, ReasonAlreadyReleased, protocol.GetReason(err))
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 1, releaseCount.Load())
		requireBalance(t, reopenAfterPowerLoss(t, fs), withdrawalWei)

		for _, s := range []*store{oldCopy, openTestStore(t, vfs.NewMem())} {
			f, _ := startFollower(t, arbiter, s)
			requireOutcome(t, f, newClaim(t, 2, 1), 0, ReasonAlreadyReleased)
			requireBalance(t, s, withdrawalWei)
		}
	})
}

func TestEmptyBridgeDeniesNoPaymentBeforeItHasCaughtUp(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f, _ := startFollower(t, &fakeArbiter{err: client.ErrUnreachable}, openTestStore(t, vfs.NewMem()))
		methods := &rpcService{follower: f}
		_, err := methods.GetRelease(t.Context(), protocol.Hash{1})
		require.ErrorContains(t, err, "has not read")
		_, err = methods.GetBalance(t.Context(), recipient)
		require.ErrorContains(t, err, "has not read")
		require.Error(t, f.checkReadiness())
	})
}

func TestReleasesThatTheArbiterHasLostAreResubmitted(t *testing.T) {
	for name, change := range map[string]func(*fakeArbiter){
		"truncated": func(a *fakeArbiter) { a.releases = a.releases[:1] },
		"reordered": func(a *fakeArbiter) {
			other := protocol.Release{WithdrawalHash: protocol.Hash{1}}
			a.releases = append(a.releases, Release{Number: 4, Release: a.releases[1].Release})
			a.releases[1].Release = other
		},
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			arbiter := newArbiter()
			arbiter.resolveEpoch(t)
			f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
			for number := range uint64(3) {
				requireOutcome(t, f, newClaim(t, 1, number+1), 0, "")
			}
			synctest.Wait()
			arbiter.applyChange(change)
			advanceClock(2 * pollInterval)
			require.NoError(t, f.checkReadiness(), name)
			require.Zero(t, f.store.getHeader().UnreplicatedCount, name)
			requireBalance(t, f.store, 3*withdrawalWei)

			empty, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
			requireBalance(t, empty.store, 3*withdrawalWei)
		})
	}
}

func TestHoldRunsOnlyWhileTheBridgeRunsUnpausedAndConnected(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const hold = time.Minute
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		claim := newClaim(t, 1, 1)
		fs := vfs.NewCrashableMem()
		_, stop := startFollower(t, arbiter, openTestStore(t, fs))
		advanceClock(hold / 2)
		stop()
		advanceClock(hold)
		f, _ := startFollower(t, arbiter, reopenAfterPowerLoss(t, fs))
		requireOutcome(t, f, claim, hold, ReasonHoldActive)

		arbiter.applyChange(func(a *fakeArbiter) { a.control.Paused = true })
		advanceClock(hold)
		requireOutcome(t, f, claim, hold, protocol.ReasonBridgePaused)
		arbiter.applyChange(func(a *fakeArbiter) { a.control.Paused = false })
		requireOutcome(t, f, claim, hold, ReasonHoldActive)

		arbiter.applyChange(func(a *fakeArbiter) { a.err = client.ErrUnreachable })
		advanceClock(hold)
		arbiter.applyChange(func(a *fakeArbiter) { a.err = nil })
		arbiter.resolveEpoch(t)
		advanceClock(hold/2 - 2*holdLease)
		requireOutcome(t, f, claim, hold, ReasonHoldActive)

		advanceClock(2 * holdLease)
		requireOutcome(t, f, newClaim(t, 2, 1), hold, ReasonHoldActive)
		requireOutcome(t, f, claim, hold, "")
	})
}

func TestDenialCoversDescendantsAndSurvivesARollback(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		for range 3 {
			arbiter.resolveEpoch(t)
		}
		arbiter.control.DeniedEpoch = 2
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		arbiter.applyChange(func(a *fakeArbiter) { a.control.DeniedEpoch = 0 })
		requireOutcome(t, f, newClaim(t, 2, 1), 0, protocol.ReasonRootDenied)
		requireOutcome(t, f, newClaim(t, 3, 1), 0, protocol.ReasonRootDenied)
		requireOutcome(t, f, newClaim(t, 1, 1), 0, "")

		require.NoError(t, f.setHaltCause("root 1 differs"))
		requireOutcome(t, f, newClaim(t, 1, 2), 0, ReasonHalted)
		requireBalance(t, f.store, withdrawalWei)
	})
}

func FuzzVerifyClaim(f *testing.F) {
	arbiter := newArbiter()
	arbiter.resolveEpoch(f)
	s := openTestStore(f, vfs.NewMem())
	require.NoError(f, newTestFollower(arbiter, s).acceptRoots(f.Context(), arbiter, arbiter.roots))
	seed, err := json.Marshal(newClaim(f, 1, 1))
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var claim WithdrawalClaim
		if json.Unmarshal(data, &claim) != nil {
			return
		}
		if _, err := s.verifyClaim(claim); err == nil {
			valid := newClaim(t, 1, 1)
			require.Equal(t, valid.Withdrawal.Hash(), claim.Withdrawal.Hash())
		}
	})
}

func TestClaimCanBeRepeatedAfterASignerFailure(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		signer := protocoltest.NewFaultySigner(bridgeSigner)
		f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
		f.signer = signer
		runFollower(t, f)
		synctest.Wait()

		signer.SetError(keys.ErrSigner)
		_, err := f.releaseWithdrawal(t.Context(), newClaim(t, 1, 1), 0)
		require.Equal(t, protocol.ReasonNoQuorum, protocol.GetReason(err))
		require.ErrorContains(t, err, "cannot sign")
		signer.SetError(nil)
		_, err = f.releaseWithdrawal(t.Context(), newClaim(t, 1, 1), 0)
		require.NoError(t, err)
	})
}
