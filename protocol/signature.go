package protocol

import (
	"crypto/ecdsa"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
)

// recoveryOffset is added to the recovery ID in Ethereum's r || s || v encoding.
const recoveryOffset = 27

// Signature is a secp256k1 signature r || s || v. v is 27 or 28; 0 and 1 are also accepted.
type Signature [crypto.SignatureLength]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hexutil.Bytes(s[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	return hexutil.UnmarshalFixedText("signature", text, s[:])
}

// RecoverSigner returns the address whose key signed digest.
func (s Signature) RecoverSigner(digest Hash) (Address, error) {
	v := s[crypto.RecoveryIDOffset]
	if v >= recoveryOffset {
		s[crypto.RecoveryIDOffset] -= recoveryOffset
	}
	if s[crypto.RecoveryIDOffset] > 1 {
		return Address{}, fmt.Errorf("signature v is %d, expected 27 or 28", v)
	}
	publicKey, err := crypto.Ecrecover(digest[:], s[:])
	if err != nil {
		return Address{}, fmt.Errorf("invalid signature: %w", err)
	}
	return Address(crypto.Keccak256(publicKey[1:])[12:]), nil
}

// Normalize returns the equivalent signature that Ethereum libraries accept: s in the lower half of the group order,
// and v 27 or 28. The receiver must be a signature that RecoverSigner accepts.
func (s Signature) Normalize() Signature {
	recoveryID := s[crypto.RecoveryIDOffset] % recoveryOffset
	scalar := s[len(Hash{}):crypto.RecoveryIDOffset]
	value := new(big.Int).SetBytes(scalar)
	if negated := new(big.Int).Sub(crypto.S256().Params().N, value); negated.Cmp(value) < 0 {
		negated.FillBytes(scalar)
		recoveryID ^= 1
	}
	s[crypto.RecoveryIDOffset] = recoveryOffset + recoveryID
	return s
}

// Signer holds a secp256k1 private key. Formatting it prints only the address.
type Signer struct {
	key     *ecdsa.PrivateKey
	address Address
}

// NewSigner wraps a secp256k1 private key.
func NewSigner(key *ecdsa.PrivateKey) *Signer {
	return &Signer{key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

// GenerateSigner returns a signer with a new random key.
func GenerateSigner() *Signer {
	key, err := crypto.GenerateKey()
	if err != nil {
		panic(fmt.Sprintf("generate secp256k1 key: %v", err))
	}
	return NewSigner(key)
}

// Address returns the signer's Ethereum address.
func (s *Signer) Address() Address { return s.address }

// PrivateKey returns the key, for storage in a keystore file.
func (s *Signer) PrivateKey() *ecdsa.PrivateKey { return s.key }

func (s *Signer) String() string { return s.address.Hex() }

// SignDigest signs deterministically. It panics if the key is not a valid secp256k1 key.
func (s *Signer) SignDigest(digest Hash) Signature {
	signature, err := crypto.Sign(digest[:], s.key)
	if err != nil {
		panic(fmt.Sprintf("sign with the key of %s: %v", s.address, err))
	}
	signature[crypto.RecoveryIDOffset] += recoveryOffset
	return Signature(signature)
}
