package deployment

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// newReferences returns keys that no test opens.
func newReferences(names ...string) ExternalKeys {
	references := ExternalKeys{}
	for _, name := range names {
		address := protocol.GenerateSigner().Address()
		references[name] = keys.Reference{Address: address, URL: fmt.Sprintf("awskms:///alias/%x", address)}
	}
	return references
}

func createWithExternalKeys(directory string, references ExternalKeys) (*Deployment, error) {
	options := DefaultOptions()
	options.SetHosts([]string{"a.example", "b.example", "c.example"})
	options.ExternalKeys = references
	return Create(directory, options)
}

func editWithExternalKeys(
	d *Deployment, references ExternalKeys, edit func(*Deployment) (*Change, error),
) (*Deployment, error) {
	edited, _, err := Edit(d.Directory, "test", func(staged *Deployment) (*Change, error) {
		if err := staged.SetExternalKeys(references); err != nil {
			return nil, err
		}
		change, err := edit(staged)
		if err != nil {
			return nil, err
		}
		return change, staged.CheckExternalKeys()
	})
	return edited, err
}

func requireReference(t *testing.T, expected keys.Reference, file keys.File) {
	t.Helper()
	actual, _ := keys.ReadReference(file.Keystore)
	require.Equal(t, expected, actual)
	require.NoFileExists(t, string(file.PasswordFile))
}

func TestCreateRefusesAnUnusedOrSharedExternalKey(t *testing.T) {
	_, err := createWithExternalKeys(t.TempDir(), newReferences("node-4"))
	require.ErrorContains(t, err, "names node-4, but the new keys are")
	references := newReferences("node-1")
	references["node-2"] = references["node-1"]
	_, err = createWithExternalKeys(t.TempDir(), references)
	require.ErrorContains(t, err, "is or was that of node-1")
}

func TestMonitorsCannotAllDependOnOneKMSRegion(t *testing.T) {
	newMonitorKeys := func(regions map[string]string) ExternalKeys {
		references := ExternalKeys{}
		for name, region := range regions {
			reference := newReferences(name)[name]
			reference.URL += "?region=" + region
			references[name] = reference
		}
		return references
	}
	_, err := createWithExternalKeys(t.TempDir(), newMonitorKeys(map[string]string{"monitor-1": "a", "monitor-2": "a"}))
	require.ErrorContains(t, err, "the keys of all monitors are in the KMS of a")
	_, err = createWithExternalKeys(t.TempDir(), newMonitorKeys(map[string]string{"monitor-1": "a"}))
	require.NoError(t, err)
	d, err := createWithExternalKeys(t.TempDir(), newMonitorKeys(map[string]string{"monitor-1": "a", "monitor-2": "b"}))
	require.NoError(t, err)
	_, err = editWithExternalKeys(d, newMonitorKeys(map[string]string{"monitor-3": "b"}),
		func(staged *Deployment) (*Change, error) { return staged.ReplaceHost("a.example", "d.example") })
	require.ErrorContains(t, err, "the keys of all monitors are in the KMS of b")
}

func TestHostReplacementKeepsKeysExternal(t *testing.T) {
	first := newReferences("node-1", "node-2", "node-3", SequencerKey, GuardianKey)
	d, err := createWithExternalKeys(t.TempDir(), first)
	require.NoError(t, err)
	require.Equal(t, first[SequencerKey].Address, d.Domain.Sequencer)
	require.Equal(t, first["node-1"].Address, d.GetNetwork().Signers[0])
	requireReference(t, first[GuardianKey], d.GetAdminKey(GuardianKey))
	requireReference(t, first[SequencerKey], d.GetInstances(Rollup)[2].GetKey())
	require.NoError(t, config.Load(d.GetInstances(Node)[0].GetConfigPath(), new(node.DefaultConfig())))

	replaceHost := func(staged *Deployment) (*Change, error) { return staged.ReplaceHost("a.example", "d.example") }
	_, err = editWithExternalKeys(d, nil, replaceHost)
	require.ErrorContains(t, err, "--external-key node-4=URL")
	require.ErrorContains(t, err, "--external-key sequencer=URL")
	_, err = editWithExternalKeys(d, ExternalKeys{"node-4": first["node-1"]}, replaceHost)
	require.ErrorContains(t, err, "is or was that of node-1")

	_, err = editWithExternalKeys(d, ExternalKeys{"node-4": first[GuardianKey]}, replaceHost)
	require.ErrorContains(t, err, "is or was that of guardian")

	second := newReferences("node-4", SequencerKey)
	d, err = editWithExternalKeys(d, second, replaceHost)
	require.NoError(t, err)
	requireReference(t, second["node-4"], d.GetInstances(Node)[2].GetKey())
	requireReference(t, second[SequencerKey], d.GetInstances(Rollup)[2].GetKey())
	successorName := fmt.Sprintf("key-%x.json", second[SequencerKey].Address.Bytes()[:4])
	successor := keys.NewFile(filepath.Join(d.GetInstances(Rollup)[0].Directory, successorName))
	requireReference(t, second[SequencerKey], successor)
}

func TestReplaceSignersTakesExternalKeysOrExplicitKeystores(t *testing.T) {
	d, err := createWithExternalKeys(t.TempDir(), newReferences("node-1", "node-2", "node-3"))
	require.NoError(t, err)
	references := newReferences("node-1", "node-2")
	references["node-3"] = keys.Reference{}
	d, err = editWithExternalKeys(d, references, func(staged *Deployment) (*Change, error) {
		change, _, err := staged.ReplaceSigners()
		return change, err
	})
	require.NoError(t, err)
	voters := d.GetInstances(Node)
	requireReference(t, references["node-1"], voters[0].GetKey())
	generated, err := voters[2].GetKey().Load()
	require.NoError(t, err)
	expected := []protocol.Address{references["node-1"].Address, references["node-2"].Address, generated.Address()}
	require.Equal(t, expected, d.GetNetwork().Signers)
}
