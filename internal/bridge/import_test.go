package bridge

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestImportOpensAnAnchoredDeploymentOnlyAfterAValidSource(t *testing.T) {
	guardian := protocol.GenerateSigner()
	chain := nodetest.StartChain(t, func(genesis *protocol.Genesis) {
		genesis.RuleVersion = protocol.RuleVersion3
		genesis.AnchorBlock = 400
		genesis.Guardians = []protocol.Address{guardian.Address()}
	})
	requireList := func(releaseCount int, isOpen bool) {
		summary, err := chain.Client.GetSummary(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, releaseCount, summary.ReleaseCount)
		require.Equal(t, isOpen, summary.Bridge.Open)
	}
	importText := func(text string) error {
		path := filepath.Join(t.TempDir(), "releases.json")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := ImportReleases(t.Context(), chain.Client, guardian, NewFileSource(path))
		return err
	}
	item := fmt.Sprintf(`{"withdrawalHash": %q}`, protocol.Hash{9}.Hex())
	longText := "[" + strings.Repeat(item+",", protocol.MaxBatchReleaseCount) + item + "]"
	for _, text := range []string{
		"", "null", "{}", `[{"hash": "0x1"}]`, `[{"withdrawalHash": "0x1"}]`,
		"[", "[] []", longText[:len(longText)-1],
	} {
		require.ErrorContains(t, importText(text), "releases.json", text)
	}

	previous := nodetest.NewDeployment(t).Domain
	dataDir := t.TempDir()
	settings := Config{Genesis: config.Path(filepath.Join(t.TempDir(), "genesis.toml")), DataDir: config.Path(dataDir)}
	require.NoError(t, config.SaveGenesis(string(settings.Genesis), previous.Genesis))
	writeVersion1Record(t, filepath.Join(dataDir, storeDirectoryName), vfs.Default)
	for _, signer := range []*protocol.Signer{chain.Prover, guardian} {
		requireList(0, false)
		_, err := ImportReleases(t.Context(), chain.Client, signer, NewBridgeSource(settings))
		require.Equal(t, signer == guardian, err == nil, "%v", err)
	}
	requireList(1, true)

	claim := newClaim(t, 1, 1)
	const format = "\ufeff[{\"withdrawalHash\": %q},\r\n{\"withdrawalHash\": %q}]\r\n"
	hash := claim.Withdrawal.Hash().Hex()
	require.NoError(t, importText(fmt.Sprintf(format, hash, hash)))
	require.ErrorContains(t, importText(fmt.Sprintf(format, hash, protocol.Hash{1}.Hex())), "governance draft --spent")
	requireList(1, true)
}

func TestImportRefusesTheBridgeOfADeploymentThatHasImportedNothing(t *testing.T) {
	genesis := nodetest.NewDeployment(t).Domain.Genesis
	genesis.RuleVersion = protocol.RuleVersion3
	genesis.AnchorBlock = 400
	source, err := protocol.NewDomain(genesis)
	require.NoError(t, err)
	dataDir := t.TempDir()
	settings := Config{Genesis: config.Path(filepath.Join(t.TempDir(), "genesis.toml")), DataDir: config.Path(dataDir)}
	require.NoError(t, config.SaveGenesis(string(settings.Genesis), genesis))
	require.NoError(t, withStore(dataDir, source.GenesisHash, &pebble.Options{}, func(*store) error { return nil }))
	for _, target := range []*protocol.Domain{source, nodetest.NewDeployment(t).Domain} {
		err := NewBridgeSource(settings)(t.Context(), target, func([]Release) error { return nil })
		require.ErrorContains(t, err, "import from the deployment that it has replaced")
	}
}
