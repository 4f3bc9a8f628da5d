package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// forgeRoots posts roots to L1 as a chain that starts at parentRoot, with the key of the only voter.
func (h *l1Harness) forgeRoots(stolenKey *protocol.Signer, parentRoot protocol.Hash, roots ...protocol.Root) {
	forger := &l1test.Deployment{Contracts: h.contracts}
	var transitions []protocol.Transition
	for _, root := range roots {
		transitions = append(transitions, forger.SignTransition(parentRoot, root, stolenKey))
		parentRoot = root.Root
	}
	h.sendAsUser(h.contracts.NewTransitionsCall(transitions...))
}

func TestL1RootThatStolenKeysPostPausesThePortal(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	h := startL1Harness(t, options, deployment.Node, deployment.Rollup, deployment.Monitor)
	stolenKey, err := h.GetInstances(deployment.Node)[0].GetKey().Load()
	require.NoError(t, err)
	root := protocol.Root{Epoch: 1, L2BlockNumber: h.Domain.EpochEndBlock(1_000_000), Root: protocol.Hash{1}}
	h.forgeRoots(stolenKey, h.Domain.GenesisRoot, root)
	h.waitUntilPortalIsPaused()
	h.requireCommandFails("wrong root on L1", h.withAdminKey(deployment.L1OwnerKey, "l1", "unpause")...)

	change := protocol.SignerChange{Version: 1, Signers: []protocol.Address{attackerAccount}}
	change.Signatures = l1test.SignDigest(h.Domain.HashSigners(change.Version, change.Signers), stolenKey)
	h.sendAsUser(h.contracts.NewSignersCall(change))
	h.requireCommandFails("found 2 violations", "audit")
}
