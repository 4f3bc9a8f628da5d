package protocol

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
)

const (
	// CredentialPrefix starts a connection credential, which a client offers as a TLS application protocol.
	CredentialPrefix = "arbiter-v1."
	// CredentialHeader carries the credential to a replica that does not terminate TLS itself.
	CredentialHeader = "Arbiter-Credential"
	// CredentialLifetime is the largest accepted difference between a credential's time and the replica's.
	CredentialLifetime = 10 * time.Minute

	// The signed content is a big-endian Unix time and a random nonce, of 8 bytes each.
	credentialContentSize = 16
)

func hashCredential(genesisHash Hash, content []byte) Hash {
	return crypto.Keccak256Hash([]byte(CredentialPrefix), genesisHash[:], content)
}

// SignCredential returns a credential for one new connection. It gives the connection's handshake the priority of the
// signer. It travels unencrypted, so it does not authenticate the connection.
func SignCredential(signer *Signer, genesisHash Hash, now time.Time) string {
	credential, _ := SignCredentialContext(context.Background(), signer, genesisHash, now) // A *Signer cannot fail.
	return credential
}

// SignCredentialContext is SignCredential for any DigestSigner.
func SignCredentialContext(ctx context.Context, signer DigestSigner, genesisHash Hash, now time.Time) (string, error) {
	content := make([]byte, credentialContentSize)
	binary.BigEndian.PutUint64(content, uint64(now.Unix()))
	rand.Read(content[8:])
	signature, err := signer.SignDigestContext(ctx, hashCredential(genesisHash, content))
	if err != nil {
		return "", err
	}
	return CredentialPrefix + base64.RawURLEncoding.EncodeToString(append(content, signature[:]...)), nil
}

// RecoverCredentialSigner returns the address that signed an unexpired credential.
func RecoverCredentialSigner(credential string, genesisHash Hash, now time.Time) (Address, error) {
	encoded, hasPrefix := strings.CutPrefix(credential, CredentialPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	isCanonical := err == nil && base64.RawURLEncoding.EncodeToString(data) == encoded
	if !hasPrefix || !isCanonical || len(data) != credentialContentSize+len(Signature{}) {
		return Address{}, errors.New("credential is malformed")
	}
	signedAt := time.Unix(int64(binary.BigEndian.Uint64(data)), 0)
	if now.Sub(signedAt).Abs() > CredentialLifetime {
		return Address{}, fmt.Errorf("credential time differs from the local time by more than %s", CredentialLifetime)
	}
	digest := hashCredential(genesisHash, data[:credentialContentSize])
	return Signature(data[credentialContentSize:]).RecoverSigner(digest)
}
