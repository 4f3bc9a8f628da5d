package rolluptest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// NewGovernedNode is NewNode for a deployment of which User is the only governor.
func NewGovernedNode(t testing.TB) *Node {
	t.Helper()
	return NewNode(t, func(genesis *protocol.Genesis) {
		genesis.RuleVersion = protocol.LatestRuleVersion
		genesis.Governors = []protocol.Address{genesis.Custodian}
		genesis.GovernorThreshold = 1
	})
}

// SignChange returns the first governance action of a node from NewGovernedNode. It takes effect after 1 ms.
func (n *Node) SignChange(t testing.TB, change func(*protocol.Parameters)) *protocol.Submission {
	t.Helper()
	action := &protocol.Governance{Number: 1, Change: new(n.Domain.GetInitialParameters())}
	change(action.Change)
	action.Signatures = []protocol.Signature{n.User.SignDigest(n.Domain.HashGovernance(action))}
	submission := &protocol.Submission{Governance: action}
	_, err := n.Domain.Sign(submission, n.User)
	require.NoError(t, err)
	return submission
}
