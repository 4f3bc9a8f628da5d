package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

func TestTargetsShareTheNextProofOfTheirSegment(t *testing.T) {
	var s Schedule
	busy, idle := newProvenSegment(), newProvenSegment()
	addTarget := func(g *segment) {
		s.targets = append(s.targets, target{attacker: new(attacker), segment: g})
		s.planProofs()
	}
	for range 4 {
		addTarget(busy)
	}
	addTarget(idle)
	require.Len(t, s.actions.Proofs, 2)
	require.Zero(t, s.GetStatus().HeldProofCount)

	s.FinishProof(s.actions.Proofs[0], ProofDone)
	s.planProofs()
	require.Len(t, s.actions.Proofs, 3)
	require.Len(t, s.actions.Proofs[2].Submission.ProveFault.Targets, 3)
}

func newProvenSegment() *segment {
	claim := &agent.Claim{Checkpoints: make([]protocol.Hash, 2)}
	return &segment{dispute: &dispute{claim: claim}, receipt: new(protocol.Receipt)}
}
