package e2e

import (
	"context"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

func TestClientCommandsSettleAnEpochWithoutAgents(t *testing.T) {
	options := newQuickOptions()
	options.Rollup.EpochLimit = 1
	h := startHarness(t, options, deployment.Node, deployment.Rollup)
	h.Processes[0].Kill() // Every command has to fail over.
	proposer := h.GetProcesses(deployment.Proposer)[0]
	deposit := []string{
		"deposit", "--keystore", string(h.GetAdminKey(deployment.CustodianKey).Keystore),
		"--account", proposer.Signer.Hex(), "--amount", "1ETH", "--deposit-id", protocol.Hash{7}.Hex(),
	}
	first := runClientCommand[protocol.Result](h, deposit...)
	assert.Equal(t, first, runClientCommand[protocol.Result](h, deposit...), "a repeated deposit ID credits once")

	readRoot := followRoots(t, h.Directory)
	assert.Equal(t, h.Domain.GenesisRoot, readRoot().Root)

	h.waitForEvent(protocol.EventSealed, 1)
	runFailingArbiter(t, "roots", "1", "--network", h.Directory)
	proposal := runClientCommand[protocol.Result](h, "propose", "--keystore", string(proposer.GetKey().Keystore))
	h.requireSettled(1)

	root := readRoot()
	assert.Equal(t, proposal.ClaimID, root.ClaimID)

	for _, arguments := range [][]string{
		{"roots"}, {"roots", "1"}, {"roots", "latest"}, {"roots", "--block", "7"},
		{"claims", root.ClaimID.Hex()}, {"status"},
	} {
		assert.Contains(t, runArbiter(t, append(arguments, "--network", h.Directory)...), root.Root.Hex(), "arbiter %q",
			arguments)
	}
	assert.Regexp(t, proposer.Signer.Hex()+` +1 ETH +0 +false`,
		runArbiter(t, "account", "--rpc-url", h.Processes[1].GetRPCURL()))
	unpinned := []string{"roots", "1", "--rpc-url", h.Processes[1].GetRPCURL()}
	assert.Contains(t, runFailingArbiter(t, unpinned...), "no signers are pinned")
	assert.Contains(t, runArbiter(t, append(unpinned, "--trust-reported-signers")...), root.Root.Hex())
}

func TestClientCommandNamesUnreachableReplicas(t *testing.T) {
	h := startHarness(t, newQuickOptions())
	message := runFailingArbiter(t, "ledger", "--network", h.Directory, "--timeout", "1s")
	for _, url := range h.GetNetwork().ArbiterURLs {
		assert.Contains(t, message, url)
	}
}

// followRoots runs arbiter roots --follow until the end of the test, and returns a function that reads its next line.
func followRoots(t *testing.T, networkPath string) func() protocol.Root {
	follower := newArbiterCommand(t, "roots", "--follow", "--json")
	follower.Env, follower.Stderr = append(os.Environ(), "ARBITER_NETWORK="+networkPath), os.Stderr
	follower.Cancel = func() error { return follower.Process.Signal(os.Interrupt) }
	stream, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	// After Cancel, Wait returns the context's error only for exit status 0.
	t.Cleanup(func() { assert.ErrorIs(t, follower.Wait(), context.Canceled) })
	decoder := json.NewDecoder(stream)
	return func() (root protocol.Root) {
		require.NoError(t, decoder.Decode(&root))
		return root
	}
}
