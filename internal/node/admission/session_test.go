package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/admission"
	"arbiter/protocol"
)

func demoteSession(session *admission.Session) {
	for range 100 {
		session.RecordJunk()
	}
}

func TestOnlyProvedFactsEarnPriority(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		bonded := h.bondIdentity()
		for _, identity := range []*protocol.Signer{h.Sequencer, h.Custodian, bonded} {
			require.True(t, h.authenticateSession(identity).HasPriority())
		}
		require.False(t, h.authenticateSession(protocol.GenerateSigner()).HasPriority())

		copier := h.openSession()
		copied := bonded.SignDigest(h.Domain.HashChallenge(bonded.Address(), h.openSession().GetChallenge()))
		require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(copier.Authenticate(bonded.Address(), copied)))

		var outcomes tally
		outcomes.submitAll(copier, h.SignProposal(bonded, h.correct, 0))
		h.commitAll()
		prover, proof := h.openSession(), h.SignValidityProof(protocol.GenerateSigner(), h.correct)
		for _, session := range []*admission.Session{prover, copier} {
			outcomes.submitAll(session, proof)
			h.commitAll()
		}
		require.Equal(t, counts{"accepted": 2, "retry": 1}, outcomes.counts)
		require.True(t, prover.HasPriority())
		require.False(t, copier.HasPriority())
	})
}

func TestJunkDemotesAllConnectionsOfIdentityUntilItExpires(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		spammer := h.bondIdentity()
		first := h.authenticateSession(spammer)
		demoteSession(first)
		first.Close()
		second := h.authenticateSession(spammer)
		require.True(t, second.IsDemoted())
		time.Sleep(time.Minute)
		require.False(t, second.IsDemoted())
	})
}

func TestEliminationEndsPriority(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		attacker, faulty := h.bondIdentity(), h.GenerateFaultyChild(h.genesis)
		session := h.authenticateSession(attacker)
		h.applySubmissions(h.SignProposal(attacker, faulty, 0), h.SignFaultProof(attacker, h.correct, faulty.ID))
		time.Sleep(time.Second)
		session.Schedule(admission.KindStatus, time.Microsecond, func() {})
		synctest.Wait()
		require.False(t, session.HasPriority())
	})
}

func TestBulkClientIsSlowedButLeavesRoomInTheLog(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		const floodCount = 2500
		attacker, honest := h.bondIdentity(), h.bondIdentity()
		bulk := h.authenticateSession(attacker)
		var outcomes tally
		go func() {
			for range floodCount {
				assert.NoError(t, bulk.WaitForMessageCapacity())
				outcomes.submitAll(bulk, h.SignProposal(attacker, h.GenerateFaultyChild(h.genesis), 0))
			}
		}()
		waitForJobs()
		outcomes.submitAll(h.authenticateSession(honest), h.SignProposal(honest, h.correct, 0))
		entry := h.commitEntry()
		require.Less(t, len(entry), floodCount/2)
		require.Equal(t, honest.Address(), entry[len(entry)-1].Sender)
		h.commitAll()
		require.Equal(t, counts{"accepted": floodCount + 1}, outcomes.counts)
	})
}

func TestOnlySendersOfJunkAreRefused(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		demoted := h.openSession()
		demoteSession(demoted)
		require.NoError(t, demoted.CheckSubmissionBacklog(), "no congestion")
		for range 2 {
			demoted.Schedule(admission.KindSubmission, time.Second, func() {})
		}
		synctest.Wait()
		require.Equal(t, protocol.ReasonOverloaded, protocol.GetReason(demoted.CheckSubmissionBacklog()))
		require.NoError(t, h.openSession().CheckSubmissionBacklog())
		idle := h.openSession()
		demoteSession(idle)
		require.NoError(t, idle.CheckSubmissionBacklog(), "a connection with nothing queued gets its turn")
	})
}

func TestConnectionLimitEvictsLongestIdleAnonymousSession(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		sessions := []*admission.Session{h.authenticateSession(h.bondIdentity())}
		for range maxSessions {
			time.Sleep(time.Second)
			sessions = append(sessions, h.openSession())
		}
		require.NoError(t, sessions[0].Context().Err())
		require.Error(t, sessions[1].Context().Err())
		require.NoError(t, sessions[maxSessions/2].Context().Err())
		require.NoError(t, sessions[maxSessions].Context().Err())
	})
}

func TestMemoryLimitEvictsStalledSessions(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		var stalled []*admission.Session
		for range 63 {
			stalled = append(stalled, h.openSession())
			stalled[len(stalled)-1].ReserveMemory(1 << 20)
			time.Sleep(100 * time.Millisecond)
		}
		active := h.openSession()
		active.ReserveMemory(5 << 20)
		require.NoError(t, active.Context().Err())
		require.Error(t, stalled[0].Context().Err())
		for _, session := range stalled {
			session.Close()
		}
		require.False(t, active.IsContended(admission.KindPage))
	})
}

func TestPanicClosesOnlyItsSession(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		failing := h.openSession()
		failing.Schedule(admission.KindStatus, time.Microsecond, func() { panic("defect") })
		require.Equal(t, counts{"accepted": 1}, h.submitConcurrently(h.SignSeal(2)))
		require.Error(t, failing.Context().Err())
	})
}
