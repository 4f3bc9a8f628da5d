package tournament

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// vector is one scenario from an independent model of the rules.
type vector struct {
	Seed   int
	Config struct {
		Window, Bond, MaxExtraProposals, SegmentCount int
	}
	Steps    []vectorStep
	Expected struct {
		Resolved, Eliminated []string
		Held, Paid           map[string]uint64
		Deposited            uint64
	}
}

type vectorStep struct {
	Op, Address, Parent, Claim, PreRoot, PostRoot, Beneficiary string
	Amount, Time, Epoch                                        uint64
	Segment                                                    int
	Checkpoints, Targets                                       []string
	Error                                                      protocol.Reason
	StatusChanges                                              map[string]protocol.ClaimStatus
}

// namedHarness refers to claims by name.
type namedHarness struct {
	*harness
	claimsByName map[string]*testClaim
	claimNames   map[protocol.Hash]string
}

func newNamedHarness(t testingT, domain *protocol.Domain) *namedHarness {
	h := &namedHarness{newHarness(t, domain), map[string]*testClaim{}, map[protocol.Hash]string{}}
	h.nameClaim("genesis", h.genesis)
	return h
}

func (h *namedHarness) nameClaim(name string, c *testClaim) {
	h.claimsByName[name], h.claimNames[c.id] = c, name
}

func (h *namedHarness) findClaims(names []string) (claims []*testClaim) {
	for _, name := range names {
		require.Contains(h.t, h.claimsByName, name)
		claims = append(claims, h.claimsByName[name])
	}
	return claims
}

func TestVectors(t *testing.T) {
	data, err := os.ReadFile("testdata/protocol-vectors.jsonl")
	require.NoError(t, err)
	require.Equal(t, 60, bytes.Count(data, []byte("\n")))
	for line := range bytes.Lines(data) {
		var v vector
		require.NoError(t, json.Unmarshal(line, &v))
		t.Run(fmt.Sprint("seed", v.Seed), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, []int{testWindowMs, testBond}, []int{v.Config.Window, v.Config.Bond})
			h := newNamedHarness(t, newTestDomain(t, v.Config.SegmentCount, v.Config.MaxExtraProposals))
			for index, step := range v.Steps {
				runVectorStep(h, step, fmt.Sprintf("step %d: %+v", index, step))
			}
			checkVectorEnd(h, &v)
		})
	}
}

func makeVectorCommand(h *namedHarness, step vectorStep) Command {
	switch step.Op {
	case "seal":
		return h.makeSeal(h.Summary().SealedEpoch + 1)
	case "deposit":
		return h.makeDeposit(step.Address, step.Amount)
	case "propose":
		h.nameClaim(step.Claim, h.claimsByName[step.Parent].makeChild(step.Checkpoints...))
		return h.makeProposal(step.Address, h.claimsByName[step.Claim])
	case "proveFault":
		receipt := makeReceipt(protocol.Uint64(step.Epoch), step.Segment, step.PreRoot, step.Beneficiary)
		receipt.PostRoot = toHash(step.PostRoot)
		return h.makeFaultProof(receipt, h.findClaims(step.Targets)...)
	case "proveValidity":
		return h.makeValidityProof(
			h.claimsByName[step.Claim],
			makeReceipts(h.claimsByName[step.Claim], step.Beneficiary),
		)
	default:
		require.Equal(h.t, "withdraw", step.Op)
		return h.makeCurrentWithdrawal(step.Address)
	}
}

// mergeRemovals treats cancelled and orphaned as equal, since a claim that is both may get either.
func mergeRemovals(status protocol.ClaimStatus) protocol.ClaimStatus {
	if status == protocol.StatusOrphaned {
		return protocol.StatusCancelled
	}
	return status
}

func runVectorStep(h *namedHarness, step vectorStep, label string) {
	before := map[string]protocol.ClaimStatus{}
	for name, c := range h.claimsByName {
		before[name] = h.getStatus(c)
	}
	if step.Op == "advance" {
		h.advanceTo(step.Time)
	} else {
		outcome := h.submitCommand(makeVectorCommand(h, step))
		require.Equal(h.t, step.Error, protocol.GetReason(outcome.Err), label)
		require.False(h.t, outcome.IsRetry, label)
	}
	expected, actual := map[string]protocol.ClaimStatus{}, map[string]protocol.ClaimStatus{}
	for name, status := range step.StatusChanges {
		expected[name] = mergeRemovals(status)
	}
	for name, c := range h.claimsByName {
		if status := h.getStatus(c); status != before[name] && status != "unknown" {
			actual[name] = mergeRemovals(status)
		}
	}
	require.Equal(h.t, expected, actual, label)
}

func checkVectorEnd(h *namedHarness, v *vector) {
	resolved, eliminated := []string{}, []string{}
	for _, root := range readAll(h.GetRoots)[1:] {
		resolved = append(resolved, h.claimNames[root.ClaimID])
	}
	for _, elimination := range readAll(h.GetEliminations) {
		eliminated = append(eliminated, toName(elimination.Account))
	}
	require.Equal(h.t, v.Expected.Resolved, resolved)
	require.ElementsMatch(h.t, v.Expected.Eliminated, eliminated)
	require.Equal(h.t, protocol.NewAmount(v.Expected.Deposited), h.Summary().Ledger.Deposited)
	// The expected amounts add up to the deposited total, so no other account can hold or have received funds.
	for name, wei := range v.Expected.Held {
		require.Equal(h.t, protocol.NewAmount(wei), h.GetAccount(toAddress(name)).Balance, name)
	}
	for name, wei := range v.Expected.Paid {
		require.Equal(h.t, protocol.NewAmount(wei), h.sumPayouts(name), name)
	}
}

func (h *harness) sumPayouts(recipient string) (total protocol.Amount) {
	for _, payout := range readAll(h.GetPayouts) {
		if payout.Recipient == toAddress(recipient) {
			addAmount(&total, payout.Amount)
		}
	}
	return total
}
