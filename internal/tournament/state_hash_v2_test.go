package tournament

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// drawVersion2Command adds the commands of version 2 to those of drawCommand.
func (h *history) drawVersion2Command() Command {
	actions := []protocol.BridgeAction{protocol.BridgePause, protocol.BridgeResume, protocol.BridgeOpen}
	switch h.drawIndex(80) {
	case 0, 1, 2:
		return h.drawChange()
	case 3:
		return h.makeAction(h.Machine, protocol.Governance{Cancel: max(1, h.rules.GovernanceCount)})
	case 4:
		revocation := &protocol.Revocation{Keys: toAddresses(h.drawAccount()), Compromised: h.drawIndex(3) == 0}
		return h.makeAction(h.Machine, protocol.Governance{Revoke: revocation})
	case 5, 6:
		return h.makeRelease("bridge", fmt.Sprint("w", h.drawIndex(20)), 1, h.drawIndex(4) == 0)
	case 7:
		return h.makeControl(h.Machine, "guardian", actions[h.drawIndex(len(actions))], 0)
	case 8:
		return h.makeControl(h.Machine, "guardian", protocol.BridgeDeny, protocol.Uint64(1+h.drawIndex(30)))
	case 9:
		return h.makeInternal(protocol.Internal{RevokeCertificate: toHash(h.drawAccount())})
	case 10:
		return h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion2})
	case 11:
		return h.makeFirstGovernors(toAddresses("g1", "g2")...)
	case 12, 13, 14, 15:
		return h.makeVaultDeposit(h.deposits.count+1, h.drawAccount())
	default:
		return h.drawCommand()
	}
}

func (h *history) drawChange() Command {
	parameters := newVersion2Domain(h.t).GetInitialParameters()
	parameters.Custodian = h.builder.domain.Custodian
	parameters.WindowMs += protocol.Uint64(h.drawIndex(testWindowMs))
	parameters.FallbackWindowMs = 2 * parameters.WindowMs
	parameters.MaxExtraProposals = protocol.Uint64(h.drawIndex(5))
	parameters.Vanguards = nil
	for range h.drawIndex(4) {
		parameters.Vanguards = protocol.AppendMissing(parameters.Vanguards, toAddress(h.drawAccount()))
	}
	return h.makeAction(h.Machine, protocol.Governance{Change: &parameters})
}

// newVersion2History starts with a custodian, with a vault or at version 1, depending on the seed.
func newVersion2History(t *testing.T, seed int) *history {
	domains := []*protocol.Domain{newVersion2Domain(t), newVersion2Domain(t, withVault), newTestDomain(t, 2, 2)}
	return newHistory(t, domains[seed%len(domains)], uint64(seed))
}

// drawRoleCommand adds revocations of the roles that drawVersion2Command leaves alone, and backers that are vanguards.
func (h *history) drawRoleCommand() Command {
	roles := []string{"v1", "v2", "v1", "v2", "g3", "bridge", "sequencer", "executor"}
	switch h.drawIndex(100) {
	case 0:
		keys := toAddresses(roles[h.drawIndex(len(roles))])
		revocation := &protocol.Revocation{Keys: keys, Compromised: h.drawIndex(2) == 0}
		return h.makeAction(h.Machine, protocol.Governance{Revoke: revocation})
	case 1, 2:
		return h.makeRelease("guardian", fmt.Sprint("w", h.drawIndex(20)), 0, true)
	case 3, 4:
		return h.makeDeposit(roles[h.drawIndex(2)], testBond)
	case 5, 6, 7, 8, 9:
		return h.makeProposal(roles[h.drawIndex(2)], h.drawClaim())
	default:
		return h.drawVersion2Command()
	}
}

// The expected digests were computed by the machine of release dae5c98.
func TestVersion2WritesArePinned(t *testing.T) {
	t.Parallel()
	t.Run("roles", func(t *testing.T) {
		var digest protocol.Hash
		for seed := range 30 {
			h := newHistory(t, newVersion2Domain(t), uint64(seed))
			h.runEntries(300, h.drawRoleCommand)
			digest = chainDigests(digest, h.store.digest)
			for _, command := range h.sent { // Log entries hold this encoding.
				digest = chainDigests(digest, toHash(string(command.Encoded)))
			}
		}
		require.Equal(t, "0x611e532ee739bd769969a9409b22fd76d7a8fad11a9fa80c191b089e797fc2d5", digest.Hex())
	})
	t.Run("random", func(t *testing.T) {
		var digest protocol.Hash
		keyCounts := map[table]int{}
		for seed := range 60 {
			h := newVersion2History(t, seed)
			h.runEntries(400, h.drawVersion2Command)
			digest = chainDigests(digest, h.store.digest)
			for key := range h.store.Scan(nil, nil) {
				keyCounts[table(key[0])]++
			}
		}
		for _, used := range []table{tableGovernance, tablePayoutChain, tableBridge, tableRelease, tableEvidenceBody} {
			require.Positive(t, keyCounts[used], "table %c", used)
		}
		require.Equal(t, "0x8b7531e4c11aafa800d2b5344738fac87f962952db380a6aee857ba10b540812", digest.Hex())
	})
	t.Run("flood", func(t *testing.T) {
		h := newHistory(
			t,
			newVersion2Domain(t, func(genesis *protocol.Genesis) { genesis.MaxExtraProposals = 4096 }),
			0,
		)
		h.runFlood()
		require.Equal(t, "0x11f9f10c97f5e3df8cf031b6f8645c7c37d4ffcda9867868ac4ba72c9e5db7a6", h.store.digest.Hex())
	})
}

// The harness checks conservation, the hash chains, the tree, and equal writes with a restart before every entry.
func TestRandomVersion2CommandsKeepInvariants(t *testing.T) {
	t.Parallel()
	for seed := range 9 {
		source := newVersion2History(t, seed)
		h := newHarness(t, source.builder.domain)
		source.Machine = h.Machine
		for range 250 {
			h.timeMs += uint64(source.drawIndex(testWindowMs / 2))
			commands := []Command{
				source.drawVersion2Command(),
				source.drawVersion2Command(),
				source.drawVersion2Command(),
			}
			source.sent = append(source.sent, commands...)
			canResolve := h.timeMs >= h.EarliestResolutionMs()
			for _, command := range commands {
				canResolve = canResolve || protocol.CanResolveAtAnyTime(command.Encoded)
			}
			resolvedEpoch := h.Summary().ResolvedEpoch
			h.applyEntry(commands...)
			require.True(
				t,
				canResolve || h.Summary().ResolvedEpoch == resolvedEpoch,
				"a root read would miss this entry",
			)
		}
		h.drainGarbage()
		for _, elimination := range readAll(h.GetEliminations) {
			proposal := h.builder.domain.ComputeHashes(&h.GetEvidence(elimination.Number).Proposal)
			require.Equal(t, elimination.ClaimID, proposal.ClaimID)
			require.Equal(t, elimination.Account, h.GetResult(proposal.ID).Sender)
		}
	}
}
