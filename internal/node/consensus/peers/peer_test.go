package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/peerapi"
)

func TestPingsAreSoonerOnlyWhileAnEndIsUnready(t *testing.T) {
	var peer Peer
	require.Equal(t, pingInterval, peer.getPingInterval(), "unreachable")
	peer.status.Store(&peerapi.Status{})
	require.Less(t, peer.getPingInterval(), pingInterval/5)
	peer.status.Store(&peerapi.Status{IsReady: true})
	require.Equal(t, pingInterval, peer.getPingInterval())
	peer.isSenderUnready = true
	require.Less(t, peer.getPingInterval(), pingInterval/5)
}

func TestPaddingRateIsIndependentOfThePingInterval(t *testing.T) {
	start := time.Now()
	for _, interval := range []time.Duration{pingInterval, unreadyPingInterval} {
		var schedule paddingSchedule
		countBySize := map[int]int{}
		for elapsed := time.Duration(0); elapsed < 2*jumboPaddingInterval; elapsed += interval {
			countBySize[schedule.takeSize(start.Add(elapsed))]++
		}
		require.Equal(t, 2, countBySize[jumboMTU])
		require.Equal(t, 38, countBySize[ethernetMTU])
	}
}
