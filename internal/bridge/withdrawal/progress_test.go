package withdrawal

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
)

func TestLaterRootWithoutACertificateIsNoOutageOfAnEarlierWithdrawal(t *testing.T) {
	for lacksLaterRoot, expected := range map[bool]State{true: StateClaimable, false: StateOutage} {
		status := bridge.Status{NotReadyCause: "unready", LacksLaterRoot: lacksLaterRoot}
		progress, _ := describeView(&bridgeView{status: status, root: new(bridge.HeldRoot)}, 1)
		require.Equal(t, expected, progress.State)
	}
}

func TestBridgeThatOnlyLacksALaterRootPrecedesAnUnreadyOne(t *testing.T) {
	view := bridgeView{status: bridge.Status{NotReadyCause: "unready"}, root: new(bridge.HeldRoot)}
	unreadyClass, _ := view.getRank()
	view.status.LacksLaterRoot = true
	class, _ := view.getRank()
	require.Less(t, class, unreadyClass)
}

func TestClaimableWithdrawalSaysWhetherItNeedsAClaim(t *testing.T) {
	for _, paysAutomatically := range []bool{false, true} {
		view := &bridgeView{status: bridge.Status{PaysAutomatically: paysAutomatically}, root: new(bridge.HeldRoot)}
		progress, _ := describeView(view, 1)
		require.Equal(t, StateClaimable, progress.State)
		require.Equal(t, paysAutomatically, strings.Contains(progress.Detail, "without a claim"))
	}
}
