package backup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/replica"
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

// fenceCase names sets of voters as newVoters does.
type fenceCase struct {
	source, deployed, members string
	approved                  []string
	keepsSigners, isRefused   bool
}

func (c fenceCase) runRestore(t *testing.T) error {
	d, options := newGenesisOptions(t)
	options.SourcePath = t.TempDir()
	options.Members = newVoters(c.members)
	options.KeepsSigners = c.keepsSigners
	require.NoError(t, replica.Bootstrap(options.SourcePath, replica.BootstrapOptions{
		Domain: d.Domain, ClusterID: protocol.Hash{1}, Name: "a", Members: newVoters(c.source),
	}))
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
