package config

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

type sampleConfig struct {
	Name    string   `toml:"name" comment:"A name."`
	Timeout Duration `toml:"timeout"`
	Bond    Amount   `toml:"bond"`
	Count   uint64   `toml:"count"`
	Data    Path     `toml:"data"`
	Table   *struct {
		Files []Path `toml:"files"`
	} `toml:"table"`
}

func (c *sampleConfig) Validate() error { return CheckRequired("name", c.Name) }

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestLoadAppliesUnitsDefaultsAndRelativePaths(t *testing.T) {
	path := writeFile(
		t,
		"\ufeffname = 'a'\r\ntimeout = '1m30s'\r\nbond = '1.5\u00a0gwei'\r\n[table]\r\nfiles = ['key', '/etc/key', '']",
	)
	loaded := sampleConfig{Count: 7}
	require.NoError(t, Load(path, &loaded))
	assert.Equal(t, Duration(90*time.Second), loaded.Timeout)
	assert.Equal(t, Amount(protocol.NewAmount(1_500_000_000)), loaded.Bond)
	assert.EqualValues(t, 7, loaded.Count)
	assert.Equal(t, []Path{Path(filepath.Join(filepath.Dir(path), "key")), "/etc/key", ""}, loaded.Table.Files)
}

func TestLoadNamesTheInvalidField(t *testing.T) {
	for content, field := range map[string]string{
		"label = 'a'":          "label",
		"[table]\nfile = 'a'":  "table.file",
		"name = ''":            "name",
		"timeout = 5":          "timeout",
		"timeout = '5'":        "timeout",
		"timeout = '-5s'":      "timeout",
		"bond = 1":             "bond",
		"bond = 1.5":           "bond",
		"bond = '1,5 ETH'":     "bond",
		"count = -1":           "count",
		"count = '3'":          "count",
		"count = 1\ncount = 2": "count",
	} {
		assert.ErrorContains(t, Load(writeFile(t, content), &sampleConfig{Name: "default"}), field, content)
	}
}

func TestGenesisSurvivesSaveAndLoad(t *testing.T) {
	genesis := protocol.Genesis{
		ChainID: 10, GenesisRoot: protocol.Hash{1}, BlocksPerEpoch: 12, BlocksPerSegment: 3, WindowMs: 1501,
		Bond: protocol.AmountFromBytes([32]byte{0: 0xff, 31: 1}), ProverSharePercent: 40, MaxExtraProposals: 9,
		Sequencer: protocol.Address{2}, Custodian: protocol.Address{3}, Treasury: protocol.Address{4},
		Executors: []protocol.Address{{5}, {6}},
	}
	path := filepath.Join(t.TempDir(), "genesis.toml")
	require.NoError(t, SaveGenesis(path, genesis))
	domain, err := LoadGenesis(Path(path))
	require.NoError(t, err)
	assert.Equal(t, genesis, domain.Genesis)

	genesis.BlocksPerSegment = 5
	require.NoError(t, SaveGenesis(path, genesis))
	_, err = LoadGenesis(Path(path))
	assert.ErrorContains(t, err, "blocks_per_segment")
}

func TestChecksRejectInvalidAddressesAndURLs(t *testing.T) {
	addresses := map[string]bool{
		"127.0.0.1:80": true,
		"[::1]:0":      true,
		":80":          true,
		"80":           false,
		"a:65536":      false,
		"http://a:80":  false,
	}
	for address, isValid := range addresses {
		assert.Equal(t, isValid, CheckAddress("listen", address) == nil, address)
	}
	urls := map[string]bool{"http://a": true, "wss://a:1/b": true, "a:80": false, "/run/a.ipc": false, "ftp://a": false}
	for url, isValid := range urls {
		assert.Equal(t, isValid, CheckURLs("url", url) == nil, url)
	}
	assert.Error(t, CheckURLs("urls"))
}

func TestReadHashesAcceptsLinesAndJSON(t *testing.T) {
	first, second := protocol.Hash{1}, protocol.Hash{2}
	contents := []string{first.Hex() + "\r\n\r\n" + second.Hex(), `["` + first.Hex() + `", "` + second.Hex() + `"]`}
	for _, content := range contents {
		hashes, err := ReadHashes(writeFile(t, content))
		require.NoError(t, err)
		assert.Equal(t, []protocol.Hash{first, second}, hashes)
	}
	for _, content := range []string{first.Hex()[:64], ""} {
		_, err := ReadHashes(writeFile(t, content))
		assert.Error(t, err, content)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add("name = 'a'\ntimeout = '1s'\nbond = '1 ETH'\n[table]\nfiles = ['a']")
	f.Fuzz(func(t *testing.T, content string) {
		var loaded, reloaded sampleConfig
		path := writeFile(t, content)
		if Load(path, &loaded) != nil {
			return
		}
		require.NoError(t, Save(path, "title", loaded))
		require.NoError(t, Load(path, &reloaded))
		loaded.Table, reloaded.Table = nil, nil // A nil list is saved as an empty one.
		assert.Equal(t, loaded, reloaded)
	})
}
