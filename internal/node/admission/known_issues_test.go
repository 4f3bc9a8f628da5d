package admission_test

import (
	"runtime"
	"testing"
	"time"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/node/admission/cost"
)

// Known issue KJ25.
func TestUnusedBondedIdentitiesWithOwnNetworksDoNotDelayAnAgent(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var isDelayed bool
	runHarness(t, func(_ *testing.T, h *harness) {
		networkNumber := 0
		sendFlood := func(handshakeCount int) {
			for range handshakeCount {
				networkNumber++
				time.Sleep(cost.TLSHandshake / 4)
				h.startHandshake(networkNumber, h.bondIdentity())
			}
		}
		sendFlood(150)
		honest := h.bondIdentity()
		h.startHandshake(0, honest)
		_, hasStarted := h.startHandshake(0, honest)
		sendFlood(100)
		isDelayed = !hasStarted.Load()
	})
	knownissue.ExpectFailure(t, isDelayed, "an agent's handshake waits behind those of unused identities")
}

// Known issue agents-4.
func TestRestartDoesNotRenewAUsedCredentialWithAFutureTime(t *testing.T) {
	knownissue.ExpectFailure(t, replayAfterRestart(t, time.Minute), "the credential works a second time")
}
