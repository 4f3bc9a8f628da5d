package governance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestFollowUpsKeepTheAppointedKeyAndTheFinalOutcome(t *testing.T) {
	for _, testCase := range []struct{ hasLaterChange, isWithoutVanguards bool }{
		{true, false}, {true, true}, {false, true},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			c := newTestCluster(t)
			rotated, appointed := protocol.Address{1}, protocol.Address{2}
			executors := []protocol.Address{rotated, appointed}
			first := c.draftChange(func(p *protocol.Parameters) { p.Executors = []protocol.Address{rotated} })
			if testCase.isWithoutVanguards {
				first.Change.Vanguards, first.WithoutVanguards = nil, true
			}
			c.submitAction(first)
			if testCase.hasLaterChange {
				c.submitAction(c.draftChange(func(p *protocol.Parameters) { p.Executors = executors }))
			}
			action, _ := c.draftRevocation(protocol.Revocation{
				Keys: c.Rules.Parameters.Executors, Compromised: true, Executors: []protocol.Address{appointed},
			})
			c.submitWithFollowUps(action)

			for _, pending := range c.Rules.PendingChanges {
				require.Contains(t, pending.Change.Executors, appointed, "change %d", pending.Number)
			}
			require.Equal(t, executors, c.getFinalRules().Parameters.Executors)
			require.Equal(t, !testCase.isWithoutVanguards, c.getFinalRules().RequiresEndorsement())
		})
	}
}
