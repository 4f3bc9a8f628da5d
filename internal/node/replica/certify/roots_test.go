package certify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/peerapi"
)

func TestEarlierSetDoesNotWaitForAVoterWithAStalledDisk(t *testing.T) {
	status := &peerapi.Status{ReceivedAt: time.Now().Add(time.Hour), RunningSync: time.Millisecond}
	status.Index = 1
	require.True(t, canSignSoon(status))
	status.RunningSync = 100 * time.Millisecond
	require.False(t, canSignSoon(status))
}
