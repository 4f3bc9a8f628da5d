package e2e

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/deployment"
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

	follower := newArbiterCommand(t, "roots", "--follow", "--from", "1", "--json")
	follower.Env = append(os.Environ(), "ARBITER_NETWORK="+h.Directory)
	stream, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())

	h.waitForEvent(protocol.EventSealed, 1)
	runFailingArbiter(t, "roots", "1", "--network", h.Directory)
	proposal := runClientCommand[protocol.Result](h, "propose", "--keystore", string(proposer.GetKey().Keystore))
	h.requireSettled(1)

	var root protocol.Root
	require.NoError(t, json.NewDecoder(stream).Decode(&root))
	assert.Equal(t, proposal.ClaimID, root.ClaimID)
	require.NoError(t, follower.Process.Signal(os.Interrupt))
	assert.NoError(t, follower.Wait())

	for _, arguments := range [][]string{
		{"roots"}, {"roots", "1"}, {"roots", "latest"}, {"roots", "--block", "7"}, {"claims", root.ClaimID.Hex()}, {"status"},
	} {
		assert.Contains(t, runArbiter(t, append(arguments, "--network", h.Directory)...), root.Root.Hex(), "arbiter %q", arguments)
	}
	assert.Regexp(t, proposer.Signer.Hex()+` +1 ETH +0 +false`, runArbiter(t, "account", "--rpc-url", h.Processes[1].GetRPCURL()))
}

func TestClientCommandNamesUnreachableReplicas(t *testing.T) {
	h := startHarness(t, newQuickOptions())
	// The command must fail at once: the test would reach hangTimeout before this --timeout.
	message := runFailingArbiter(t, "ledger", "--network", h.Directory, "--timeout", "1h")
	for _, url := range h.GetNetwork().ArbiterURLs {
		assert.Contains(t, message, url)
	}
}
