package keys

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func createFile(t *testing.T) (File, *protocol.Signer) {
	file, signer := NewFile(filepath.Join(t.TempDir(), "key.json")), protocol.GenerateSigner()
	require.NoError(t, file.Create(signer))
	return file, signer
}

func TestCreateNeverOverwritesAKey(t *testing.T) {
	file, signer := createFile(t)
	other := File{Keystore: file.Keystore, PasswordFile: file.PasswordFile + "2"}
	assert.ErrorIs(t, file.Create(protocol.GenerateSigner()), fs.ErrExist)
	assert.ErrorIs(t, other.Create(protocol.GenerateSigner()), fs.ErrExist)
	assert.NoFileExists(t, string(other.PasswordFile))
	loaded, err := file.Load()
	require.NoError(t, err)
	assert.Equal(t, signer.Address(), loaded.Address())
}

func TestLoadReadsTheFirstLineOfThePasswordFile(t *testing.T) {
	file := NewFile(filepath.Join(t.TempDir(), "key.json"))
	require.NoError(t, createKeystore(string(file.Keystore), protocol.GenerateSigner(), "pass wörd", 2))
	for content, isValid := range map[string]bool{
		"pass wörd": true, "\ufeffpass wörd\r\nnote\r\n": true, "pass wörd  \n": true,
		"passwörd": false, "\npass wörd": false,
	} {
		require.NoError(t, os.WriteFile(string(file.PasswordFile), []byte(content), 0o600))
		_, err := file.Load()
		assert.Equal(t, isValid, err == nil, "%q: %v", content, err)
	}
}

func TestLoadRejectsAnIncompleteKeystore(t *testing.T) {
	for _, field := range []string{`"salt"`, `"dklen"`, `"iv"`, `"mac"`, `"crypto"`} {
		file, _ := createFile(t)
		content, err := os.ReadFile(string(file.Keystore))
		require.NoError(t, err)
		require.NoError(t,
			os.WriteFile(string(file.Keystore), bytes.Replace(content, []byte(field), []byte(`"other"`), 1), 0o600))
		_, err = file.Load()
		assert.Error(t, err, field)
	}
}

func TestReadPrivateKeyAcceptsPrefixAndWhitespace(t *testing.T) {
	signer, path := protocol.GenerateSigner(), filepath.Join(t.TempDir(), "key.hex")
	digits := hex.EncodeToString(crypto.FromECDSA(signer.PrivateKey()))
	for _, content := range []string{digits, " 0x" + digits + "\r\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		loaded, err := ReadPrivateKey(path)
		require.NoError(t, err)
		assert.Equal(t, signer.Address(), loaded.Address())
	}
}

func TestRingLoadsAKeyThatWasUnreadable(t *testing.T) {
	file, _ := createFile(t)
	ring, err := OpenRing(t.Context(), file, service.NewRuntime(slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	added := NewFile(filepath.Join(filepath.Dir(string(file.Keystore)), "key-2.json"))
	signer := protocol.GenerateSigner()
	require.NoError(t, added.Create(signer))
	// Permissions don't bind root, so a directory with the same modification time causes the read error.
	path, modificationTime := string(added.Keystore), time.Unix(1, 0)
	require.NoError(t, os.Rename(path, path+".saved"))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, os.Chtimes(path, modificationTime, modificationTime))
	require.Error(t, ring.Refresh())
	require.NoError(t, ring.Refresh(), "the error is reported once")
	require.Nil(t, ring.FindKey(signer.Address()))

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(path+".saved", path))
	require.NoError(t, os.Chtimes(path, modificationTime, modificationTime))
	require.NoError(t, ring.Refresh())
	require.NotNil(t, ring.FindKey(signer.Address()))
}
