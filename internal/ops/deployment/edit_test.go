package deployment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/datadir"
)

func readAllFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, walkEntries(directory, 0, func(path string) error {
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func replaceFirstHost(d *Deployment) (*Change, error) { return d.ReplaceHost("a.example", "a.example") }

func requireConsistentPins(t *testing.T, directory string, expectedCount int) {
	t.Helper()
	inventory, err := LoadInventory(directory)
	require.NoError(t, err)
	require.Len(t, inventory.GetNetwork().Signers, expectedCount)
	for path, pins := range inventory.Pins {
		require.Equal(t, inventory.GetNetwork().Signers, pins, path)
	}
}

func TestFailedEditChangesNoFile(t *testing.T) {
	d := createOnThreeHosts(t)
	require.NoError(t, os.WriteFile(d.GetNetworkPath(), []byte("l1_url = http://"), 0o600))
	expected := readAllFiles(t, d.Directory)
	_, _, err := Edit(d.Directory, "replace", replaceFirstHost)
	require.ErrorContains(t, err, d.GetNetworkPath())
	require.Equal(t, expected, readAllFiles(t, d.Directory))

	require.NoError(t, d.saveNetwork(d.GetNetwork()))
	_, _, err = Edit(d.Directory, "replace", replaceFirstHost)
	require.NoError(t, err)
	requireConsistentPins(t, d.Directory, 3)
}

func TestRepetitionCompletesAnInterruptedEdit(t *testing.T) {
	d := createOnThreeHosts(t)
	blocked := filepath.Join(d.Directory, hostsName, "a.example", "rollup-4")
	require.NoError(t, os.WriteFile(blocked, nil, 0o600))
	_, _, err := Edit(d.Directory, "replace", replaceFirstHost)
	require.ErrorContains(t, err, "repeat arbiter replace")
	require.NoError(t, os.Remove(blocked))
	_, err = LoadInventory(d.Directory)
	require.ErrorContains(t, err, "repeat arbiter replace")
	_, _, err = Edit(d.Directory, "upgrade", (*Deployment).Upgrade)
	require.ErrorContains(t, err, "repeat arbiter replace")

	d, change, err := Edit(d.Directory, "replace", replaceFirstHost)
	require.NoError(t, err)
	assert.Equal(t, "node-4", change.Added[0].Name)
	assert.Equal(t, 1, d.ReplacedHostCount)
	assert.FileExists(t, filepath.Join(d.Directory, retiredName, "node-1", keystoreName))
	loadNode(t, d, d.GetInstances(Node)[2])
	requireConsistentPins(t, d.Directory, 3)
}

func TestRemovalLeavesARunningInstanceInPlace(t *testing.T) {
	d := createOnThreeHosts(t)
	running := d.GetInstances(Rollup)[0]
	lock, err := datadir.Open(running.GetDataDirectory(), datadir.Pin{})
	require.NoError(t, err)
	removeRollupNode := func(d *Deployment) (*Change, error) { return d.RemoveInstance("rollup-1") }
	d, _, err = Edit(d.Directory, "remove", removeRollupNode)
	require.NoError(t, err)
	assert.DirExists(t, running.GetDataDirectory())
	assert.Equal(t, running.Directory, d.RetiredInstances[0].Directory)

	require.NoError(t, lock.Close())
	d, _, err = Edit(d.Directory, "upgrade", (*Deployment).Upgrade)
	require.NoError(t, err)
	assert.NoDirExists(t, running.Directory)
	assert.DirExists(t, d.RetiredInstances[0].GetDataDirectory())
}
