package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestReplayRefusesAFutureRuleVersion(t *testing.T) {
	domain := protocoltest.NewDeployment(t, protocoltest.WithLatestRules).Domain
	upgrade := tournament.NewInternalCommand(domain, protocol.Internal{RuleVersion: protocol.LatestRuleVersion + 1})
	entries := []decodedEntry{{nowMs: 1, commands: []tournament.Command{upgrade}}}
	s := &source{domain: domain, state: newScratchStore(t)}
	err := storage.Catch(func() { s.replayLog(slices.Values(entries), []byte("{}"), false) })
	require.ErrorContains(t, err, "this release supports at most")
}

func newScratchStore(t *testing.T) *scratchStore {
	state, err := createScratchStore(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(state.remove)
	return state
}
