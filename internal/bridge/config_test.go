package bridge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestValidateRequiresDistinctPinnedSigners(t *testing.T) {
	settings := DefaultConfig()
	settings.Genesis, settings.DataDir, settings.ArbiterURLs = "genesis.toml", "data", []string{"http://127.0.0.1:1"}
	settings.Signers = []protocol.Address{{1}, {2}, {3}}
	require.NoError(t, settings.Validate())
	for _, signers := range [][]protocol.Address{nil, {{1}, {2}, {1}}, {{1}, {}}} {
		settings.Signers = signers
		require.Error(t, settings.Validate(), "signers %v", signers)
	}
}

func TestValidateRequiresTLSBeyondLoopback(t *testing.T) {
	settings := DefaultConfig()
	settings.Genesis, settings.DataDir, settings.Signers = "genesis.toml", "data", []protocol.Address{{1}}
	settings.ArbiterURLs = []string{
		"http://127.0.0.2:1", "ws://[::1]:1", "http://localhost:1", "https://192.0.2.1", "wss://replica.example",
	}
	require.NoError(t, settings.Validate())
	for _, url := range []string{"http://192.0.2.1:1", "ws://replica.example", "HTTP://127.0.0.1.example"} {
		settings.ArbiterURLs[1] = url
		require.ErrorContains(t, settings.Validate(), "expected https", url)
	}
}
