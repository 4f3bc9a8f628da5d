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
