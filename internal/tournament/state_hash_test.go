package tournament

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// A replica's state hash chains every write of the machine, in order. Replicas of different releases run together
// during an upgrade, so the digests in this file never change: a change that needs other writes is a new rule version.

// history applies entries to one machine, without the harness's checks.
type history struct {
	*builder
	*Machine
	store  *recordingStore
	source *rand.PCG
	timeMs uint64
	claims []*testClaim
	sent   []Command
}

func newHistory(t *testing.T, domain *protocol.Domain, seed uint64) *history {
	store := &recordingStore{MemoryStore: NewMemoryStore()}
	h := &history{
		builder: newBuilder(t, domain),
		Machine: Open(domain, store),
		store:   store,
		source:  rand.NewPCG(seed, 0),
	}
	h.claims = []*testClaim{h.makeCorrect(h.genesis)}
	h.sent = []Command{h.makeSeal(1)}
	return h
}

func (h *history) drawIndex(count int) int { return int(h.source.Uint64() % uint64(count)) }

// drawAccount moves on to new accounts as old ones are eliminated.
func (h *history) drawAccount() string {
	return fmt.Sprint("a", int(h.Summary().Ledger.EliminatedCount)+h.drawIndex(6))
}

// drawClaim returns a recent claim, or a child of the last resolved one.
func (h *history) drawClaim() *testClaim {
	resolvedID := h.Summary().ResolvedClaimID
	index := slices.IndexFunc(h.claims, func(c *testClaim) bool { return c.id == resolvedID })
	if index >= 0 && h.drawIndex(4) == 0 {
		return h.makeCorrect(h.claims[index])
	}
	return h.claims[len(h.claims)-1-h.drawIndex(min(12, len(h.claims)))]
}

func (h *history) drawCommand() Command {
	name := h.drawAccount()
	c := h.drawClaim()
	segment := h.drawIndex(len(c.roots) - 1)
	propose := func(proposed *testClaim) Command {
		h.claims = append(h.claims, proposed)
		return h.makeProposal(name, proposed)
	}
	switch h.drawIndex(16) {
	case 0, 1, 2:
		return propose(h.makeCorrect(c))
	case 3, 4, 5:
		return propose(h.makeWrong(c.parent, segment, fmt.Sprint("x", h.drawIndex(3))))
	case 6, 7:
		return propose(c)
	case 8, 9:
		return h.makeConviction(segment, c, h.drawClaim())
	case 10:
		return h.makeSeal(min(h.Summary().SealedEpoch+1, h.Summary().ResolvedEpoch+4))
	case 11:
		return h.makeValidityProof(c, makeReceipts(c, name))
	case 12:
		return h.sent[h.drawIndex(len(h.sent))]
	case 13:
		return h.makeWithdrawal(name, h.GetAccount(toAddress(name)).Version)
	default:
		return h.makeDeposit(name, uint64(1+h.drawIndex(4*testBond)))
	}
}

// runEntries applies random entries. Some skip a day, after which results expire.
func (h *history) runEntries(entryCount int, drawCommand func() Command) {
	for range entryCount {
		h.timeMs += uint64(h.drawIndex(testWindowMs / 4))
		if h.drawIndex(60) == 0 {
			h.timeMs += uint64(resultRetentionMs)
		}
		commands := make([]Command, h.drawIndex(6))
		for index := range commands {
			commands[index] = drawCommand()
		}
		h.sent = append(h.sent, commands...)
		h.Apply(h.timeMs, commands)
	}
}

// runFlood exceeds every batch size and budget of the machine, and the number of retained events.
func (h *history) runFlood() {
	const identityCount, claimCount = 1500, 53_000
	correct := h.makeCorrect(h.genesis)
	commands := []Command{
		h.makeSeal(1), h.makeSeal(2), h.makeDeposit("honest", testBond),
		h.makeProposal("honest", correct), h.makeProposal("honest", h.makeCorrect(correct)),
	}
	var wrong []*testClaim
	for index := range claimCount {
		name := fmt.Sprint("a", index%identityCount)
		if index < identityCount {
			commands = append(commands, h.makeDeposit(name, testBond))
		}
		wrong = append(wrong, h.makeWrong(h.genesis, 0, fmt.Sprint("x", index)))
		commands = append(
			commands,
			h.makeProposal(name, wrong[index]),
			h.makeProposal(name, h.makeCorrect(wrong[index])),
		)
	}
	commands = append(
		commands,
		h.makeConviction(0, wrong[:700]...),
		h.makeValidityProof(correct, makeReceipts(correct, "p")),
	)
	for entry := range slices.Chunk(commands, 97) {
		for _, outcome := range h.Apply(1, entry) {
			require.NoError(h.t, outcome.Err)
		}
	}
	for day := range uint64(8) {
		h.Apply(day*uint64(resultRetentionMs+1), nil)
		for h.HasGarbage() {
			h.Apply(0, nil)
		}
	}
	require.Positive(h.t, h.events.trimmed)
	require.Equal(h.t, h.results.count, h.results.trimmed)
}

func chainDigests(previous, next protocol.Hash) protocol.Hash {
	return toHash(previous.Hex() + next.Hex())
}

// The expected digests were computed by the machine of release 41e9406.
func TestVersion1WritesArePinned(t *testing.T) {
	t.Parallel()
	t.Run("vectors", func(t *testing.T) {
		data, err := os.ReadFile("testdata/protocol-vectors.jsonl")
		require.NoError(t, err)
		var digest protocol.Hash
		for line := range bytes.Lines(data) {
			var v vector
			require.NoError(t, json.Unmarshal(line, &v))
			h := newNamedHarness(t, newTestDomain(t, v.Config.SegmentCount, v.Config.MaxExtraProposals))
			for _, step := range v.Steps {
				if step.Op == "advance" {
					h.Apply(step.Time, nil)
				} else {
					h.Apply(0, []Command{makeVectorCommand(h, step)})
				}
			}
			digest = chainDigests(digest, h.store.digest)
		}
		require.Equal(t, "0x0c31fa578c71226724752c7680826b47a8542fddd171bb56f8ae1f36b5d9284c", digest.Hex())
	})
	t.Run("random", func(t *testing.T) {
		var digest protocol.Hash
		var resolvedCount, eliminatedCount protocol.Uint64
		for seed := range 80 {
			h := newHistory(t, newTestDomain(t, 1+seed%3, seed%5), uint64(seed))
			h.runEntries(300, h.drawCommand)
			digest = chainDigests(digest, h.store.digest)
			resolvedCount += h.Summary().ResolvedEpoch
			eliminatedCount += h.Summary().Ledger.EliminatedCount
		}
		require.Greater(t, min(resolvedCount, eliminatedCount), protocol.Uint64(300))
		require.Equal(t, "0x7e3e684ead1599e8469c3539d5b12eb4cc5fcee5d3efa3b3e77ce3318cc434bf", digest.Hex())
	})
	t.Run("flood", func(t *testing.T) {
		h := newHistory(t, newTestDomain(t, 1, 4096), 0)
		h.runFlood()
		require.Equal(t, "0x32cd9325c2f3ec2e28be20ff2aaadeb15dce622eca46265b2e621aae0fb062e8", h.store.digest.Hex())
	})
}
