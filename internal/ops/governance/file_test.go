package governance_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/governance"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func newChange(d *protocoltest.Deployment) *protocol.Governance {
	parameters := d.Domain.GetInitialParameters()
	parameters.Bond = protocol.NewAmount(2000)
	return &protocol.Governance{Number: 1, Change: &parameters}
}

func createSignedFile(
	t *testing.T, domain *protocol.Domain, action *protocol.Governance, governors ...protocol.DigestSigner,
) string {
	path := filepath.Join(t.TempDir(), "action.toml")
	require.NoError(t, governance.CreateFile(path, domain, action))
	for _, governor := range governors {
		loaded, err := governance.LoadFile(path, domain)
		require.NoError(t, err)
		require.NoError(t, governance.SignFile(t.Context(), path, domain, loaded, governor))
	}
	return path
}

// reencodingSigner gives another signature than its key for the same digest, as an external signer does.
type reencodingSigner struct{ *protocol.Signer }

func (s reencodingSigner) SignDigestContext(_ context.Context, digest protocol.Hash) (protocol.Signature, error) {
	signature := s.SignDigest(digest)
	signature[len(signature)-1] -= 27
	return signature, nil
}

func TestSignaturesOfSeveralCopiesAreMerged(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	revocation := &protocol.Revocation{
		Keys:        []protocol.Address{{1}},
		Compromised: true,
		Vanguards:   []protocol.Address{{2}},
	}
	other := createSignedFile(t, d.Domain, &protocol.Governance{Number: 9, Cancel: 8})
	for _, action := range []*protocol.Governance{
		newChange(d), {Number: 2, Cancel: 1}, {Number: 3, Revoke: revocation},
	} {
		first := createSignedFile(t, d.Domain, action, d.Governor, reencodingSigner{d.Governor})
		second := createSignedFile(t, d.Domain, action, d.Guardian, reencodingSigner{d.Governor})
		merged, err := governance.LoadCopies([]string{first, second}, d.Domain)
		require.NoError(t, err)
		digest := d.Domain.HashGovernance(action)
		require.Equal(t, digest, d.Domain.HashGovernance(merged))
		require.Equal(t, []protocol.Signature{d.Governor.SignDigest(digest), d.Guardian.SignDigest(digest)},
			merged.Signatures)

		_, err = governance.LoadCopies([]string{first, other}, d.Domain)
		require.ErrorContains(t, err, "different actions")
		require.ErrorIs(t, governance.CreateFile(first, d.Domain, action), fs.ErrExist)
	}
}

func TestEditedFileIsRefusedWithItsCause(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	for _, test := range []struct{ pattern, replacement, expected string }{
		{`2000 wei`, `3000 wei`, "edited after signing"},
		{`'2000 wei'`, `2000`, "change.bond is 2000, expected a quoted string"},
		{`vanguards = .*`, ``, "change.vanguards is missing"},
		{`max_extra_proposals = .*`, ``, "change.max_extra_proposals is missing"},
		{`vanguards =`, `vanguard =`, `unknown key "change.vanguard"`},
		{`version = 1`, `version = 2`, "version is 2"},
		{`genesis_hash = .*`, `genesis_hash = '` + protocol.Hash{1}.Hex() + `'`, "the deployment's is"},
	} {
		path := createSignedFile(t, d.Domain, newChange(d), d.Governor)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t,
			os.WriteFile(path, regexp.MustCompile(test.pattern).ReplaceAll(text, []byte(test.replacement)), 0o600))
		_, err = governance.LoadFile(path, d.Domain)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestDescriptionShowsDifferencesAndRisks(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules, func(genesis *protocol.Genesis) {
		genesis.Vanguards = []protocol.Address{{7}}
	})
	rules := d.Domain.GetInitialRules()
	require.Equal(t, []governance.Row{{"bond", "1000 wei -> 2000 wei"}},
		governance.DescribeAction(newChange(d), &rules.Parameters))

	revocation := &protocol.Revocation{Keys: []protocol.Address{{7}, {8}, d.Executor.Address(), d.Sequencer.Address()}}
	warnings := strings.Join(governance.ListWarnings(&protocol.Governance{Revoke: revocation}, &rules), "\n")
	for _, expected := range []string{"no role", "--compromised", "no vanguard", "no executor", "no sequencer"} {
		require.Contains(t, warnings, expected)
	}
}
