package e2e

import (
	"fmt"
	"math/big"
	"os"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// The steps are those of docs/runbooks/op-stack.md. The devnet's own deployment, of which no service runs, has created
// the portal, and stands for the chain's present fault proofs.
func TestOpStackOperatorTakesOverARunningChain(t *testing.T) {
	chain := startOpStackHarness(t, newOpStackOptions())
	portal := chain.contracts.Portal.Address
	chain.sendAsUser(l1.Call{To: portal, Value: protocol.NewAmount(params.Ether), MinimumGas: 1_000_000})
	chain.waitForCheckpoints(chain.rollup, 1)
	h := chain.initForExistingChain()
	require.GreaterOrEqual(t, h.Domain.AnchorBlock, chain.Domain.EpochEndBlock(1))
	require.Equal(t, chain.Domain.ChainID, h.Domain.ChainID)
	require.NoError(t, h.Start(h.ctx, deployment.Node))

	deployAsOwner := h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy")
	deployAsGuardian := chain.withAdminKey(deployment.L1OwnerKey, "l1", "deploy")
	h.requireCommandFails("settles the chain of portal",
		append(deployAsOwner, "--trial", "--portal", protocol.Address{0xaa}.Hex())...)
	runClientCommand[any](h.harness, append(deployAsOwner, "--trial")...)
	h.requireCommandFails("has not resolved an epoch", append(deployAsGuardian, "--portal", portal.Hex())...)

	require.NoError(t, h.Start(h.ctx, deployment.Sealer, deployment.Executor, deployment.Relayer))
	h.proveAsOutsider(chain.L2.RollupURLs[2])
	prover := h.GetProcesses(deployment.Prover)[0]
	runClientCommand[any](h.harness, h.withAdminKey(deployment.L1OwnerKey,
		"l1", "deposit", "--account", prover.Signer.Hex(), "--amount", "1ETH", "--wait")...)
	require.NoError(t, prover.Start())
	h.requireSettled(1)
	isRespected, err := chain.contracts.IsRespected(h.ctx)
	require.NoError(t, err)
	require.True(t, isRespected, "the trial has retired the present games")

	h.requireCommandFails("need other keys", deployAsOwner...)
	runClientCommand[any](h.harness, deployAsGuardian...)

	target := protocol.Address{0xbb}
	started := runClientCommand[withdrawal.Status](h.harness, chain.withAdminKey(deployment.UserKey,
		"withdrawal", "start", "--amount", "0.25ETH", "--target", target.Hex(), "--timeout", "1m")...)
	hash := started.TransactionHash.Hex()
	h.requireCommandFails("transaction hash", "withdrawal", "status", started.Hash.Hex())
	runClientCommand[any](h.harness, chain.withAdminKey(deployment.UserKey, "l1", "finalize", hash)...)
	require.Equal(t, big.NewInt(params.Ether/4), h.getL1Balance(target))
	status := runClientCommand[withdrawal.Status](h.harness, "withdrawal", "status", hash)
	require.Equal(t, withdrawal.StateFinalized, status.State)

	executorLog, err := os.ReadFile(h.GetProcesses(deployment.Executor)[0].LogPath)
	require.NoError(t, err)
	require.Contains(t, string(executorLog), "before_seal=true", "no validity proof was pipelined")
	require.Contains(t, string(executorLog), "proof_cost=0s")
}

// initForExistingChain creates and funds a deployment with two sealers. Only validity proofs beat its window.
func (h *l1Harness) initForExistingChain() *l1Harness {
	t := h.t
	directory := t.TempDir()
	// The ports of the devnet's own services are free.
	runArbiter(t, append(strings.Fields(fmt.Sprintf("init --base-port %d --rollup-urls %s --l2-urls %s --l1-url %s "+
		"--replicas 1 --blocks-per-epoch 12 --blocks-per-segment 6 --validity --open-executors",
		h.BasePort, strings.Join(h.L2.RollupURLs, ","), h.L2.Nodes[0].GetURL(), h.L1.URL)), "--dir", directory)...)
	runArbiter(t, "init", "--dir", directory, "--add-sealer", deployment.Loopback)
	network, err := devnet.Attach(directory)
	require.NoError(t, err)
	successor := newNetworkHarness(newHangContext(t), t, network, h.L2.RollupURLs)
	successor.user = h.user
	successor.L1 = h.L1
	t.Cleanup(func() { successor.L1 = nil }) // h closes it.

	successor.editNetwork(func(network *config.Network) { network.L1URL = h.L1.URL })
	owner, err := network.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(t, err)
	for _, account := range []protocol.Address{owner.Address(), network.GetProcesses(deployment.Relayer)[0].Signer} {
		h.sendAsUser(l1.Call{To: account, Value: protocol.NewAmount(5 * params.Ether)})
	}
	for _, process := range network.Processes {
		process.Command[0] = devnettest.GetBinary(t)
	}
	return successor
}

// proveAsOutsider has an outsider with one rollup node convict a wrong claim of epoch 1.
func (h *l1Harness) proveAsOutsider(rollupURL string) {
	honest := h.newOutsider()
	attacker := h.newOutsider()
	attacker.runCommand("l1", "deposit", "--amount", "1ETH")
	honest.runCommand("l1", "deposit", "--amount", "1ETH", "--wait")
	h.waitForEvent(protocol.EventSealed, 1)
	attacker.proposeWrongClaim()
	prover := honest.startProver("--rollup-url", rollupURL)
	require.Equal(h.t, attacker.address, h.waitForEvent(protocol.EventEliminated, 1).Account)
	require.NoError(h.t, prover.Stop())
}

func (h *harness) editNetwork(edit func(*config.Network)) {
	network, err := config.LoadNetwork(h.Directory)
	require.NoError(h.t, err)
	edit(&network)
	require.NoError(h.t, config.Save(h.GetNetworkPath(), "", network))
}
