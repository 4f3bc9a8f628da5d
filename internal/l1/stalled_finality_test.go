package l1_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/protocol"
)

// constantRollup has the same root in every epoch.
type constantRollup protocol.Hash

func (r constantRollup) GetEpochRoot(context.Context, protocol.Uint64) (protocol.Hash, error) {
	return protocol.Hash(r), nil
}

// The portal pays whether or not L1 finalizes.
func TestWrongGameIsFoundWithoutTheFinalizedState(t *testing.T) {
	chain, d := startDeployment(t)
	url := l1test.StartProxy(t, chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if bytes.Contains(request, []byte("finalized")) {
			return []byte(`{"jsonrpc": "2.0", "id": 1, "error": {"code": -32000, "message": "missing trie node"}}`)
		}
		return forward(request)
	})
	locator, err := l1.Location{L1URL: url}.NewLocator(d.Domain)
	require.NoError(t, err)
	relayFirstRoot(chain, d)
	problem, err := l1.NewGameWatcher(locator, l1.RootSources{Rollup: constantRollup{1}}).FindProblem(chain.Context)
	require.Contains(t, problem, "epoch 1", "error: %v", err)
}
