package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestRestoredEliminationMayPrecedeTheChangeThatLoweredItsBond(t *testing.T) {
	lowered := &protocol.Parameters{Bond: protocol.NewAmount(5)}
	a := &auditor{domain: new(protocol.Domain)}
	a.domain.Bond = protocol.NewAmount(10)
	a.history = []protocol.GovernanceRecord{{
		Governance: protocol.Governance{Change: lowered},
		Effect:     &protocol.GovernanceEffect{Parameters: *lowered, FromSequence: 20},
	}}
	require.Equal(t, lowered.Bond, a.findRequiredBond(protocol.Elimination{Sequence: 3}))
	require.Equal(t, a.domain.Bond, a.findRequiredBond(protocol.Elimination{Sequence: 3, ClaimID: protocol.Hash{1}}))
}
