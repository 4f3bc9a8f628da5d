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

const (
	floodSourceCount = 50
	honestNetwork    = floodSourceCount
)

// startHandshake presents a credential unless identity is nil. The result is set once the handshake has had its turn.
func (h *harness) startHandshake(networkNumber int, identity *protocol.Signer) (*admission.Session, *atomic.Bool) {
	credential := ""
	if identity != nil {
		credential = protocol.SignCredential(identity, h.Domain.GenesisHash, time.Now())
	}
	session := h.openSessionFrom(networkNumber)
	hasStarted := new(atomic.Bool)
	session.ScheduleHandshake(credential, func() { hasStarted.Store(true) })
	synctest.Wait()
	return session, hasStarted
}

func TestAbandonedHandshakesDoNotDelayAnHonestOne(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // A handshake then starts every 2 * cost.TLSHandshake.
	for _, name := range []string{"bonded", "anonymous", "new unbonded keys"} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(t *testing.T, h *harness) {
				identities := make([]*protocol.Signer, floodSourceCount+1)
				startHandshake := func(index int) (*admission.Session, *atomic.Bool) {
					time.Sleep(cost.TLSHandshake / 4)
					switch {
					case name == "anonymous":
						return h.startHandshake(index, nil)
					case name == "new unbonded keys":
						return h.startHandshake(index, protocol.GenerateSigner())
					case identities[index] == nil:
						identities[index] = h.bondIdentity()
					}
					return h.startHandshake(0, identities[index])
				}
				for count := range 7 * floodSourceCount {
					startHandshake(count % floodSourceCount)
				}
				// The honest client connects more often than any attacker, but finishes what it starts.
				for round := range 30 {
					honest, hasStarted := startHandshake(honestNetwork)
					for count := range 20 {
						startHandshake((20*round + count) % floodSourceCount)
					}
					require.True(t, hasStarted.Load(), "round %d", round)
					honest.FinishHandshake()
				}
			})
		})
	}
}

func TestUnusedBondedIdentitiesDoNotDelayAnIdentityInAnotherNetwork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	runHarness(t, func(t *testing.T, h *harness) {
		sendFlood := func(handshakeCount int) {
			for count := range handshakeCount {
				time.Sleep(cost.TLSHandshake / 4)
				h.startHandshake(count%10, h.bondIdentity())
			}
		}
		sendFlood(150)
		// An agent opens several connections at once, so it has more unfinished handshakes than any attacker.
		honest := h.bondIdentity()
		_, hasFirstStarted := h.startHandshake(honestNetwork, honest)
		_, hasSecondStarted := h.startHandshake(honestNetwork, honest)
		sendFlood(50)
		require.True(t, hasFirstStarted.Load())
		require.True(t, hasSecondStarted.Load())
	})
}

func (h *harness) isCredentialAccepted(credential string) bool {
	session := h.openSession()
	defer session.Close()
	session.PresentCredential(credential)
	session.FinishHandshake()
	return session.HasCredential()
}

// replayAfterRestart reports whether a used credential works again. The signer's clock is ahead by clockOffset.
func replayAfterRestart(t *testing.T, clockOffset time.Duration) (isAccepted bool) {
	runHarness(t, func(t *testing.T, h *harness) {
		identity := h.bondIdentity()
		signCredential := func() string {
			return protocol.SignCredential(identity, h.Domain.GenesisHash, time.Now().Add(clockOffset))
		}
		captured := signCredential()
		require.True(t, h.isCredentialAccepted(captured))
		time.Sleep(1500 * time.Millisecond)
		h.startController()
		require.True(t, h.isCredentialAccepted(signCredential()))
		isAccepted = h.isCredentialAccepted(captured)
	})
	return isAccepted
}

func TestRestartDoesNotRenewAUsedCredential(t *testing.T) {
	require.False(t, replayAfterRestart(t, 0))
}

func TestFloodOfCredentialsDoesNotRenewAUsedOne(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		honest, attacker := h.bondIdentity(), h.bondIdentity()
		signCredential := func(identity *protocol.Signer) string {
			return protocol.SignCredential(identity, h.Domain.GenesisHash, time.Now())
		}
		captured := signCredential(honest)
		require.True(t, h.isCredentialAccepted(captured))
		for range maxSessions {
			time.Sleep(time.Second / 10)
			require.True(t, h.isCredentialAccepted(signCredential(attacker)))
		}
		require.False(t, h.isCredentialAccepted(captured))
		require.True(t, h.isCredentialAccepted(signCredential(honest)))
	})
}

func TestUnusedBondedIdentitiesDoNotDelayAJobFromAnotherNetwork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	runHarness(t, func(t *testing.T, h *harness) {
		identity := h.bondIdentity()
		honest := h.openSessionFrom(honestNetwork)
		challenge := h.Domain.HashChallenge(identity.Address(), honest.GetChallenge())
		require.NoError(t, honest.Authenticate(identity.Address(), identity.SignDigest(challenge)))
		measureWait(t, honest, admission.KindSubmission)

		// The first job exhausts the tier's budget, so the others are queued together.
		h.authenticateSession(h.bondIdentity()).Schedule(admission.KindLookup, time.Second, func() {})
		synctest.Wait()
		var servedCount atomic.Int32
		for range 100 {
			attacker := h.authenticateSession(h.bondIdentity())
			attacker.Schedule(admission.KindSubmission, cost.Signature, func() { servedCount.Add(1) })
		}
		precedingCount := make(chan int32, 1)
		honest.Schedule(admission.KindSubmission, cost.Signature, func() { precedingCount <- servedCount.Load() })
		require.Less(t, <-precedingCount, int32(20))
	})
}

func TestHandshakesEvictNoSessionWithAPendingProposal(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		proposer := h.bondIdentity()
		h.applySubmissions(h.SignProposal(proposer, h.correct, 0))
		sessions := []*admission.Session{h.authenticateSession(proposer), h.authenticateSession(proposer)}
		for range maxSessions {
			time.Sleep(time.Millisecond)
			attacker := h.bondIdentity()
			h.startHandshake(0, attacker)
			h.authenticateSession(attacker)
		}
		for _, session := range sessions {
			require.NoError(t, session.Context().Err())
		}
	})
}

func TestFloodOfConnectionsEvictsItsOwnFirst(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		honest := h.openSessionFrom(honestNetwork)
		for count := range 10 * maxSessions {
			time.Sleep(time.Millisecond)
			h.openSessionFrom(count % 4)
		}
		require.NoError(t, honest.Context().Err())
	})
}
