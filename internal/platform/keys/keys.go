// Package keys opens secp256k1 keys: in an encrypted Ethereum keystore file (Web3 Secret Storage, version 3), in a
// PKCS#11 token, or in AWS KMS.
package keys

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/google/uuid"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// File refers to an encrypted key and its password, or to an external key.
type File struct {
	Keystore     config.Path `toml:"keystore" json:"keystore" comment:"Encrypted Ethereum keystore file."`
	PasswordFile config.Path `toml:"password_file" json:"passwordFile" comment:"File whose first line is the keystore's password."`
	URL          string      `toml:"url,omitempty" json:"url,omitempty" comment:"Key in a PKCS#11 token or in AWS KMS, instead of keystore and password_file."`
}

// NewFile returns the reference to a keystore NAME.json whose password is in NAME.password.
func NewFile(keystorePath string) File {
	passwordPath := strings.TrimSuffix(keystorePath, ".json") + ".password"
	return File{Keystore: config.Path(keystorePath), PasswordFile: config.Path(passwordPath)}
}

// Validate returns an error that names the missing field of the TOML table.
func (f File) Validate(table string) error {
	switch {
	case f.URL != "" && (f.Keystore != "" || f.PasswordFile != ""):
		return fmt.Errorf("%[1]s.url excludes %[1]s.keystore and %[1]s.password_file", table)
	case f.URL != "":
		return CheckURL(table+".url", f.URL)
	case f.IsExternal():
		return nil
	}
	return cmp.Or(
		config.CheckRequired(table+".keystore", f.Keystore),
		config.CheckRequired(table+".password_file", f.PasswordFile),
	)
}

// Load decrypts a keystore. Code that only signs calls Open, which also accepts an external key.
func (f File) Load() (*protocol.Signer, error) {
	if f.IsExternal() {
		return nil, fmt.Errorf("%s is an external key, expected an encrypted keystore",
			cmp.Or(f.URL, string(f.Keystore)))
	}
	password, err := ReadPassword(string(f.PasswordFile))
	if err != nil {
		return nil, err
	}
	return Decrypt(string(f.Keystore), password)
}

// Create writes a random password and the key encrypted with it. It overwrites neither file.
// The password has 128 bits of entropy and needs no stretching, so the scrypt cost is low: 4 MB instead of 256 MB.
func (f File) Create(signer *protocol.Signer) error {
	password := rand.Text()
	if err := atomicfile.Create(string(f.PasswordFile), []byte(password+"\n"), 0o600); err != nil {
		return err
	}
	if err := createKeystore(string(f.Keystore), signer, password, keystore.LightScryptN); err != nil {
		return errors.Join(err, os.Remove(string(f.PasswordFile)))
	}
	return nil
}

// Encrypt creates a keystore file for a password that a user chose, with the standard scrypt cost.
func Encrypt(path string, signer *protocol.Signer, password string) error {
	return createKeystore(path, signer, password, keystore.StandardScryptN)
}

// Decrypt reads the keystore file at path.
func Decrypt(path, password string) (signer *protocol.Signer, err error) {
	encrypted, err := config.ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("read keystore: %w", err)
	}
	defer func() {
		// keystore.DecryptKey panics if kdfparams lacks a field or the IV has the wrong length.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("decrypt keystore %s: invalid kdfparams or cipherparams: %v", path, cause)
		}
	}()
	key, err := keystore.DecryptKey(encrypted, password)
	if trimmed := strings.TrimSpace(password); errors.Is(err, keystore.ErrDecrypt) && trimmed != password {
		key, err = keystore.DecryptKey(encrypted, trimmed) // Pasting a password often adds whitespace.
	}
	if err != nil {
		return nil, fmt.Errorf("decrypt keystore %s: %w", path, err)
	}
	return protocol.NewSigner(key.PrivateKey), nil
}

// ReadPassword returns the first line of a password file.
func ReadPassword(path string) (string, error) {
	text, err := config.ReadSecret(path)
	if err != nil {
		return "", fmt.Errorf("read password file: %w", err)
	}
	password, _, _ := strings.Cut(strings.ReplaceAll(string(text), "\r", "\n"), "\n")
	if password == "" {
		return "", fmt.Errorf("password file %s: the first line is empty, expected the password", path)
	}
	return password, nil
}

// ReadPrivateKey reads a file that holds an unencrypted key as 64 hex digits, with or without the prefix 0x.
func ReadPrivateKey(path string) (*protocol.Signer, error) {
	text, err := config.ReadSecret(path)
	if err != nil {
		return nil, fmt.Errorf("read private key: %w", err)
	}
	key, err := crypto.HexToECDSA(strings.TrimPrefix(strings.TrimSpace(string(text)), "0x"))
	if err != nil {
		// The cause is omitted, because it can quote a part of the key.
		return nil, fmt.Errorf("%s does not hold a secp256k1 private key as 64 hex digits", path)
	}
	return protocol.NewSigner(key), nil
}

func createKeystore(path string, signer *protocol.Signer, password string, scryptN int) error {
	key := &keystore.Key{Id: uuid.New(), Address: signer.Address(), PrivateKey: signer.PrivateKey()}
	encrypted, err := keystore.EncryptKey(key, password, scryptN, keystore.StandardScryptP)
	if err != nil {
		return fmt.Errorf("encrypt keystore %s: %w", path, err)
	}
	return atomicfile.Create(path, encrypted, 0o600)
}
