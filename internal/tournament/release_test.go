package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func (h *harness) resolveThreeEpochs() {
	c := h.genesis
	for range 3 {
		c = h.makeCorrect(c)
		h.requireAccepted(h.makeProposal("v1", c), h.makeHonestValidityProof(c))
	}
}

func TestWithdrawalIsReleasedOnceAgainstAResolvedRoot(t *testing.T) {
	h := newVersion2Harness(t)
	release := h.makeRelease("bridge", "w1", 1, false)
	h.requireRejected(protocol.ReasonEpochUnresolved, release)
	h.resolveThreeEpochs()
	h.requireRejected(protocol.ReasonEpochUnresolved, h.makeRelease("bridge", "w1", 0, false))
	h.requireRejected(protocol.ReasonUnauthorized, h.makeRelease("guardian", "w1", 1, false))
	h.requireRejected(protocol.ReasonUnauthorized, h.makeRelease("monitor", "w1", 1, true))

	outcomes := h.applyEntry(release, release, h.makeRelease("bridge", "w1", 2, false))
	require.EqualValues(t, 1, outcomes[0].Result.Number)
	require.Equal(t, Outcome{Result: outcomes[0].Result, IsRetry: true}, outcomes[1])
	require.Equal(t, protocol.ReasonAlreadyReleased, protocol.GetReason(outcomes[2].Err))
	require.Equal(t, &protocol.ReleaseRecord{Number: 1, Release: *release.Release}, h.GetRelease(toHash("w1")))
	require.Nil(t, h.GetRelease(toHash("w2")))
}

func TestPauseEndsButDenialDoesNot(t *testing.T) {
	h := newVersion2Harness(t)
	h.resolveThreeEpochs()
	control := func(sender string, action protocol.BridgeAction, epoch protocol.Uint64) Command {
		return h.makeControl(h.Machine, sender, action, epoch)
	}
	staleResume := control("guardian", protocol.BridgeResume, 0)
	h.requireRejected(protocol.ReasonUnauthorized, control("alice", protocol.BridgePause, 0))
	h.requireAccepted(control("monitor", protocol.BridgePause, 2))
	h.requireRejected(protocol.ReasonBridgePaused, h.makeRelease("bridge", "w1", 1, false))
	h.requireRejected(protocol.ReasonStaleVersion, staleResume)
	h.requireRejected(protocol.ReasonUnauthorized, control("monitor", protocol.BridgeResume, 0))
	h.requireRejected(protocol.ReasonUnauthorized, control("bridge", protocol.BridgeDeny, 2))
	h.requireAccepted(h.makeRelease("guardian", "paid", 9, true))

	h.requireAccepted(control("guardian", protocol.BridgeDeny, 2))
	h.requireAccepted(control("guardian", protocol.BridgeDeny, 3))
	h.requireAccepted(control("guardian", protocol.BridgeResume, 0))
	require.Equal(t, protocol.BridgeState{Version: 4, Open: true, DeniedEpoch: 2}, h.Summary().Bridge)
	h.requireRejected(protocol.ReasonRootDenied, h.makeRelease("bridge", "w1", 3, false))
	h.requireAccepted(h.makeRelease("bridge", "w1", 1, false))
}

func TestAnchoredDeploymentCountsFromItsBlockAndStartsClosed(t *testing.T) {
	h := newVersion2Harness(t, func(genesis *protocol.Genesis) { genesis.AnchorBlock = 100 })
	h.resolveThreeEpochs()
	require.EqualValues(t, 100, h.GetRoot(0).L2BlockNumber)
	require.EqualValues(t, 106, h.GetRoot(2).L2BlockNumber)
	release := h.makeRelease("bridge", "w1", 1, false)
	h.requireRejected(protocol.ReasonRecordIncomplete, release)
	h.requireAccepted(h.makeControl(h.Machine, "bridge", protocol.BridgeOpen, 0), release)
}
