package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostReplacementAfterARestoreNamesNoRetiredSigner(t *testing.T) {
	options := DefaultOptions()
	options.SetHosts([]string{"a.example", "b.example", "c.example"})
	options.SetL1(1, "http://127.0.0.1:8545")
	d, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	retired := d.GetNetwork().Signers
	_, _, err = d.ReplaceSigners()
	require.NoError(t, err)
	d, err = Load(d.Directory)
	require.NoError(t, err)
	_, err = d.ReplaceHost("a.example", "d.example")
	require.NoError(t, err)

	paths := []string{d.GetNetworkPath()}
	for _, instance := range d.Instances {
		paths = append(paths, instance.GetConfigPath())
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, signer := range retired {
			require.NotContains(t, strings.ToLower(string(text)), strings.ToLower(signer.Hex()), path)
		}
	}
}

func TestRestoreStepsUseTheKeysOfReplacedVoters(t *testing.T) {
	options := DefaultOptions()
	options.SetL1(1, "http://127.0.0.1:8545")
	options.SetHosts([]string{"a.example", "b.example", "c.example"})
	d, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	_, err = d.ReplaceHost("a.example", "d.example")
	require.NoError(t, err)
	_, steps, err := d.ReplaceSigners()
	require.NoError(t, err)
	require.Contains(t, steps[1].Commands[0], "--old-key retired/node-1/key.json")

	_, err = d.ReplaceHost("b.example", "e.example")
	require.NoError(t, err)
	_, steps, err = d.ReplaceSigners()
	require.NoError(t, err)
	require.Contains(t, steps[1].Commands[0], "--old-key retired/node-2-")
}

func TestRepeatedReplaceSignersNamesTheKeysOfTheLostCluster(t *testing.T) {
	options := DefaultOptions()
	options.SetL1(1, "http://127.0.0.1:8545")
	d, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	requireStepsName := func(lostVoters []*Instance) {
		var steps []Step
		d, _, err = Edit(d.Directory, "init --replace-signers", func(staged *Deployment) (change *Change, err error) {
			change, steps, err = staged.ReplaceSigners()
			return change, err
		})
		require.NoError(t, err)
		changeSigners, restore := steps[1].Commands[0], steps[2].Commands[0]
		require.Equal(t, len(lostVoters), strings.Count(restore, "--signer "))
		for _, voter := range lostVoters {
			path := fmt.Sprintf("retired/%s-%x.json", voter.Name, voter.Signer[:4])
			require.Equal(t, 1, strings.Count(changeSigners, "--old-key "+path), changeSigners)
			require.FileExists(t, filepath.Join(d.Directory, path))
			require.Contains(t, restore, "--signer "+voter.Signer.Hex())
		}
	}
	firstVoters := d.getVoters(Node)
	for range 3 {
		requireStepsName(firstVoters)
	}

	// The cluster that a restore creates with the latest keys is lost too.
	require.NoError(t, d.GetUsedSignersFile().SaveValue(d.GetNetwork().Signers))
	restoredVoters := d.getVoters(Node)
	for range 2 {
		requireStepsName(restoredVoters)
	}
}

func TestRestoreStepNamesThePredecessorsUntilAReplacementIsApplied(t *testing.T) {
	options := DefaultOptions()
	options.SetHosts([]string{"a.example", "b.example", "c.example"})
	d, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	bridge := d.GetInstances(Bridge)[0]
	change, err := d.ReplaceHost(bridge.Host, "d.example")
	require.NoError(t, err)
	oldSigner, newSigner := change.Removed[0].Signer, change.Added[0].Signer
	listSteps := func() string {
		d, err = Load(d.Directory)
		require.NoError(t, err)
		_, steps, err := d.ReplaceSigners()
		require.NoError(t, err)
		return fmt.Sprint(steps)
	}
	steps := listSteps()
	require.Contains(t, steps, "--signer "+oldSigner.Hex())
	require.Contains(t, steps, "--bridge record-"+bridge.Name)
	require.NotContains(t, steps, "record-bridge-3")

	require.True(t, d.HasUnpinnedSigners())
	_, err = d.PinSigners()
	require.NoError(t, err)
	steps = listSteps()
	require.Contains(t, steps, "--signer "+newSigner.Hex())
	require.Contains(t, steps, "--bridge record-bridge-3")
}
