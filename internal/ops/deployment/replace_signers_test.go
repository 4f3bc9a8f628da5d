package deployment

import (
	"os"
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
}
