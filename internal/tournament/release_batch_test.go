package tournament

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func (b *builder) makeBatch(sender string, releases ...protocol.Release) Command {
	return b.makeCommand(sender, protocol.Submission{ReleaseBatch: &protocol.ReleaseBatch{Releases: releases}})
}

func TestBatchReleasesEachWithdrawalOnce(t *testing.T) {
	h := newVersion3Harness(t, withVersion4)
	releases := protocoltest.SortByTrieKey(h.resolveWithdrawals(600))
	h.requireRejected(protocol.ReasonRuleVersion, h.makeBatch("bridge", releases...))
	h.requireAccepted(h.makeReleaseFrom("bridge", releases[0]),
		h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion5}), h.makeReleaseFrom("bridge", releases[1]))

	batch := h.makeBatch("bridge", slices.Concat(releases[:400], releases[5:6])...)
	outcomes := h.applyEntry(batch, h.makeBatch("guardian", releases[300:]...), batch)
	require.EqualValues(t, 398, outcomes[0].Result.ReleasedCount)
	require.EqualValues(t, 200, outcomes[1].Result.ReleasedCount)
	require.EqualValues(t, 600, outcomes[1].Result.Number)
	require.Equal(t, Outcome{Result: outcomes[0].Result, IsRetry: true}, outcomes[2])
	h.requireRejected(protocol.ReasonAlreadyReleased, h.makeBatch("bridge", releases[7:9]...))
	h.requireRejected(protocol.ReasonAlreadyReleased, h.makeReleaseFrom("bridge", releases[7]))

	expected := protocol.NumberReleases(1, releases)
	require.Equal(t, expected, readAll(h.GetReleases))
	for _, release := range expected {
		require.Equal(t, &release, h.archive.GetRelease(release.WithdrawalHash))
	}
	var unpacked []protocol.ReleaseRecord
	for next := new(protocol.Uint64); next != nil; {
		page := h.archive.GetPackedReleases(*next, 250)
		items, err := protocol.UnpackReleases(page.Packed, 250)
		require.NoError(t, err)
		unpacked, next = append(unpacked, protocol.NumberReleases(page.First, items)...), page.Next
	}
	require.Equal(t, expected, unpacked)
}

func TestBatchWithOneInvalidReleaseHasNoEffect(t *testing.T) {
	h := newVersion3Harness(t, withVersion5)
	releases := h.resolveWithdrawals(3)
	for reason, change := range map[protocol.Reason]func(*protocol.Release){
		protocol.ReasonInvalidProof:    func(r *protocol.Release) { r.Target = toAddress("attacker") },
		protocol.ReasonEpochUnresolved: func(r *protocol.Release) { r.Epoch = 2 },
		protocol.ReasonUnauthorized:    func(r *protocol.Release) { r.Proof, r.Imported = nil, true },
	} {
		changed := slices.Clone(releases)
		change(&changed[2])
		h.requireRejected(reason, h.makeBatch("bridge", changed...))
	}
	h.requireRejected(protocol.ReasonUnauthorized, h.makeBatch("monitor", releases...))
	h.requireAccepted(h.makeControl(h.Machine, "monitor", protocol.BridgePause, 0))
	h.requireRejected(protocol.ReasonBridgePaused, h.makeBatch("bridge", releases...))
	require.Zero(t, h.Summary().ReleaseCount)
	h.requireAccepted(h.makeBatch("guardian", releases[0]))
	h.requireAccepted(h.makeControl(h.Machine, "guardian", protocol.BridgeDeny, 1))
	h.requireRejected(protocol.ReasonRootDenied, h.makeBatch("guardian", releases...))
}
