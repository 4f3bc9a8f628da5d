package executor

import (
	"testing"
	"time"

	"arbiter/internal/harness/knownissue"
)

// Known issue KJ39.
func TestAnonymousFloodDoesNotDelayTheHandshakeOfAGuest(t *testing.T) {
	knownissue.ExpectFailure(t, measureReadDuringFlood(t, false) > time.Second,
		"each read of a new guest's handshake takes over a second")
}
