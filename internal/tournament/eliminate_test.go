package tournament

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func withLargeQuota(genesis *protocol.Genesis) { genesis.MaxExtraProposals = 2 * protocol.MaxTargets }

// Only a replica that has not restarted still holds the ended claim in its sets.
func TestEndedClaimsDoNotShiftTheEventsOfALargeRemoval(t *testing.T) {
	for name, isRevocation := range map[string]bool{"conviction": false, "revocation": true} {
		t.Run(name, func(t *testing.T) {
			h := newVersion2Harness(t, withVersion4, withLargeQuota)
			for _, account := range []string{"creator", "attacker", "accomplice"} {
				h.requireAccepted(h.makeDeposit(account, testBond))
			}
			parent := h.genesis
			if !isRevocation {
				parent = h.makeWrong(h.genesis, 0, "parent")
				h.requireAccepted(h.makeProposal("creator", parent))
			}
			ended := h.makeWrong(parent, 0, "ended")
			h.applyEntry(h.makeChildProposals("accomplice", ended)...)
			h.requireAccepted(h.makeConviction(0, ended))

			eventCount := h.Summary().EventCount
			if isRevocation {
				h.replaceStolenExecutor()
			} else {
				h.requireAccepted(h.makeConviction(0, parent))
			}
			var lengths []int
			for _, event := range h.readEventsAfter(eventCount) {
				if event.Status == protocol.StatusOrphaned {
					lengths = append(lengths, len(event.ClaimIDs))
				}
			}
			require.Equal(t, []int{protocol.MaxTargets, 1}, lengths)
		})
	}
}

// The machine of release 9c0ecde computed the digests of versions 1 to 3, without a restart.
func TestWritesOfALargeRemovalArePinned(t *testing.T) {
	digests := map[string]string{}
	for version := protocol.Uint64(1); version <= protocol.LatestRuleVersion; version++ {
		genesis := newTestDomain(t, 3, 4).Genesis
		if version > protocol.RuleVersion1 {
			genesis = newVersion2Domain(t).Genesis
			genesis.RuleVersion = version
		}
		withLargeQuota(&genesis)
		domain, err := protocol.NewDomain(genesis)
		require.NoError(t, err)
		h := newHistory(t, domain, 0)
		applyCommands := func(commands ...Command) {
			for _, outcome := range h.Apply(0, commands) {
				require.NoError(t, outcome.Err)
			}
		}
		addChildren := func(parent *testClaim) {
			accomplice, ended := h.makeUniqueName(), h.makeWrong(parent, 0, "ended")
			applyCommands(h.makeDeposit(accomplice, testBond))
			applyCommands(h.makeChildProposals(accomplice, ended)...)
			applyCommands(h.makeConviction(0, ended))
		}
		parent := h.makeWrong(h.genesis, 0, "parent")
		applyCommands(h.makeSeal(1), h.makeSeal(2), h.makeDeposit("creator", testBond),
			h.makeDeposit("attacker", testBond), h.makeProposal("creator", parent))
		addChildren(parent)
		applyCommands(h.makeConviction(0, parent))
		if version > protocol.RuleVersion1 {
			addChildren(h.genesis)
			revocation := &protocol.Revocation{Keys: toAddresses(h.executor), Compromised: true}
			applyCommands(h.makeAction(h.Machine, protocol.Governance{Revoke: revocation}))
		}
		digests[fmt.Sprintf("version %d", version)] = h.store.digest.Hex()
	}
	require.Equal(t, map[string]string{
		"version 1": "0xf84305709576062cc07a67605746d4416c81afc06ea1cf8b324ae3683f9167f8",
		"version 2": "0x6acd40b76a53c00d62c6d71b4b01fcee19a3b384094f98b2002ca8a2e6678371",
		"version 3": "0x83b9cb8f5977d94b4684862670ce5b9197095b2661d1c93d08887849c9afc7d8",
		"version 4": "0xad5556336b611b8916351246536b15ce705b90a573dc34062620d9e2735a1dcc",
		"version 5": "0x4501523c73aa05fe8eaf099c478615dc5714cf5dbbf38d6cbf995882b45982d8",
	}, digests)
}

// makeChildProposals returns MaxTargets + 2 proposals of siblings. The second is the accomplice's, of ended.
func (b *builder) makeChildProposals(accomplice string, ended *testClaim) (proposals []Command) {
	for index := range protocol.MaxTargets + 2 {
		proposals = append(proposals, b.makeProposal("attacker", b.makeWrong(ended.parent, 0, fmt.Sprint("w", index))))
	}
	proposals[1] = b.makeProposal(accomplice, ended)
	return proposals
}
