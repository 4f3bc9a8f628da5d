package e2e

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
)

func TestL1UnpauseAcceptsPrunedRootsOnlyUpToTheVerifiedEpoch(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	h.requireSettled(3)
	h.waitForL1()
	runClientCommand[any](h.harness, h.withAdminKey(deployment.GuardianKey, "l1", "pause")...)
	prunedURL := h.listenWithFaults(rollupproxy.Faults{FirstRetainedBlock: h.Domain.EpochEndBlock(2) + 1})
	unpause := h.withAdminKey(deployment.L1OwnerKey, "l1", "unpause", "--rollup-url", prunedURL)
	h.requireCommandFails("pruned epochs 1 to 2", unpause...)
	h.requireCommandFails("pruned epochs 2 to 2", append(unpause, "--verified-epoch", "1")...)
	runClientCommand[any](h.harness, append(unpause, "--verified-epoch", "2")...)
	require.False(t, runClientCommand[struct{ Paused bool }](h.harness, "l1", "status").Paused)
}

func TestL1UnpauseRefusesANodeThatHasStalledBeforeAWrongRoot(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup)
	runClientCommand[any](h.harness, h.withAdminKey(deployment.GuardianKey, "l1", "pause")...)
	stalledBlock, blockError := h.L1.Client.BlockNumber(h.ctx)
	stolenKey, keyError := h.GetInstances(deployment.Node)[0].GetKey().Load()
	require.NoError(t, errors.Join(blockError, keyError))
	h.forgeRoots(stolenKey, h.Domain.GenesisRoot, (&l1test.Deployment{Contracts: h.contracts}).NewRoot(1))
	url := l1test.StartProxy(t, h.L1.URL, func(request []byte, forward l1test.Handler) []byte {
		if geth.IsBroadcast(request) {
			t.Error("the command has sent a transaction")
		}
		return forward(bytes.ReplaceAll(request, []byte("latest"), []byte(hexutil.EncodeUint64(stalledBlock))))
	})
	h.requireCommandFails("deadline exceeded",
		h.withAdminKey(deployment.L1OwnerKey, "l1", "unpause", "--l1-url", url, "--timeout", "5s")...)
}
