package governance

import (
	"slices"

	"arbiter/protocol"
)

// ListLostVoters returns the names of the voters that keep the cluster at rule version 2, and that action removes.
// The action can be submitted only once they are gone, so their removal carries it as its approval.
func (c *Cluster) ListLostVoters(action *protocol.Governance) (names []string) {
	if c.Rules.RuleVersion != protocol.RuleVersion2 || len(action.SignerSets) == 0 {
		return nil
	}
	target := action.SignerSets[len(action.SignerSets)-1].Signers
	for _, member := range c.Members {
		if member.Voter && member.MaxRuleVersion < protocol.RuleVersion3 && !slices.Contains(target, member.Signer) {
			names = append(names, member.Name)
		}
	}
	return names
}

// CheckAction is Rules.CheckAction under the rule version that is in force once the lost voters are gone.
func (c *Cluster) CheckAction(action *protocol.Governance) error {
	rules := c.Rules
	if len(c.ListLostVoters(action)) > 0 {
		rules.RuleVersion = protocol.RuleVersion3
	}
	return rules.CheckAction(action)
}
