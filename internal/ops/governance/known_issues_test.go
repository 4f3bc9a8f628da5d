package governance_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/tournament/tournamenttest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func (c *testCluster) submitWithFollowUps(action *protocol.Governance) {
	followUps := c.PlanFollowUps(action)
	c.submitAction(action)
	for _, followUp := range followUps {
		c.submitAction(followUp)
	}
}

// Known issue operations-2.
func TestRevocationOfTheTreasuryKeepsAPendingChange(t *testing.T) {
	c := newTestCluster(t)
	change := c.draftChange(raiseBond)
	c.submitAction(change)
	require.Equal(t, change.Change.Bond, c.getFinalRules().Parameters.Bond)

	action, _ := c.draftRevocation(protocol.Revocation{Keys: []protocol.Address{c.Domain.Treasury}})
	c.submitWithFollowUps(action)
	knownissue.ExpectFailure(t, c.getFinalRules().Parameters.Bond != change.Change.Bond,
		"a revocation of the treasury without a successor drops the pending change of the bond")
}

// Known issue operations-21.
func TestAppointedKeyHasItsRoleAfterAChangeThatApprovesSigners(t *testing.T) {
	c := newTestCluster(t)
	change := c.draftChange(func(p *protocol.Parameters) { p.Executors = []protocol.Address{{1}} })
	change.SignerSets = []protocol.SignerSet{{Version: 1, Signers: []protocol.Address{{3}}}}
	c.submitAction(change)
	appointed := protocol.Address{2}
	action, _ := c.draftRevocation(protocol.Revocation{
		Keys: c.Rules.Parameters.Executors, Compromised: true, Executors: []protocol.Address{appointed},
	})
	c.submitWithFollowUps(action)
	c.History[1].TimeMs++
	firstEffectMs := c.History[0].EffectiveMs
	require.Contains(t, c.replayHistory(firstEffectMs-1).Parameters.Executors, appointed)
	require.Contains(t, c.replayHistory(firstEffectMs+1).Parameters.Executors, appointed)
	knownissue.ExpectFailure(t, !slices.Contains(c.replayHistory(firstEffectMs).Parameters.Executors, appointed),
		"an earlier pending change removes an appointed executor until the revocation's own change takes effect")
}

// Known issue governors-2.
func TestReplicasRefuseAFollowUpWithoutItsRevocation(t *testing.T) {
	c := newTestCluster(t)
	change := c.draftChange(func(p *protocol.Parameters) { p.Executors = []protocol.Address{{1}} })
	c.submitAction(change)
	revocation, _ := c.draftRevocation(protocol.Revocation{
		Keys: c.Rules.Parameters.Executors, Compromised: true, Executors: []protocol.Address{{2}},
	})
	change.Number, revocation.Number = 1, 2
	followUps := c.PlanFollowUps(revocation)
	require.Len(t, followUps, 1)

	a := tournamenttest.NewArbiter(t, 1, 1000, protocoltest.WithLatestRules)
	unrelated := protocol.Governance{Number: revocation.Number, SpentWithdrawals: []protocol.Hash{{1}}}
	require.NoError(t, a.SubmitSigned(a.SignGovernance(*change)).Err)
	require.NoError(t, a.SubmitSigned(a.SignGovernance(unrelated)).Err)
	require.Len(t, a.Machine.GetRules().PendingChanges, 1)
	err := a.SubmitSigned(a.SignGovernance(*followUps[0])).Err
	knownissue.ExpectFailure(t, err == nil && len(a.Machine.GetRules().PendingChanges) == 0,
		"a follow-up cancels a pending change although another action has its revocation's number")
}
