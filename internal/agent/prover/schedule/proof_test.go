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

// A revocation orphans all claims, and the rejection of a proof can arrive before the reload that follows.
func TestJobIsLostUnlessAnEventReportsItsAttacker(t *testing.T) {
	for _, test := range []struct {
		outcome       ProofOutcome
		hasEvent      bool
		expectedCount int
	}{{ProofObsolete, false, 1}, {ProofObsolete, true, 0}, {ProofDone, false, 0}} {
		s := Schedule{storedReceipts: map[protocol.Uint64][]protocol.Receipt{}}
		s.reload(acceptReceipt)
		g := newProvenSegment()
		g.dispute.segments = map[protocol.Uint64]*segment{0: g}
		s.disputes = []*dispute{g.dispute}
		backer := protocol.Address{1}
		s.addTarget(g, proposal{backer: backer})
		s.planProofs()
		s.FinishProof(s.actions.Proofs[0], test.outcome)
		if test.hasEvent {
			s.removeAttacker(backer)
		}
		s.reload(acceptReceipt)
		require.Equal(t, test.expectedCount, s.GetStatus().LostJobCount)
	}
}

func newProvenSegment() *segment {
	claim := &agent.Claim{Checkpoints: make([]protocol.Hash, 2)}
	return &segment{dispute: &dispute{claim: claim}, receipt: new(protocol.Receipt)}
}
