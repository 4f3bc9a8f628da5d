package admission_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/protocol"
)

// Time is simulated in these tests and passes only while a budget has debt, so it measures estimated work.

// repeatJob keeps one job queued until the session closes, and counts its runs.
func repeatJob(session *admission.Session, kind admission.Kind, runCount *atomic.Int64) {
	session.Schedule(kind, cost.MaxJob, func() {
		runCount.Add(1)
		repeatJob(session, kind, runCount)
	})
}

func measureWait(t *testing.T, session *admission.Session, kind admission.Kind) time.Duration {
	start := time.Now()
	require.NoError(t, session.WaitUntilScheduled(kind, cost.Signature, 0))
	return time.Since(start)
}

func TestBondedFloodOfEveryKindDoesNotDelayAnotherBondedClient(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		honest := h.authenticateSession(h.bondIdentity())
		var attackers []*admission.Session
		for range maxSessions / 3 {
			attackers = append(attackers, h.authenticateSession(h.bondIdentity()), h.openSession())
		}
		for _, attacker := range attackers {
			for kind := range admission.KindSubmission + 1 {
				repeatJob(attacker, kind, new(atomic.Int64))
			}
		}
		time.Sleep(100 * time.Millisecond)
		for kind := range admission.KindSubmission + 1 {
			if kind != admission.KindPage {
				// One round of the attackers would take half a second on one core.
				require.Less(t, measureWait(t, honest, kind), 40*time.Millisecond, "kind %d", kind)
			}
		}
	})
}

// All sessions share one network, and the setup calls of authenticated ones share the queue of KindStatus.
func TestSetupCallsOfUnusedIdentitiesDoNotOutrankASmallerStatusCall(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		const attackerCount = maxSessions / 2
		h.authenticateSession(h.bondIdentity()).Charge(admission.KindStatus, time.Minute, 0) // No job starts yet.
		var runCount, honestPosition atomic.Int64
		for range attackerCount {
			attacker := h.authenticateSession(h.bondIdentity())
			attacker.Schedule(admission.KindSetup, cost.MaxJob, func() { runCount.Add(1) })
		}
		honest := h.authenticateSession(h.bondIdentity())
		honest.Schedule(admission.KindStatus, cost.MaxJob/2, func() { honestPosition.Store(runCount.Add(1)) })
		time.Sleep(10 * time.Minute)
		require.Positive(t, honestPosition.Load())
		require.Less(t, int(honestPosition.Load()), attackerCount/8)
	})
}

func TestChangeOfClassDoesNotClearUsage(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		var attackers []*admission.Session
		for range maxSessions / 2 {
			attacker := h.authenticateSession(h.bondIdentity())
			demoteSession(attacker)
			attacker.Schedule(admission.KindSubmission, 10*time.Millisecond, func() {})
			attackers = append(attackers, attacker)
		}
		time.Sleep(20 * time.Second) // The demotions end.
		honest := h.authenticateSession(h.bondIdentity())
		attackers[0].Charge(admission.KindSubmission, time.Second, 0) // The debt holds back the following jobs.
		var runCount, honestPosition atomic.Int64
		honest.Schedule(admission.KindSubmission, 2*cost.MaxJob, func() {})
		honest.Schedule(admission.KindSubmission, 2*cost.MaxJob, func() { honestPosition.Store(runCount.Add(1)) })
		for _, attacker := range attackers {
			attacker.Schedule(admission.KindSubmission, cost.MaxJob, func() { runCount.Add(1) })
		}
		time.Sleep(10 * time.Second)
		require.Positive(t, honestPosition.Load())
		require.Less(t, int(honestPosition.Load()), len(attackers)/2)
	})
}

func TestPagesGetABoundedShareWhateverTheBondsAndConnections(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		var runCount atomic.Int64
		for range 50 {
			repeatJob(h.authenticateSession(h.bondIdentity()), admission.KindPage, &runCount)
			repeatJob(h.openSession(), admission.KindPage, &runCount)
		}
		time.Sleep(time.Second)
		expectedCores := max(0.5, float64(runtime.GOMAXPROCS(0))/8)
		require.InEpsilon(t, expectedCores, float64(runCount.Load())*cost.MaxJob.Seconds(), 0.05)
	})
}

func TestLargeResultsLeaveBandwidthForRootReads(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		const rootBytes = 500
		attacker := h.openSession()
		attacker.EnableMetering()
		go func() {
			for t.Context().Err() == nil {
				_ = attacker.WaitUntilScheduled(admission.KindPage, cost.Request, 256<<10)
			}
		}()
		honest := h.openSession()
		honest.EnableMetering()
		readCount := 0
		for start := time.Now(); time.Since(start) < 4*time.Second; readCount++ {
			require.NoError(t, honest.WaitUntilScheduled(admission.KindStatus, cost.Request, rootBytes))
		}
		require.Greater(t, readCount*rootBytes/4, bytesPerSecond/2/8)
	})
}

func TestBlockedTierTakesNoWorkerFromAnother(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		sessions := []*admission.Session{
			h.openSession(), h.authenticateSession(h.bondIdentity()), h.authenticateSession(h.Sequencer),
		}
		for index, blocked := range sessions {
			released := make(chan struct{})
			for range runtime.GOMAXPROCS(0) {
				blocked.Schedule(admission.KindLookup, cost.Request, func() { <-released })
			}
			synctest.Wait()
			require.Zero(t, measureWait(t, blocked, admission.KindStatus))
			require.Zero(t, measureWait(t, sessions[(index+1)%len(sessions)], admission.KindLookup))
			require.Zero(t, measureWait(t, sessions[(index+2)%len(sessions)], admission.KindLookup))
			close(released)
		}
	})
}

func TestCredentialGivesOneHandshakePriorityAndNothingElse(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		bonded := h.bondIdentity()
		valid := protocol.SignCredential(bonded, h.Domain.GenesisHash, time.Now())
		var sessions []*admission.Session
		for _, credential := range []string{
			valid, valid, valid + "\n", protocol.CredentialPrefix,
			protocol.SignCredential(bonded, h.Domain.GenesisHash, time.Now().Add(-time.Hour)),
			protocol.SignCredential(bonded, protocol.Hash{1}, time.Now()),
			protocol.SignCredential(protocol.GenerateSigner(), h.Domain.GenesisHash, time.Now()),
		} {
			session := h.openSession()
			session.PresentCredential(credential)
			require.False(t, session.HasPriority())
			sessions = append(sessions, session)
		}
		for index, session := range sessions {
			h.openSession().Schedule(admission.KindTLSHandshake, time.Second, func() {})
			synctest.Wait()
			require.Equal(
				t,
				index == 0,
				measureWait(t, session, admission.KindTLSHandshake) == 0,
				"credential %d",
				index,
			)
			time.Sleep(time.Second)
		}

		for range 16 {
			measureWait(t, sessions[0], admission.KindSetup)
		}
		h.openSession().Schedule(admission.KindTLSHandshake, time.Second, func() {})
		synctest.Wait()
		require.NotZero(t, measureWait(t, sessions[0], admission.KindTLSHandshake), "the credential is used up")
		require.Equal(t, admission.KindCredential, sessions[0].StartAuthentication())
		require.Equal(t, admission.KindLookup, sessions[0].StartAuthentication())
	})
}

func TestJunkInputIsLimitedButAdmittedSubmissionsAreNot(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		proposer := h.bondIdentity()
		honest := h.authenticateSession(proposer)
		honest.EnableMetering()
		h.applySubmissions(h.signSealsAfterFirst(199)...)
		var junkBytes atomic.Int64
		for range 20 {
			attacker := h.authenticateSession(h.bondIdentity())
			attacker.EnableMetering()
			go func() {
				allowedBytes, err := attacker.WaitForInput()
				for ; err == nil; allowedBytes, err = attacker.WaitForInput() {
					attacker.RecordInput(allowedBytes)
					junkBytes.Add(int64(allowedBytes))
				}
			}()
		}
		time.Sleep(10 * time.Second)
		require.InEpsilon(t, bytesPerSecond/2, junkBytes.Load()/10, 0.05)

		start := time.Now()
		var outcomes tally
		for _, proposal := range h.signChain(proposer, 100) {
			_, err := honest.WaitForInput()
			require.NoError(t, err)
			honest.RecordInput(len(h.newCommands(proposal)[0].Encoded))
			outcomes.submitAll(honest, proposal)
			synctest.Wait()
		}
		require.Zero(t, time.Since(start))
		h.commitAll()
		require.Equal(t, counts{"accepted": 100}, outcomes.counts)
	}, func(genesis *protocol.Genesis) { genesis.BlocksPerEpoch = 600 })
}

func TestBondedConnectionsDoNotLockOutANewOne(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		sequencer := h.authenticateSession(h.Sequencer)
		for range maxSessions {
			h.authenticateSession(h.bondIdentity())
		}
		time.Sleep(time.Second)
		honest := h.openSession()
		for range maxSessions / 4 {
			time.Sleep(time.Millisecond)
			h.openSession()
		}
		require.NoError(t, honest.Context().Err())
		require.NoError(t, sequencer.Context().Err())
	})
}

func TestMemoryOfBondedClientsDoesNotEvictASmallRequest(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		honest := h.openSession()
		honest.ReserveMemory(1 << 10)
		time.Sleep(time.Second)
		for range 100 {
			h.authenticateSession(h.bondIdentity()).ReserveMemory(1 << 20)
		}
		require.NoError(t, honest.Context().Err())
	})
}

func TestOwnRetriesDoNotDemote(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		proposer := h.bondIdentity()
		own := h.authenticateSession(proposer)
		replayer := h.authenticateSession(h.bondIdentity())
		var outcomes tally
		for nonce := range protocol.Uint64(40) {
			outcomes.submitAll(own, h.SignProposal(proposer, h.correct, nonce/2))
			outcomes.submitAll(replayer, h.SignProposal(proposer, h.correct, nonce/2))
		}
		h.commitAll()
		require.False(t, own.IsDemoted())
		require.True(t, replayer.IsDemoted())
	})
}
