package backup_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// newVoters returns one voter for each letter of names. That letter determines its signer.
func newVoters(names string) (voters []replica.Member) {
	for _, name := range []byte(names) {
		voters = append(voters, replica.Member{
			Name: string(name), Address: fmt.Sprintf("%c:1", name), Signer: protocol.Address{name},
		})
	}
	return voters
}

// archiveDirectory returns the URL of an archive with the state of a data directory.
func archiveDirectory(t *testing.T, dataDir string, clusterID protocol.Hash) string {
	directory, err := storage.OpenDirectory(vfs.Default, dataDir)
	require.NoError(t, err)
	defer directory.Close()
	store, err := directory.OpenStore()
	require.NoError(t, err)
	defer store.Close()
	var exported bytes.Buffer
	manifest, root := directory.Manifest(), t.TempDir()
	require.NoError(t, store.Export(&exported, manifest.GenesisHash))
	snapshot, err := storage.ReadSnapshotHeader(bytes.NewReader(exported.Bytes()))
	require.NoError(t, err)
	path := filepath.Join(root, manifest.GenesisHash.Hex(), clusterID.Hex(), "snapshots",
		fmt.Sprintf("%020d-%d", snapshot.Position.Index, snapshot.Position.Term))
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, exported.Bytes(), 0o600))
	return "file://" + root
}

// fenceCase names sets of voters as newVoters does.
type fenceCase struct {
	source, deployed, members string
	approved                  []string
	keepsSigners, isRefused   bool
	isArchive                 bool
}

func (c fenceCase) runRestore(t *testing.T) error {
	d, options := newGenesisOptions(t)
	options.SourcePath = t.TempDir()
	options.Members = newVoters(c.members)
	options.KeepsSigners = c.keepsSigners
	require.NoError(t, replica.Bootstrap(options.SourcePath, replica.BootstrapOptions{
		Domain: d.Domain, ClusterID: protocol.Hash{1}, Name: "a", Members: newVoters(c.source),
	}))
	if c.isArchive {
		options.SourcePath = archiveDirectory(t, options.SourcePath, protocol.Hash{1})
	}
	options.Deployment.Instances = nil
	for _, voter := range newVoters(c.deployed) {
		options.Deployment.Instances = append(options.Deployment.Instances,
			&deployment.Instance{Service: deployment.Node, Name: voter.Name, Signer: voter.Signer})
	}
	if c.deployed == "" {
		options.Deployment = nil
	}
	for index, names := range c.approved {
		set := protocol.SignerSet{Version: protocol.Uint64(index + 1)}
		for _, voter := range newVoters(names) {
			set.Signers = append(set.Signers, voter.Signer)
		}
		action := protocol.Governance{Number: set.Version, SignerSets: []protocol.SignerSet{set}}
		options.Actions = append(options.Actions, *d.SignGovernance(action).Governance)
	}
	_, err := runRestore(t, options)
	return err
}

func TestRestoreKeepsKeysOnlyIfItFencesEveryOldMajority(t *testing.T) {
	for name, test := range map[string]fenceCase{
		"growth in the deployment": {source: "abc", deployed: "abcde", isRefused: true},
		"growth in an approval":    {source: "abc", approved: []string{"abcd", "abcde"}, isRefused: true},
		"growth and reduction":     {source: "abc", approved: []string{"abcde", "abc"}, isRefused: true},
		"fewer members":            {source: "abcde", members: "abc", isRefused: true},
		"retired member":           {source: "abc", approved: []string{"abcd", "abd"}, isRefused: true},
		"growth by one":            {source: "abc", deployed: "abcd", approved: []string{"abcd"}},
		"all current voters":       {source: "abc", deployed: "abcde", approved: []string{"abcde"}, members: "abcde"},
		"replacement":              {source: "abc", approved: []string{"abcd", "abd"}, members: "abd"},
		"one new key":              {source: "abc", approved: []string{"abcd", "abd"}, members: "abx"},
		"new keys":                 {source: "abc", deployed: "vwxyz", approved: []string{"abcde"}, members: "xyz"},
		"erased hosts":             {source: "abc", deployed: "abcde", keepsSigners: true},

		"archive":                 {source: "abc", isArchive: true},
		"archive before a growth": {source: "abc", approved: []string{"abcd"}, isArchive: true},
		"archive before a replacement": {
			source: "abc", approved: []string{"abcd", "abd"}, members: "abd", isArchive: true, isRefused: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			err := test.runRestore(t)
			if test.isRefused {
				require.ErrorContains(t, err, "a majority without a fence")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
