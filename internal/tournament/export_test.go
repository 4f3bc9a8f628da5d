package tournament

import (
	"fmt"
	"testing"

	"arbiter/protocol"
)

// Attack is the input of a benchmark. The benchmarks are in an external package because they import storage.
type Attack struct {
	Domain                    *protocol.Domain
	Setup, Proposals          []Command
	FaultProof, ValidityProof Command
}

// MakeAttack returns claimCount wrong claims in epoch 1. The correct claim, and one wrong claim of each identity,
// are extended to depth epochs.
func MakeAttack(b *testing.B, identityCount, claimCount, depth int) Attack {
	builder := newBuilder(b, newTestDomain(b, 60, claimCount))
	f := builder.makeFlood(identityCount, claimCount)
	tips := map[string]*testClaim{"honest": f.correct}
	for index := range identityCount {
		tips[fmt.Sprint("a", index)] = f.wrong[index]
	}
	for epoch := 2; epoch <= depth; epoch++ {
		f.setup = append(f.setup, builder.makeSeal(protocol.Uint64(epoch)))
		for name, tip := range tips {
			tips[name] = builder.makeWrong(tip, 0, "next")
			f.proposals = append(f.proposals, builder.makeProposal(name, tips[name]))
		}
	}
	return Attack{
		Domain: builder.domain, Setup: f.setup, Proposals: f.proposals,
		FaultProof:    builder.makeConviction(0, f.wrong[:min(identityCount, protocol.MaxTargets)]...),
		ValidityProof: builder.makeValidityProof(f.correct, makeReceipts(f.correct, "prover")),
	}
}
