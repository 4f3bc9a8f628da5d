package governance_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
)

// Known issue operations-2.
func TestRevocationOfTheSequencerKeepsAPendingChange(t *testing.T) {
	c := newTestCluster(t)
	change := c.draftChange(raiseBond)
	c.submitAction(change)
	require.Equal(t, change.Change.Bond, c.getFinalRules().Parameters.Bond)

	action, _ := c.draftRevocation(protocol.Revocation{Keys: []protocol.Address{c.keys.Sequencer.Address()}})
	c.submitAction(action)
	knownissue.ExpectFailure(t, c.getFinalRules().Parameters.Bond != change.Change.Bond,
		"a revocation that leaves no sequencer drops the pending change of the bond")
}

// Known issue operations-21.
func TestAppointedKeyHasItsRoleBetweenTwoChanges(t *testing.T) {
	c := newTestCluster(t)
	c.submitAction(c.draftChange(func(p *protocol.Parameters) { p.Executors = []protocol.Address{{1}} }))
	appointed := protocol.Address{2}
	action, _ := c.draftRevocation(protocol.Revocation{
		Keys: c.Rules.Parameters.Executors, Compromised: true, Executors: []protocol.Address{appointed},
	})
	c.submitAction(action)
	c.History[1].TimeMs++
	firstEffectMs := c.History[0].EffectiveMs
	require.Contains(t, c.replayHistory(firstEffectMs-1).Parameters.Executors, appointed)
	require.Contains(t, c.replayHistory(firstEffectMs+1).Parameters.Executors, appointed)
	knownissue.ExpectFailure(t, !slices.Contains(c.replayHistory(firstEffectMs).Parameters.Executors, appointed),
		"an earlier pending change removes an appointed executor until the revocation's own change takes effect")
}
