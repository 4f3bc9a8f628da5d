package datadir

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var proverPin = Pin{Service: "prover", FormatVersion: 1, GenesisHash: sha256.Sum256([]byte("genesis"))}

// openWithPinFile opens a directory whose pin file has content, and returns the file's content afterward.
func openWithPinFile(t *testing.T, content []byte) ([]byte, error) {
	path := filepath.Join(t.TempDir(), pinName)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	lock, openError := OpenRecomputable(filepath.Dir(path), proverPin)
	if openError == nil {
		require.NoError(t, lock.Close())
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	return actual, openError
}

// encodePin returns the files that this version and the earlier ones write.
func encodePin(t *testing.T, pin Pin) (current, earlier []byte) {
	current, err := json.Marshal(pinFile{Pin: pin, Checksum: pin.computeChecksum()})
	require.NoError(t, err)
	earlier, err = json.Marshal(pin)
	require.NoError(t, err)
	return current, earlier
}

func flipBitAfter(content []byte, prefix string) []byte {
	damaged := bytes.Clone(content)
	damaged[bytes.Index(content, []byte(prefix))+len(prefix)] ^= 2
	return damaged
}

func TestRecomputableDirectoryRepairsADamagedPin(t *testing.T) {
	current, earlier := encodePin(t, proverPin)
	contents := [][]byte{current[:10], flipBitAfter(earlier, "0x"), earlier}
	for _, prefix := range []string{"serv", "prov", "format", `Version":`, "genesis", "0x", "check", `sum":"`} {
		contents = append(contents, flipBitAfter(current, prefix))
	}
	for _, content := range contents {
		actual, err := openWithPinFile(t, content)
		require.NoError(t, err, "%s", content)
		require.Equal(t, current, actual)
	}
}

func TestRecomputableDirectoryRefusesAnotherPin(t *testing.T) {
	for _, other := range []Pin{
		{"monitor", 1, proverPin.GenesisHash},
		{"prover", 3, proverPin.GenesisHash},
		{"prover", 1, sha256.Sum256([]byte("another genesis"))},
	} {
		current, earlier := encodePin(t, other)
		for _, content := range [][]byte{current, earlier, flipBitAfter(current, `sum":"`)} {
			actual, err := openWithPinFile(t, content)
			require.ErrorIs(t, err, ErrMismatch, "%s", content)
			require.Equal(t, content, actual)
		}
	}
}
