package reconcile

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// createDeployment also returns the cluster that the new files would start.
func createDeployment(t *testing.T, edits ...func(*deployment.Options)) (*deployment.Deployment, *governance.Cluster) {
	t.Parallel()
	options := deployment.DefaultOptions()
	options.SetHosts([]string{"a.example", "b.example", "c.example"})
	for _, edit := range edits {
		edit(&options)
	}
	created, err := deployment.Create(t.TempDir(), options)
	require.NoError(t, err)
	cluster := &governance.Cluster{Domain: created.Domain, Rules: created.Domain.GetInitialRules()}
	cluster.NextSignerVersion = 1
	for _, node := range created.GetInstances(deployment.Node) {
		cluster.Members = append(cluster.Members, protocol.Member{Name: node.Name, Signer: node.Signer, Voter: true})
	}
	return created, cluster
}

func loadReconciler(t *testing.T, files *deployment.Deployment) *Reconciler {
	reconciler, err := New(files.Directory, nil)
	require.NoError(t, err)
	return reconciler
}

// draftAction returns the action as a governor reads it from its file.
func draftAction(
	t *testing.T, files *deployment.Deployment, cluster *governance.Cluster, isCompromised bool,
) *protocol.Governance {
	drafted, err := loadReconciler(t, files).Draft(cluster, isCompromised)
	require.NoError(t, err)
	drafted.Number = 1
	path := filepath.Join(t.TempDir(), "action.toml")
	require.NoError(t, governance.CreateFile(path, files.Domain, drafted))
	loaded, err := governance.LoadFile(path, files.Domain)
	require.NoError(t, err)
	require.Equal(t, files.Domain.HashGovernance(drafted), files.Domain.HashGovernance(loaded))
	require.NoError(t, cluster.Rules.CheckAction(loaded))
	return loaded
}

func TestNewDeploymentHasNothingToApprove(t *testing.T) {
	files, cluster := createDeployment(t)
	_, err := loadReconciler(t, files).Draft(cluster, true)
	require.ErrorIs(t, err, ErrNothingToApprove)
}

func TestHostReplacementRetiresEveryKeyOfTheHost(t *testing.T) {
	files, cluster := createDeployment(t)
	executor := files.GetInstances(deployment.Executor)[0]
	rotated := protocol.GenerateSigner()
	require.NoError(t, keys.NewFile(filepath.Join(executor.Directory, "key-2.json")).Create(rotated))
	_, err := files.ReplaceHost("a.example", "d.example")
	require.NoError(t, err)

	lost := draftAction(t, files, cluster, false)
	assert.Subset(t, lost.Revoke.Keys, []protocol.Address{executor.Signer, rotated.Address()})
	assert.NotContains(t, lost.Revoke.Keys, files.Domain.Sequencer, "the other hosts keep sealing")
	assert.NotEqual(t, files.Domain.Sequencer, lost.Change.Sequencer)
	inventory := loadReconciler(t, files).files
	for _, node := range inventory.GetInstances(deployment.Rollup) {
		assert.Contains(t, inventory.Keys[node], lost.Change.Sequencer, node.Name)
	}
	require.Len(t, lost.SignerSets, 2)
	assert.Equal(t, files.GetNetwork().Signers, lost.SignerSets[1].Signers)

	stolen := draftAction(t, files, cluster, true)
	assert.Contains(t, stolen.Revoke.Keys, files.Domain.Sequencer)
	assert.Equal(t, stolen.Change.Executors[2:], stolen.Revoke.Executors)
	assert.Len(t, stolen.RevokeCertificates, 3, "of the replica, the rollup node and the executor")
}

func TestDraftKeepsAPendingChangeThatItsRevocationCancels(t *testing.T) {
	files, cluster := createDeployment(t)
	pending := cluster.Rules.Parameters.Clone()
	pending.MaxExtraProposals = 7
	cluster.Rules.PendingChanges = []protocol.GovernanceRecord{{Governance: protocol.Governance{Change: &pending}}}
	_, err := files.RemoveInstance("bridge-1")
	require.NoError(t, err)
	assert.EqualValues(t, 7, draftAction(t, files, cluster, false).Change.MaxExtraProposals)
}
