package tournament

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func withVersion3(genesis *protocol.Genesis) { genesis.RuleVersion = protocol.RuleVersion3 }

// newVersion3Harness is newVersion2Harness with a genesis of rule version 3.
func newVersion3Harness(t testingT, changes ...func(*protocol.Genesis)) *harness {
	return newVersion2Harness(t, append([]func(*protocol.Genesis){withVersion3}, changes...)...)
}

func TestCutoffRefusesBackersOfUnendorsedClaimsFromVersion3(t *testing.T) {
	h := newVersion2Harness(t)
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	h.requireAccepted(h.makeProposal("v1", correct), h.makeProposal("a0", wrong))
	h.advanceTo(testWindowMs)
	h.requireAccepted(h.makeProposal("a1", wrong))

	h.requireAccepted(h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion3}))
	h.requireRejected(protocol.ReasonEntryClosed, h.makeProposal("a2", wrong))
	h.requireAccepted(h.makeProposal("alice", correct), h.makeConviction(0, wrong))
	require.Equal(t, protocol.StatusResolved, h.getStatus(correct))
}

func TestVanguardMayEndorseAClaimAfterTheCutoff(t *testing.T) {
	h := newVersion3Harness(t)
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	h.requireAccepted(h.makeProposal("v1", wrong), h.makeProposal("a0", correct))
	h.advanceTo(testWindowMs - 1)
	h.requireAccepted(h.makeProposal("a1", correct))
	h.advanceTo(testWindowMs)
	h.requireRejected(protocol.ReasonEntryClosed, h.makeProposal("alice", correct))
	h.requireAccepted(h.makeProposal("v2", correct), h.makeProposal("alice", correct))
}

func (h *harness) makeCompromise(names ...string) Command {
	revocation := &protocol.Revocation{Keys: toAddresses(names...), Compromised: true}
	return h.makeAction(h.Machine, protocol.Governance{Revoke: revocation})
}

func (h *harness) makeSecondSeal(epoch protocol.Uint64, inputsRoot protocol.Hash) Command {
	return h.makeCommand("sequencer2", protocol.Submission{Seal: &protocol.Seal{Epoch: epoch, InputsRoot: inputsRoot}})
}

func appointSecondSequencer(p *protocol.Parameters) { p.Sequencer = toAddress("sequencer2") }

func TestCompromisedSequencerLosesItsSealsOfUnresolvedEpochs(t *testing.T) {
	h := newVersion3Harness(t)
	first := h.makeCorrect(h.genesis)
	second := h.makeCorrect(first)
	h.requireAccepted(h.makeProposal("v1", first), h.makeHonestValidityProof(first), h.makeProposal("v1", second))
	eventCount := h.Summary().EventCount
	h.requireAccepted(h.makeCompromise("sequencer"))
	require.Contains(t, h.readEventsAfter(eventCount),
		protocol.Event{Number: eventCount + 2, Kind: protocol.EventSealsVoided, Epoch: 2})
	require.Equal(t, protocol.EpochUnsealed, h.GetEpoch(2).State)
	require.Equal(t, toInputsRoot(1), *h.GetEpoch(1).InputsRoot)
	require.True(t, h.submitCommand(h.makeSeal(1)).IsRetry)
	h.requireRejected(protocol.ReasonUnauthorized, h.makeSeal(2))
	h.requireRejected(protocol.ReasonEpochNotSealed, h.makeProposal("v1", second))

	h.requireAccepted(h.makeChange(appointSecondSequencer))
	h.advanceTo(testNoticeMs)
	h.requireAccepted(h.makeSecondSeal(2, toHash("true inputs")), h.makeProposal("v1", second))
	h.requireRejected(protocol.ReasonInvalidReceipt, h.makeHonestValidityProof(second))
	h.requireResolutionAt(testNoticeMs+testWindowMs, second)
}

func TestEqualSealTakesEffectAgainAfterAFormerSequencerIsCompromised(t *testing.T) {
	h := newHarness(t, newVersion2Domain(t, withVersion3))
	h.requireAccepted(h.makeDeposit("v1", testBond), h.makeChange(appointSecondSequencer))
	h.advanceTo(testNoticeMs)
	seal := h.makeSecondSeal(1, toInputsRoot(1))
	h.requireAccepted(seal, h.makeProposal("v1", h.makeCorrect(h.genesis)), h.makeCompromise("sequencer"))
	require.Zero(t, h.Summary().SealedEpoch)
	resealed := h.submitCommand(seal)
	require.EqualValues(t, 1, h.Summary().SealedEpoch)
	require.Equal(t, Outcome{Result: resealed.Result, IsRetry: true}, h.submitCommand(seal))
}

func TestOtherRevocationsKeepTheSeals(t *testing.T) {
	h := newVersion3Harness(t)
	h.requireAccepted(h.makeCompromise("executor"))
	h.requireAccepted(h.makeRevocation("sequencer"))
	require.EqualValues(t, 3, h.Summary().SealedEpoch)

	h = newVersion2Harness(t)
	h.requireAccepted(h.makeCompromise("sequencer"))
	require.EqualValues(t, 3, h.Summary().SealedEpoch)
}

// resolveWithdrawals resolves epoch 1 to a root with count withdrawals, and returns their releases.
func (h *harness) resolveWithdrawals(count int) []protocol.Release {
	root, releases := protocoltest.NewReleases(1, count, toAddress("user"), protocol.NewAmount(7))
	h.requireAccepted(h.makeProposal("v1", h.genesis.makeChild("a", "b", string(root[:]))))
	h.advanceTo(h.timeMs + testWindowMs)
	return releases
}

func (h *harness) makeReleaseFrom(sender string, release protocol.Release) Command {
	return h.makeCommand(sender, protocol.Submission{Release: &release})
}

func TestReleaseNeedsAProofOfItsOwnWithdrawal(t *testing.T) {
	h := newVersion3Harness(t)
	releases := h.resolveWithdrawals(40)
	_, unresolved := protocoltest.NewReleases(1, 41, toAddress("user"), protocol.NewAmount(7))
	for name, change := range map[string]func(*protocol.Release){
		"no proof":      func(r *protocol.Release) { r.Proof = nil },
		"another proof": func(r *protocol.Release) { r.Proof = releases[1].Proof },
		"another root":  func(r *protocol.Release) { *r = unresolved[40] },
		"target":        func(r *protocol.Release) { r.Target = toAddress("attacker") },
		"value":         func(r *protocol.Release) { r.Value = protocol.NewAmount(8) },
		"padding": func(r *protocol.Release) {
			r.Proof = new(*r.Proof)
			r.Proof.WithdrawalProof = slices.Repeat(r.Proof.WithdrawalProof, 2)
		},
	} {
		release := releases[0]
		change(&release)
		err := h.submitCommand(h.makeReleaseFrom("bridge", release)).Err
		require.Equal(t, protocol.ReasonInvalidProof, protocol.GetReason(err), name)
	}
	valid := h.makeReleaseFrom("bridge", releases[0])
	h.requireAccepted(valid)
	require.Equal(t, &protocol.ReleaseRecord{Number: 1, Release: releases[0]}, h.GetRelease(releases[0].WithdrawalHash))
	decoded, err := protocol.DecodeSubmission(valid.Encoded)
	require.NoError(t, err)
	require.Equal(t, valid.Submission, decoded)
}

func TestProofStaysOutOfAVersion2Log(t *testing.T) {
	h := newVersion2Harness(t)
	release := h.makeReleaseFrom("bridge", h.resolveWithdrawals(1)[0])
	require.Equal(t, protocol.ReasonRuleVersion, protocol.GetReason(h.Check(release).Err))
}

func TestOnlyGovernorsMarkAWithdrawalAsSpentInAnOpenList(t *testing.T) {
	h := newVersion3Harness(t, func(genesis *protocol.Genesis) { genesis.AnchorBlock = 100 })
	releases := h.resolveWithdrawals(3)
	h.requireAccepted(h.makeRelease("guardian", "old", 0, true))
	h.requireAccepted(h.makeControl(h.Machine, "guardian", protocol.BridgeOpen, 0))
	h.requireRejected(protocol.ReasonUnauthorized, h.makeRelease("guardian", "new", 0, true))
	h.requireRejected(protocol.ReasonUnauthorized, h.makeRelease("bridge", "new", 0, true))

	spent := []protocol.Hash{toHash("old"), releases[0].WithdrawalHash, releases[0].WithdrawalHash}
	h.requireAccepted(h.makeAction(h.Machine, protocol.Governance{SpentWithdrawals: spent}))
	require.EqualValues(t, 2, h.Summary().ReleaseCount)
	h.requireRejected(protocol.ReasonAlreadyReleased, h.makeReleaseFrom("bridge", releases[0]))
}

func TestGuardianAddsAProvenReleaseDuringAPauseButNotAfterADenial(t *testing.T) {
	h := newVersion3Harness(t)
	releases := h.resolveWithdrawals(2)
	h.requireAccepted(h.makeControl(h.Machine, "monitor", protocol.BridgePause, 0))
	h.requireRejected(protocol.ReasonBridgePaused, h.makeReleaseFrom("bridge", releases[0]))
	h.requireAccepted(h.makeReleaseFrom("guardian", releases[0]))
	h.requireAccepted(h.makeControl(h.Machine, "guardian", protocol.BridgeDeny, 1))
	h.requireRejected(protocol.ReasonRootDenied, h.makeReleaseFrom("guardian", releases[1]))
}

func TestPageOfReleasesIsBoundedByTheSizeOfItsProofs(t *testing.T) {
	h := newVersion3Harness(t)
	var commands []Command
	for _, release := range h.resolveWithdrawals(400) {
		commands = append(commands, h.makeReleaseFrom("bridge", release))
	}
	h.applyEntry(commands...)
	require.NotNil(t, h.GetReleases(0, 0).Next)
	require.Len(t, readAll(h.GetReleases), len(commands))
}

func TestRestoreKeepsProofsSpentWithdrawalsAndVoidedSeals(t *testing.T) {
	h := newVersion3Harness(t, func(genesis *protocol.Genesis) {
		genesis.Governors = []protocol.Address{testGovernor.Address()}
		genesis.GovernorThreshold = 1
	})
	backup := copyStore(h.store)
	h.requireSignedAction(h.makeCompromise("sequencer"))
	h.requireSignedAction(h.makeChange(appointSecondSequencer))
	h.advanceTo(testNoticeMs)
	h.requireAccepted(h.makeSecondSeal(1, toHash("true inputs")))
	releases := h.resolveWithdrawals(2)
	h.requireAccepted(h.makeReleaseFrom("bridge", releases[0]))
	h.requireSignedAction(h.makeAction(h.Machine, protocol.Governance{SpentWithdrawals: []protocol.Hash{{1}}}))
	h.requireAccepted(h.makeReleaseFrom("bridge", releases[1]))

	restored, err := h.restoreBackup(backup, h.readBridgeRecord())
	require.NoError(t, err)
	require.Equal(t, readAll(h.GetReleases), readAll(restored.GetReleases))
	require.EqualValues(t, 1, restored.Summary().SealedEpoch)
	require.Nil(t, restored.GetSeal(1), "the backup has only the false seal")
}

// Once a release has this digest, a change that needs other writes is a new rule version.
func TestVersion3WritesArePinned(t *testing.T) {
	t.Parallel()
	digest := hashRandomHistories(t, newVersion2Domain(t, withVersion3))
	require.Equal(t, "0xfb3babf1ef173da793f3eca9342bdd283624a0c024af5d628f1cc23efa953fa5", digest.Hex())
}

// hashRandomHistories returns the digest of the writes of 30 fixed histories. domain needs rule version 3 or later.
func hashRandomHistories(t *testing.T, domain *protocol.Domain) protocol.Hash {
	root, releases := protocoltest.NewReleases(1, 20, toAddress("user"), protocol.NewAmount(7))
	var digest protocol.Hash
	for seed := range 30 {
		h := newHistory(t, domain, uint64(seed))
		first := h.genesis.makeChild("a", "b", string(root[:]))
		h.claims = append(h.claims, first)
		h.Apply(0, []Command{h.makeSeal(1), h.makeDeposit("v1", testBond), h.makeProposal("v1", first)})
		h.timeMs = testWindowMs
		h.runEntries(300, func() Command {
			release := &releases[h.drawIndex(len(releases))]
			if h.hasVersion5() && h.drawIndex(50) == 0 {
				return h.makeBatch("bridge", *release, releases[h.drawIndex(len(releases))], *release)
			}
			switch h.drawIndex(100) {
			case 0:
				spent := []protocol.Hash{release.WithdrawalHash}
				return h.makeAction(h.Machine, protocol.Governance{SpentWithdrawals: spent})
			case 1, 2, 3:
				return h.makeCommand("bridge", protocol.Submission{Release: release})
			default:
				return h.drawRoleCommand()
			}
		})
		digest = chainDigests(digest, h.store.digest)
	}
	return digest
}
