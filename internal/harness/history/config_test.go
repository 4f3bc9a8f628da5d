package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestSummaryMatchesOnlyWithTheRulesOfItsConfigVersion(t *testing.T) {
	f := newFixture(t)
	c := checker{lists: newLists(), model: f.model}
	current := f.Header.Genesis.GetInitialRules()
	outdated := current
	outdated.Parameters.Vanguards = nil
	c.rules.observeItem(&c, 1, outdated, "replica", 0)
	c.rules.observeItem(&c, 2, current, "replica", 0)
	for version, expected := range map[protocol.Uint64]bool{1: false, 2: true, 3: true} {
		summary := f.model.describeSummary(protocol.Summary{ConfigVersion: version})
		require.NoError(t, c.indexSummary(new(Call), summary))
		require.Equal(t, expected, c.operations[len(c.operations)-1].matchesModel(), "version %d", version)
	}
}
