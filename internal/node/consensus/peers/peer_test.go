package peers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/peerapi"
)

func TestOnlyAPeerThatAnswersUnreadyIsPingedSooner(t *testing.T) {
	var peer Peer
	require.Equal(t, pingInterval, peer.getPingInterval(), "unreachable")
	peer.status.Store(&peerapi.Status{})
	require.Less(t, peer.getPingInterval(), pingInterval/5)
	peer.status.Store(&peerapi.Status{IsReady: true})
	require.Equal(t, pingInterval, peer.getPingInterval())
}
