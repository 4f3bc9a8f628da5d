package schedule_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
)

// Known issue provers-3. The attackers use only the receipt that the prover has published before the deadline.
func TestUnderfundedProverBlocksAnOverdueWrongClaim(t *testing.T) {
	resolvesWrongClaim := func(isBonded bool) bool {
		s := newSimulation(t, parameters{segmentCount: 8, slotCount: 1})
		s.sealEpochs(1)
		backer := s.addAttacker()
		s.Propose(backer, s.chain.Claims[0].Parent, s.chain.Claims[0].Checkpoints)
		for _, segment := range []int{4, 4, 4, 5, 5} {
			s.proposeWrongClaim(s.addAttacker(), 1, segment)
		}
		accomplices := s.attackers
		wrong := s.proposeWrongClaim(s.addAttacker(), 1, 7)
		s.advanceTime(jobMs / 4)
		if isBonded {
			s.startProver()
		} else {
			s.restartProver(protocol.Address{1, 2, 3}, nil)
		}
		s.advanceTime(s.windowMs)
		require.GreaterOrEqual(t, s.Machine.Summary().Ledger.EliminatedCount, protocol.Uint64(3))

		for _, accomplice := range accomplices {
			s.convictOwnClaim(s.proposeWrongClaim(accomplice, 1, 4))
		}
		root := s.Archive.GetRoot(1)
		return root != nil && root.ClaimID == wrong.id
	}
	require.False(t, resolvesWrongClaim(true))
	knownissue.ExpectFailure(t, resolvesWrongClaim(false), "a wrong root resolves beside a prover without a bond")
}
