package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

func TestOrphanedAttackersCountOnlyForAProverThatLeftThemOpen(t *testing.T) {
	var chain agent.Chain
	for epoch := range byte(5) {
		chain.AppendEpoch([]protocol.Hash{{epoch}})
	}
	var claims orphanedClaims
	removeClaim := func(backer byte, epoch protocol.Uint64, parent, id protocol.Hash, status protocol.ClaimStatus) {
		claims.observeEvent(protocol.Event{
			Kind: protocol.EventProposed, Account: protocol.Address{backer}, Epoch: epoch, Parent: parent, ClaimID: id,
		})
		claims.observeEvent(protocol.Event{Kind: protocol.EventRemoved, Status: status, ClaimIDs: []protocol.Hash{id}})
	}
	third, fourth := chain.FindClaim(3), chain.FindClaim(4)
	// Only the first two are further attackers of epochs 1 to 4.
	removeClaim(1, 3, third.Parent, protocol.Hash{1}, protocol.StatusOrphaned)
	removeClaim(2, 4, fourth.Parent, protocol.Hash{2}, protocol.StatusOrphaned)
	removeClaim(2, 4, fourth.Parent, protocol.Hash{3}, protocol.StatusOrphaned)
	removeClaim(3, 4, fourth.Parent, fourth.ID, protocol.StatusOrphaned)
	removeClaim(4, 4, protocol.Hash{1}, protocol.Hash{4}, protocol.StatusOrphaned)
	removeClaim(5, 4, fourth.Parent, protocol.Hash{5}, protocol.StatusCancelled)
	removeClaim(6, 5, fourth.ID, protocol.Hash{6}, protocol.StatusOrphaned)
	removeClaim(7, 4, fourth.Parent, protocol.Hash{7}, protocol.StatusOrphaned)
	eliminations := []protocol.Elimination{{Account: protocol.Address{7}, Epoch: 4}}
	for openCount, expected := range map[int]int{0: 1, 1: 2, 2: 3, 9: 3} {
		run := proverRun{firstEpoch: 1, lastEpoch: 4, openCount: openCount}
		require.Equal(t, expected, run.countAttackers(eliminations, claims.listProposals(&chain)), openCount)
	}
	run := proverRun{firstEpoch: 1, lastEpoch: 4, openCount: 9, closedEpoch: 3}
	require.Equal(t, 2, run.countAttackers(eliminations, claims.listProposals(&chain)),
		"the jobs against the attacker of epoch 3 count as lost already")
}
