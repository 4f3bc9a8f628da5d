package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

const (
	checksummedAddress = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
	mistypedAddress    = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef2BeAed"
)

func TestParseAddress(t *testing.T) {
	for _, text := range []string{" " + checksummedAddress, strings.ToLower(checksummedAddress)} {
		address, err := ParseAddress(text)
		require.NoError(t, err)
		assert.Equal(t, checksummedAddress, address.Hex())
	}
	for text, expected := range map[string]string{
		mistypedAddress:          "checksum",
		protocol.Address{}.Hex(): "zero address",
		checksummedAddress[:41]:  "40 hex digits",
	} {
		_, err := ParseAddress(text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestLoadRefusesAMistypedAddress(t *testing.T) {
	path := filepath.Join(t.TempDir(), NetworkFileName)
	text := "arbiter_urls = ['http://a']\ngenesis_hash = '" + protocol.Hash{1}.Hex() + "'\n"
	require.NoError(t, os.WriteFile(path, []byte(text+"signers = ['"+mistypedAddress+"']"), 0o600))
	assert.ErrorContains(t, Load(path, new(Network)), "signers: address "+mistypedAddress)
	require.NoError(t, os.WriteFile(path, []byte(text+"signers = ['"+checksummedAddress+"']"), 0o600))
	assert.NoError(t, Load(path, new(Network)))
}

func TestDurationAcceptsDays(t *testing.T) {
	var duration Duration
	for text, expectedHours := range map[string]int{"7d": 168, "1d12h": 36, "0.5d": 12} {
		require.NoError(t, duration.UnmarshalText([]byte(text)))
		assert.Equal(t, expectedHours, int(time.Duration(duration).Hours()))
	}
	for _, text := range []string{"d", "-1d", "1d-1h", "1h2d", "1d5", "999999d", "106751d24h"} {
		assert.Error(t, duration.UnmarshalText([]byte(text)), text)
	}
}
