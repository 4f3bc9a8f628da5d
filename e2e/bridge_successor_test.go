package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

func TestUncertifiedFirstRootIsDeniedAndTheSuccessorWaitsForItsImport(t *testing.T) {
	old := startBridgeHarness(t, newQuickOptions(), deployment.Node, deployment.Rollup, deployment.Bridge)
	old.waitForBridge(func(bridge.Status) bool { return old.getSummary().SealedEpoch > 0 })
	anchor, err := old.Client.GetLatestRoot(old.ctx)
	require.NoError(t, err)
	proposer, err := old.GetProcesses(deployment.Proposer)[0].GetKey().Load()
	require.NoError(t, err)
	custodian, err := old.GetAdminKey(deployment.CustodianKey).Load()
	require.NoError(t, err)
	deposit := &protocol.Deposit{DepositID: protocol.Hash{1}, Account: proposer.Address(), Amount: old.Domain.Bond}
	_, err = old.Client.SignAndSubmit(old.ctx, custodian, &protocol.Submission{Deposit: deposit})
	require.NoError(t, err)
	wrongRoot := protocol.Hash{1}
	proposal := &protocol.Propose{
		Parent: anchor.ClaimID, Checkpoints: slices.Repeat([]protocol.Hash{wrongRoot}, old.Domain.SegmentCount()),
	}
	_, err = old.Client.SignAndSubmit(old.ctx, proposer, &protocol.Submission{Propose: proposal})
	require.NoError(t, err)
	old.waitForBridge(func(status bridge.Status) bool { return status.LacksLaterRoot })
	runArbiter(t, old.appendGuardianFlags("bridge", "deny", "--epoch", "1", "--root", wrongRoot.Hex())...)

	next := old.createSuccessor(anchor, old.GetProcesses(deployment.Rollup)[0].GetConfigPath())
	require.NoError(t, next.Start(next.ctx, deployment.Node))
	require.False(t, next.getSummary().Bridge.Open)
	runArbiter(t, next.appendGuardianFlags("bridge", "import", "--from-network", old.Directory)...)
	require.True(t, next.getSummary().Bridge.Open)
}
