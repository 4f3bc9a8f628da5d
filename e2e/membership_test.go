package e2e

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node/replica"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// newMemberArguments addresses the first replica.
func (h *harness) newMemberArguments(arguments ...string) []string {
	operatorDirectory := filepath.Dir(string(h.GetOperatorTLS().Cert))
	access := []string{"--peer", h.GetProcesses(deployment.Node)[0].PeerAddress, "--tls-dir", operatorDirectory}
	return slices.Concat([]string{"member"}, arguments, access)
}

// newAdmin addresses the first replica.
func (h *harness) newAdmin() replica.Admin {
	operator, err := h.GetOperatorTLS().Load(pki.RoleOperator)
	require.NoError(h.t, err)
	return replica.Admin{
		Addresses: []string{h.GetProcesses(deployment.Node)[0].PeerAddress},
		TLS:       operator.NewClientConfig(pki.RoleReplica, ""),
	}
}

func TestNonVotingReplicaServesClientsAndDelaysNoVoter(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	h := startHarness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer)
	h.requireSettled(1)
	instance, err := h.AddNonVotingNode(deployment.Loopback)
	require.NoError(t, err)
	added := devnet.NewProcess(instance, devnettest.GetBinary(t), "node", "--config", instance.GetConfigPath())
	require.NoError(t, added.Start())
	t.Cleanup(func() {
		devnettest.CheckLogs(t, added)
		added.Kill()
	})
	table := runArbiter(t, h.newMemberArguments("add", "--non-voting", "--network", h.Directory,
		"--name", added.Name, "--address", added.PeerAddress, "--signer", added.Signer.Hex())...)
	require.Contains(t, table, "non-voting")
	require.NoError(t, added.WaitUntilReady(h.ctx))

	// The client verifies each root against the signers from before the addition.
	outsider, err := client.New(client.Options{
		Endpoints: []string{added.GetRPCURL()}, GenesisHash: h.Domain.GenesisHash, Signers: h.GetNetwork().Signers,
	})
	require.NoError(t, err)
	defer outsider.Close()
	_, err = outsider.SignAndSubmit(h.ctx, h.Custodian, newUniqueDeposit())
	require.NoError(t, err)
	lastEpoch := h.getSummary().ResolvedEpoch + 1
	for root, err := range outsider.StreamRoots(h.ctx, 1) {
		require.NoError(t, err)
		require.Len(t, root.Signatures, 1)
		if root.Epoch == lastEpoch {
			break
		}
	}
	added.Signal(syscall.SIGSTOP)
	h.requireSettled(h.getSummary().SealedEpoch + 1)

	runArbiter(t, h.newMemberArguments("add", "--non-voting",
		"--name", "absent", "--address", added.MetricsAddress, "--signer", protocol.Address{1}.Hex())...)
	require.Contains(t, runFailingArbiter(t, h.newMemberArguments("remove", "--name", "absent")...),
		"is removed, but its certificate may still be valid")
}

// approveSigners has the governors approve the path to a set of signers.
func (h *harness) approveSigners(signers ...protocol.Address) {
	d := drill{h}
	d.submitFile(d.draftAndSign("draft", "--signers", config.NewAddressList(signers...).String()))
}

func TestRemovalOfAVoterNeedsTheGovernorsAndRespectsPinnedSigners(t *testing.T) {
	h := startHarness(t, newQuickOptions(), deployment.Node)
	newRemoval := func(arguments ...string) []string {
		return h.newMemberArguments(append([]string{"remove", "--network", h.Directory, "--name"}, arguments...)...)
	}
	confirmed := newRemoval("node-3", "--confirm-signer-change")
	require.Contains(t, runFailingArbiter(t, confirmed...), "governors have not approved")
	h.approveSigners(h.GetNetwork().Signers[0])
	holder := h.GetProcesses(deployment.Node)[1].Directory
	runArbiter(t, "certificate", "renew", "--ca-dir", filepath.Join(h.Directory, "admin/ca"), "--holder-dir", holder)
	runArbiter(t, newRemoval("node-2")...)
	require.Len(t, runClientCommand[protocol.Rules](h, "governance", "list").RevokedCertificates, 2,
		"also the certificate that no replica has seen")
	require.Contains(t, runFailingArbiter(t, newRemoval("node-3")...), "--confirm-signer-change")
	runArbiter(t, confirmed...)
}

func TestRepeatedRemovalRevokesTheRemainingCertificates(t *testing.T) {
	h := startHarness(t, newQuickOptions(), deployment.Node)
	signers := h.GetNetwork().Signers
	h.approveSigners(signers[0], signers[2])
	holder := h.GetProcesses(deployment.Node)[1].Directory
	runArbiter(t, "certificate", "renew", "--ca-dir", filepath.Join(h.Directory, "admin/ca"), "--holder-dir", holder)
	countRevoked := func() int {
		return len(runClientCommand[protocol.Rules](h, "governance", "list").RevokedCertificates)
	}
	// This leaves what a command leaves that ends with an unknown outcome: only the removal's own entry is committed.
	admin := h.newAdmin()
	require.Eventually(t, func() bool {
		_, err := admin.Remove(h.ctx, "node-2")
		return !protocol.GetReason(err).IsRetryable()
	}, time.Minute, 100*time.Millisecond)
	require.Equal(t, 1, countRevoked())

	runArbiter(t, h.newMemberArguments("remove", "--network", h.Directory, "--name", "node-2")...)
	require.Equal(t, 2, countRevoked())
}
