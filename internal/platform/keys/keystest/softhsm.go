// Package keystest provides external keys for tests: in a SoftHSM token, and in local-kms on loopback.
// Its constructors set environment variables, which child processes inherit, so their test cannot be parallel.
package keystest

import (
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/programtest"
)

const (
	// ModulePath is SoftHSM's library in Debian.
	ModulePath = "/usr/lib/softhsm/libsofthsm2.so"
	// PIN is the user PIN of each Token.
	PIN = "123456"
)

// Token is a SoftHSM token.
type Token struct {
	// Directory holds the token's objects, and PINPath its PIN.
	Directory, PINPath string
	t                  *testing.T
	label              string
}

// NewToken creates an empty token. Its label is unique, because the library caches tokens until it is reset.
func NewToken(t *testing.T) *Token {
	root := t.TempDir()
	token := &Token{
		Directory: filepath.Join(root, "tokens"), PINPath: filepath.Join(root, "pin"),
		t: t, label: rand.Text(),
	}
	configPath := filepath.Join(root, "softhsm2.conf")
	require.NoError(t, os.Mkdir(token.Directory, 0o700))
	require.NoError(t, os.WriteFile(token.PINPath, []byte(PIN+"\n"), 0o600))
	require.NoError(t, os.WriteFile(configPath, []byte("directories.tokendir = "+token.Directory+"\n"), 0o600))
	t.Setenv("SOFTHSM2_CONF", configPath)
	token.runProgram("softhsm2-util", "--init-token", "--free", "--label", token.label, "--pin", PIN, "--so-pin", PIN)
	return token
}

// CreateKey generates a key that cannot be extracted, on a curve such as secp256k1, and returns its URL.
func (k *Token) CreateKey(label, curve string) string {
	k.runProgram("pkcs11-tool", "--module", ModulePath, "--token-label", k.label, "--login", "--pin", PIN,
		"--keypairgen", "--key-type", "EC:"+curve, "--label", label, "--usage-sign")
	return fmt.Sprintf("pkcs11:token=%s;object=%s?module-path=%s&pin-source=file:%s",
		k.label, label, ModulePath, url.PathEscape(k.PINPath))
}

// ChangePIN sets the user PIN of the token, and leaves PINPath as it is.
func (k *Token) ChangePIN(pin string) {
	k.runProgram("pkcs11-tool", "--module", ModulePath, "--token-label", k.label, "--login", "--login-type", "so",
		"--so-pin", PIN, "--init-pin", "--new-pin", pin)
}

func (k *Token) runProgram(name string, arguments ...string) {
	output, err := exec.CommandContext(k.t.Context(), programtest.FindProgram(k.t, name), arguments...).CombinedOutput()
	require.NoError(k.t, err, "%s", output)
}
