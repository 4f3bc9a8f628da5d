package reconcile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

func replaceStolenHost(t *testing.T, directory, host string) {
	files, err := deployment.Load(directory)
	require.NoError(t, err)
	change, err := files.ReplaceHost(host, "d.example")
	require.NoError(t, err)
	require.NoError(t, files.MarkCompromised(change))
}

func overwriteKey(t *testing.T, file keys.File) protocol.Address {
	require.NoError(t, os.Remove(string(file.Keystore)))
	require.NoError(t, os.Remove(string(file.PasswordFile)))
	signer := protocol.GenerateSigner()
	require.NoError(t, file.Create(signer))
	return signer.Address()
}

func TestDraftIsCompromisedUntilTheStolenKeysAreRevoked(t *testing.T) {
	files, cluster := createDeployment(t)
	replaceStolenHost(t, files.Directory, "a.example")
	action := draftAction(t, files, cluster, false)
	assert.True(t, action.Revoke.Compromised)
	assert.Contains(t, action.Revoke.Keys, files.Domain.Sequencer)

	cluster.Rules.RevokedKeys = action.Revoke.Keys
	assert.False(t, loadReconciler(t, files).hasStolenKeys(cluster))
}

func TestDraftRevokesTheFormerKeyOfAStolenAgent(t *testing.T) {
	files, cluster := createDeployment(t)
	proposer := files.GetInstances(deployment.Proposer)[0]
	current := overwriteKey(t, proposer.GetKey())
	replaceStolenHost(t, files.Directory, proposer.Host)
	assert.Subset(t, draftAction(t, files, cluster, true).Revoke.Keys, []protocol.Address{proposer.Signer, current})
}

func TestDraftNeverAppointsAnOutdatedAdminKeyAsSequencer(t *testing.T) {
	files, cluster := createDeployment(t)
	outdated := overwriteKey(t, files.GetAdminKey(deployment.SequencerKey))
	replaceStolenHost(t, files.Directory, "a.example")
	sequencer := draftAction(t, files, cluster, true).Change.Sequencer
	assert.NotContains(t, []protocol.Address{outdated, files.Domain.Sequencer}, sequencer)
	inventory := loadReconciler(t, files).files
	for _, node := range inventory.GetInstances(deployment.Rollup) {
		assert.Contains(t, inventory.Keys[node], sequencer, node.Name)
	}
}

func TestCompromisedDraftRequiresADecisionOnEachUnknownKey(t *testing.T) {
	files, cluster := createDeployment(t)
	stolen, outsider := protocol.Address{1}, protocol.Address{2}
	cluster.Rules.Parameters.Executors = append(cluster.Rules.Parameters.Executors, stolen, outsider)
	replaceStolenHost(t, files.Directory, "a.example")
	reconciler := loadReconciler(t, files)
	reconciler.KeysToKeep = []protocol.Address{outsider}
	_, err := reconciler.Draft(cluster, true)
	require.ErrorContains(t, err, stolen.Hex())

	reconciler.KeysToRevoke = []protocol.Address{stolen}
	action, err := reconciler.Draft(cluster, true)
	require.NoError(t, err)
	assert.Contains(t, action.Revoke.Keys, stolen)
	assert.Contains(t, action.Change.Executors, outsider)
}
