package governance_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/governance"
	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

var vanguard = protocol.Address{7}

// testCluster derives its rules from the history with the replicas' state machine.
type testCluster struct {
	governance.Cluster
	t    *testing.T
	keys *protocoltest.Deployment
}

func newTestCluster(t *testing.T) *testCluster {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules, func(genesis *protocol.Genesis) {
		genesis.Vanguards = []protocol.Address{vanguard}
	})
	return &testCluster{governance.Cluster{Domain: d.Domain, Rules: d.Domain.GetInitialRules()}, t, d}
}

func (c *testCluster) replayHistory(nowMs protocol.Uint64) protocol.Rules {
	rules, err := tournament.ReplayGovernance(c.Domain, c.History, nowMs)
	require.NoError(c.t, err)
	return rules
}

func (c *testCluster) getFinalRules() *protocol.Rules {
	return new(c.replayHistory(c.Domain.GetNoticePeriodMs()))
}

func (c *testCluster) submitAction(action *protocol.Governance) {
	action.Number = c.Rules.GovernanceCount + 1
	action.Signatures = []protocol.Signature{c.keys.Governor.SignDigest(c.Domain.HashGovernance(action))}
	c.History = append(c.History, protocol.GovernanceRecord{
		Governance: *action, Sequence: action.Number, EffectiveMs: c.Domain.GetNoticePeriodMs(),
	})
	c.Rules = c.replayHistory(0)
}

func (c *testCluster) draftChange(edit func(*protocol.Parameters)) *protocol.Governance {
	parameters := c.GetFutureParameters()
	edit(&parameters)
	return &protocol.Governance{Change: &parameters}
}

func (c *testCluster) draftRevocation(revocation protocol.Revocation) (action *protocol.Governance, warnings string) {
	action = &protocol.Governance{Revoke: &revocation}
	c.KeepPendingChanges(action)
	return action, strings.Join(c.ListWarnings(action), "\n")
}

func raiseBond(parameters *protocol.Parameters) { parameters.Bond = protocol.NewAmount(2000) }

func TestRevocationRepeatsThePendingChangeThatItCancels(t *testing.T) {
	c := newTestCluster(t)
	revocation := protocol.Revocation{Keys: []protocol.Address{c.keys.Guardian.Address()}}
	action, _ := c.draftRevocation(revocation)
	require.Nil(t, action.Change, "nothing is pending")

	change := c.draftChange(raiseBond)
	change.Change.Vanguards, change.WithoutVanguards = nil, true
	c.submitAction(change)
	action, warnings := c.draftRevocation(revocation)
	assert.Contains(t, warnings, "cancels the pending change 1")
	assert.Subset(t, c.DescribeDraft(action),
		[]governance.Row{{"cancel change", "1"}, {"bond", "1000 wei -> 2000 wei"}})
	c.submitAction(action)
	final := c.getFinalRules()
	assert.Equal(t, change.Change.Bond, final.Parameters.Bond)
	assert.False(t, final.RequiresEndorsement())
	assert.Empty(t, final.Parameters.Guardians)
}

func TestAppointedKeyOutlastsAPendingChange(t *testing.T) {
	c := newTestCluster(t)
	c.submitAction(c.draftChange(func(p *protocol.Parameters) { p.Executors = []protocol.Address{{1}} }))
	action, warnings := c.draftRevocation(protocol.Revocation{
		Keys: c.Rules.Parameters.Executors, Compromised: true, Executors: []protocol.Address{{2}},
	})
	assert.Contains(t, warnings, "the pending change 1 removes the appointed "+protocol.Address{2}.Hex())
	c.submitAction(action)
	assert.Equal(t, []protocol.Address{{1}, {2}}, c.getFinalRules().Parameters.Executors)
}

func TestPendingChangeNeverBlocksARevocation(t *testing.T) {
	c := newTestCluster(t)
	c.submitAction(c.draftChange(raiseBond))
	action, warnings := c.draftRevocation(protocol.Revocation{Keys: []protocol.Address{c.Domain.Treasury}})
	assert.Nil(t, action.Change)
	assert.Contains(t, warnings, "must set bond again: 1000 wei -> 2000 wei")
}

func TestChangeIsComparedWithTheOneThatItReplaces(t *testing.T) {
	c := newTestCluster(t)
	reversal := c.draftChange(func(*protocol.Parameters) {})
	c.submitAction(c.draftChange(raiseBond))
	assert.Equal(t, []governance.Row{{"bond", "1000 wei -> 2000 wei (as in the previous pending change)"}},
		c.DescribeDraft(c.draftChange(raiseBond)))
	expected := []governance.Row{{"bond", "2000 wei -> 1000 wei"}}
	assert.Equal(t, expected, c.DescribeDraft(reversal))
	c.submitAction(reversal)
	assert.Equal(t, expected, c.DescribeRecord(&c.History[1]), "while it is pending")

	c.Rules = *c.getFinalRules()
	for index, record := range c.History {
		c.History[index].Effect = &protocol.GovernanceEffect{
			Parameters: *record.Change, FromSequence: 3, ConfigVersion: 2 + record.Number,
		}
	}
	assert.Equal(t, expected, c.DescribeRecord(&c.History[1]), "after its effect")
}

func TestFileWarnsThatARevokedVoterKeepsSigning(t *testing.T) {
	c := newTestCluster(t)
	c.Members = []protocol.Member{{Signer: protocol.Address{1}, Voter: true}}
	action := &protocol.Governance{Number: 1, Revoke: &protocol.Revocation{Keys: c.ListSigners()}}
	path := filepath.Join(t.TempDir(), "action.toml")
	require.NoError(t, governance.CreateFile(path, c.Domain, action, c.ListWarnings(action)...))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Contains(t, string(text), "keeps signing certificates")
	_, err = governance.LoadFile(path, c.Domain)
	assert.NoError(t, err)
}
