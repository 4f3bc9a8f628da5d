package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/protocol"
)

// The steps are those of docs/runbooks/l1.md.
func TestL1DeploymentFromInit(t *testing.T) {
	binary := devnettest.GetBinary(t)
	chain := l1test.StartChain(t)
	directory := t.TempDir()
	// The chain has reserved a block of ports, of which it uses only the first.
	_, port, _ := strings.Cut(strings.TrimPrefix(chain.URL, "http://"), ":")
	runArbiter(t, "init", "--dir", directory, "--base-port", port[:len(port)-1]+"2", "--replicas", "1",
		"--window", "1s", "--epoch-interval", "1s", "--blocks-per-epoch", "60",
		"--l1-chain-id", "1337", "--l1-url", chain.URL)
	network, err := devnet.Attach(directory)
	require.NoError(t, err)
	for _, process := range network.Processes {
		process.Command[0] = binary
	}
	t.Cleanup(func() {
		devnettest.CheckLogs(t, network.Processes...)
		assert.NoError(t, network.Close())
	})
	h := &l1Harness{harness: &harness{Devnet: network, t: t, ctx: chain.Context}}
	require.NoError(t, h.Start(h.ctx, deployment.Node))

	deploy := h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy", "--l1-url", chain.URL)
	h.requireCommandFails("but the rollup has 10 ETH", append(deploy, "--portal-balance", "9ETH")...)
	deploy = append(deploy, "--portal-balance", "10ETH")
	owner, err := h.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(t, err)
	chain.SendCall(l1.Call{To: owner.Address(), Value: l1test.Ether})
	h.requireCommandFails("OptimismPortal2.donateETH needs 10 ETH", deploy...)
	chain.SendCall(l1.Call{To: owner.Address(), Value: protocol.NewAmount(11e18)})
	status := runClientCommand[struct{ BondVault, Portal protocol.Address }](h.harness, deploy...)
	require.Equal(t, h.Domain.Vault.Address, status.BondVault)

	h.requireCommandFails("already has a delay of 1h", append(deploy, "--withdrawal-delay", "7d")...)

	proposer := h.GetProcesses(deployment.Proposer)[0]
	runClientCommand[any](h.harness, h.withAdminKey(deployment.L1OwnerKey,
		"l1", "deposit", "--l1-url", chain.URL, "--account", proposer.Signer.Hex(), "--amount", "1ETH", "--wait")...)
	h.requireCommandFails("is a contract", h.withAdminKey(deployment.L1OwnerKey,
		"l1", "deposit", "--l1-url", chain.URL, "--account", status.Portal.Hex(), "--amount", "1wei")...)
	for _, process := range h.GetProcesses(deployment.Relayer, deployment.Monitor) {
		chain.SendCall(l1.Call{To: process.Signer, Value: l1test.Ether})
	}
	require.NoError(t, proposer.Start())
	require.NoError(t, h.Start(h.ctx, deployment.Rollup, deployment.Monitor, deployment.Relayer))
	h.waitForEvent(protocol.EventResolved, 1)
	h.contracts, err = chain.Client.FindContracts(h.ctx, h.Domain, status.Portal)
	require.NoError(t, err)
	h.waitForL1()
	h.requireCommandFails("--l1-url", "audit")
	runClientCommand[any](h.harness, "audit", "--l1-url", chain.URL)
}
