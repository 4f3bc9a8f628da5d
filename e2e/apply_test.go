package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
)

func TestApplySendsNoBondAndNoGasToARevokedKey(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup)
	prover := h.withdrawProverBond()
	d := drill{h.harness}
	d.replaceIdentity(deployment.Relayer)
	relayer := h.GetProcesses(deployment.Relayer)[0].Signer
	d.replaceIdentity(deployment.Proposer)
	depositCount := h.getVaultDepositCount()

	d.submitFile(d.draftAndSign("draft", "--revoke", prover.Hex()))
	h.requireCommandFails("is revoked", "apply", d.draftAndSign("draft", "--revoke", relayer.Hex()))
	require.Zero(t, h.getL1Balance(relayer).Sign())
	require.Equal(t, depositCount+1, h.getVaultDepositCount(), "only the new proposer gets a bond")
}
