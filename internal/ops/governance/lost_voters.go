package governance

import (
	"fmt"
	"slices"
	"strings"

	"arbiter/protocol"
)

// ListLostVoters returns the names of the voters that keep the cluster at rule version 2, and that action removes.
// The action can be submitted only once they are gone, so their removal carries it as its approval.
func (c *Cluster) ListLostVoters(action *protocol.Governance) []string {
	if len(action.SignerSets) == 0 {
		return nil
	}
	return c.ListOutdatedVoters(action.SignerSets[len(action.SignerSets)-1].Signers...)
}

// ListOutdatedVoters returns the names of the voters that keep the cluster at rule version 2, except excluded signers.
func (c *Cluster) ListOutdatedVoters(excluded ...protocol.Address) (names []string) {
	if c.Rules.RuleVersion != protocol.RuleVersion2 {
		return nil
	}
	for _, member := range c.Members {
		if member.Voter && member.MaxRuleVersion < protocol.RuleVersion3 && !slices.Contains(excluded, member.Signer) {
			names = append(names, member.Name)
		}
	}
	return names
}

// CheckAction is Rules.CheckAction under the rule version that is in force once the lost voters are gone.
func (c *Cluster) CheckAction(action *protocol.Governance) error {
	rules := c.Rules
	if lost := c.ListLostVoters(action); len(lost) > 0 {
		if others := Subtract(c.ListOutdatedVoters(), lost); len(others) > 0 {
			return fmt.Errorf("the action needs rule version 3, which waits for %s too: first start each with this "+
				"release, or replace it with arbiter init if it is lost, and then draft again",
				strings.Join(others, ", "))
		}
		rules.RuleVersion = protocol.RuleVersion3
	}
	return rules.CheckAction(action)
}
