package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
)

// The signers' keys can create a game that no replica knows, so the arbiter's own roots stay correct.
func TestL1RootThatBypassesTheArbiterPausesThePortal(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	h := startL1Harness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer)
	stolenKey, err := h.GetInstances(deployment.Node)[0].GetKey().Load()
	require.NoError(t, err)
	forger := &l1test.Deployment{Contracts: h.contracts}
	h.requireSettled(2)
	genuine, err := h.Client.GetRoot(h.ctx, 2)
	require.NoError(t, err)
	h.sendAsUser(h.contracts.NewRootsCall(forger.NewRoot(1, stolenKey), *genuine))

	h.requireCommandFails("epoch 1", h.withAdminKey(deployment.L1OwnerKey, "l1", "unpause")...)
	h.requireCommandFails("violation", "audit")
	require.NoError(t, h.Start(h.ctx, deployment.Monitor))
	h.waitUntilPortalIsPaused()
}
