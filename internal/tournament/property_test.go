package tournament

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"arbiter/protocol"
)

var attackerNames = []string{"a0", "a1", "a2", "a3", "a4", "a5", "a6", "a7"}

// commandGenerator draws commands over few accounts and roots, so that claims often collide.
type commandGenerator struct {
	h      *harness
	claims []*testClaim
	sent   []Command
}

func newCommandGenerator(t *rapid.T) *commandGenerator {
	h := newHarness(
		t,
		newTestDomain(t, rapid.IntRange(1, 3).Draw(t, "segmentCount"), rapid.IntRange(0, 4).Draw(t, "maxExtra")),
	)
	g := &commandGenerator{
		h:      h,
		claims: []*testClaim{h.makeCorrect(h.genesis)},
		sent:   []Command{h.makeSeal(1), h.makeSeal(2)},
	}
	for _, name := range attackerNames {
		g.sent = append(g.sent, h.makeDeposit(name, testBond))
	}
	h.requireAccepted(g.sent...)
	return g
}

func (g *commandGenerator) drawCommand(t *rapid.T) Command {
	h, name := g.h, rapid.SampledFrom(attackerNames).Draw(t, "account")
	c := g.claims[len(g.claims)-1-rapid.IntRange(0, len(g.claims)-1).Draw(t, "claimAge")]
	segment := rapid.IntRange(0, len(c.roots)-2).Draw(t, "segment")
	propose := func(proposed *testClaim) Command {
		g.claims = append(g.claims, proposed)
		return h.makeProposal(name, proposed)
	}
	command := rapid.SampledFrom([]func() Command{
		func() Command { return propose(h.makeCorrect(c)) },
		func() Command {
			return propose(h.makeWrong(c.parent, segment, rapid.SampledFrom([]string{"x", "y"}).Draw(t, "wrongRoot")))
		},
		func() Command { return propose(c) },
		func() Command { return h.makeConviction(segment, c, g.claims[len(g.claims)-1]) },
		func() Command { return h.makeSeal(h.Summary().SealedEpoch + 1) },
		func() Command { return propose(h.makeCorrect(c.parent)) },
		func() Command { return h.makeValidityProof(c, makeReceipts(c, name)) },
		func() Command { return rapid.SampledFrom(g.sent).Draw(t, "replayed") },
		func() Command { return h.makeDeposit(name, rapid.Uint64Range(1, 2*testBond).Draw(t, "wei")) },
		func() Command { return h.makeCurrentWithdrawal(name) },
	}).Draw(t, "kind")()
	g.sent = append(g.sent, command)
	return command
}

// The harness checks conservation, the tree, Check, and equality with a restarted replica after every entry.
func TestRandomCommandsKeepInvariantsAndTakeEffectOnce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		g := newCommandGenerator(t)
		firstResults := map[protocol.Hash]protocol.Result{}
		for _, result := range readAll(g.h.GetResults) {
			firstResults[result.ID] = result
		}
		checkOutcome := func(command Command, outcome Outcome) {
			if first, found := firstResults[command.ID]; found {
				require.Equal(t, Outcome{Result: first, IsRetry: true}, outcome)
				return
			}
			require.False(t, outcome.IsRetry)
			if outcome.Err == nil {
				firstResults[command.ID] = outcome.Result
			}
		}
		accounts := readAll(g.h.GetAccounts)
		t.Repeat(map[string]func(*rapid.T){
			"advance": func(t *rapid.T) {
				g.h.advanceTo(g.h.timeMs + rapid.Uint64Range(0, testWindowMs).Draw(t, "elapsedMs"))
			},
			"single": func(t *rapid.T) {
				command := g.drawCommand(t)
				checkOutcome(command, g.h.submitCommand(command))
			},
			"batch": func(t *rapid.T) {
				commands := []Command{
					g.drawCommand(t),
					g.drawCommand(t),
					g.drawCommand(t),
					g.drawCommand(t),
					g.drawCommand(t),
				}
				for index, outcome := range g.h.applyEntry(commands...) {
					checkOutcome(commands[index], outcome)
				}
			},
			"": func(t *rapid.T) {
				for index, account := range readAll(g.h.GetAccounts) {
					require.True(
						t,
						account == accounts[index] || account.Version > accounts[index].Version,
						"version did not rise",
					)
					accounts[index] = account
				}
			},
		})
		checkNoLeakedKeys(g.h)
	})
}

// checkNoLeakedKeys verifies that only pending claims, resolved claims and evidence keep their bodies.
func checkNoLeakedKeys(h *harness) {
	h.drainGarbage()
	evidence := map[protocol.Hash]bool{}
	for _, elimination := range readAll(h.GetEliminations) {
		evidence[elimination.ClaimID] = true
		identified, err := h.builder.domain.Identify(&h.GetEvidence(elimination.Number).Proposal)
		require.NoError(h.t, err)
		result := h.GetResult(identified.ID)
		require.Equal(h.t, []any{elimination.Account, elimination.ClaimID}, []any{result.Sender, result.ClaimID})
	}
	summary := h.Summary()
	require.Equal(h.t, int(summary.PendingClaimCount+summary.ResolvedEpoch)+len(evidence), h.store.countKeys(tableBody))
	require.Zero(h.t, h.store.countKeys(tableGarbage))
	for _, value := range h.store.Scan(tableTombstone.makeKey(), tableTombstone.makeUpperBound()) {
		var record claimRecord
		decodeRecord(value, (*claimRecord).visitFields, &record)
		require.Greater(h.t, record.epoch, summary.ResolvedEpoch)
	}
}

// An agent that backs the correct chain within one window of each seal is enough for safety. It sends no proof.
func TestOneHonestBackerPreventsWrongRoots(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		g := newCommandGenerator(t)
		h, chain := g.h, []*testClaim{g.h.genesis}
		h.requireAccepted(h.makeDeposit("honest", testBond))
		for range 5 {
			var commands []Command
			for range 12 {
				commands = append(commands, g.drawCommand(t))
			}
			h.applyEntry(commands...)
			h.advanceTo(h.timeMs + testWindowMs - 1)
			for len(chain) <= int(h.Summary().SealedEpoch) {
				correct := h.makeCorrect(chain[len(chain)-1])
				chain = append(chain, correct)
				g.claims = append(g.claims, correct)
				if correct.epoch > h.Summary().ResolvedEpoch {
					h.requireAccepted(h.makeProposal("honest", correct))
				}
			}
		}
		for _, root := range readAll(h.GetRoots) {
			require.Equal(t, chain[root.Epoch].id, root.ClaimID)
		}
		require.False(t, slices.ContainsFunc(chain[h.Summary().ResolvedEpoch+1:], func(c *testClaim) bool {
			return h.getStatus(c) != protocol.StatusPending
		}), "an honest claim was removed")
	})
}
