package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/timeline"
	"arbiter/protocol"
)

func TestTimelineBlamesAStuckFinalizer(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node], options.Counts[deployment.Finalizer] = 1, 1
	h := startL1Harness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer, deployment.Relayer,
		deployment.Bridge)
	target := protocol.Address{0xaa}
	hash := h.startOneWeiWithdrawal(target)
	epoch := runClientCommand[withdrawal.Status](h.harness, "withdrawal", "status", hash.Hex()).Epoch

	// The outage lasts until it exceeds all other delays together by injectedOutage.
	stuck := waitForRoute(h.harness, getTimelinePath(epoch), func(t timeline.Timeline) bool {
		return t.Cause.Kind == timeline.CauseStuckFinalizer &&
			2*t.Cause.DurationMs >= t.DelayMs+injectedOutage.Milliseconds()
	})
	require.False(t, stuck.IsComplete)

	require.NoError(t, h.Start(h.ctx, deployment.Finalizer))
	require.True(t, h.waitForPhase(epoch, timeline.PhasePayment).IsComplete)
	require.EqualValues(t, 1, h.getL1Balance(target).Int64(), "the phase ends only after the payment")
	h.requireCause(epoch, timeline.CauseStuckFinalizer, "no finalizer")
}
