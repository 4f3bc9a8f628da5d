package reconcile

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

func TestOnlyAServiceWithAKeyRingUsesAFurtherKeystore(t *testing.T) {
	files, cluster := createDeployment(t)
	addSuccessorKey := func(service deployment.Service) {
		instance, successor := files.GetInstances(service)[0], protocol.GenerateSigner()
		require.NoError(t, keys.NewFile(filepath.Join(instance.Directory, "key-2.json")).Create(successor))
		cluster.Rules.RevokedKeys = append(cluster.Rules.RevokedKeys, instance.Signer)
		revocation := protocol.Revocation{Keys: cluster.Rules.RevokedKeys}
		cluster.Rules.Parameters = revocation.ApplyTo(&cluster.Rules.Parameters)
		role := instance.FindRole(&cluster.Rules.Parameters)
		*role = append(*role, successor.Address())
	}
	addSuccessorKey(deployment.Executor)
	require.NoError(t, loadReconciler(t, files).checkRoles(cluster))

	addSuccessorKey(deployment.Proposer)
	assert.ErrorContains(t, loadReconciler(t, files).checkRoles(cluster), "proposer-1 uses the revoked key")
	var found Differences
	loadReconciler(t, files).compareRoles(cluster, &found)
	assert.Len(t, found, 1)
}

func TestRolesOfAddedAndRemovedInstancesAreChecked(t *testing.T) {
	files, cluster := createDeployment(t)
	_, err := files.RemoveInstance("executor-1")
	require.NoError(t, err)
	_, err = files.AddInstance(deployment.Monitor, "c.example")
	require.NoError(t, err)
	err = loadReconciler(t, files).checkRoles(cluster)
	assert.ErrorContains(t, err, "of the retired executor-1 has a role")
	assert.ErrorContains(t, err, "no key of monitor-3 has its role")

	cluster.Rules.PendingChanges = []protocol.GovernanceRecord{{Governance: *draftAction(t, files, cluster, false)}}
	assert.NoError(t, loadReconciler(t, files).checkRoles(cluster))
}

func TestAgentsThatTheGenesisExcludesBecomeNoVanguards(t *testing.T) {
	outsider := protocol.Address{1}
	files, cluster := createDeployment(t, func(options *deployment.Options) {
		options.Vanguards = config.NewAddressList(outsider)
	})
	change, err := files.AddInstance(deployment.Prover, "c.example")
	require.NoError(t, err)
	assert.NotContains(t, fmt.Sprint(files.ListSteps(change)), "governance draft")
	_, err = loadReconciler(t, files).Draft(cluster, false)
	require.ErrorIs(t, err, ErrNothingToApprove)

	proposer := files.GetInstances(deployment.Proposer)[0]
	cluster.Rules.Parameters.Vanguards = []protocol.Address{outsider, proposer.Signer}
	cluster.History = []protocol.GovernanceRecord{{Governance: protocol.Governance{Change: &cluster.Rules.Parameters}}}
	_, err = files.ReplaceHost(proposer.Host, "d.example")
	require.NoError(t, err)
	assert.Equal(t, []protocol.Address{outsider, files.GetInstances(deployment.Proposer)[0].Signer},
		draftAction(t, files, cluster, false).Change.Vanguards, "only an appointed agent has a successor")
}
