package keys

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/singleflight"

	"arbiter/protocol"
)

const (
	// signTimeout bounds one signature, including the wait for a request slot.
	signTimeout = 5 * time.Second
	// maxHealthyDuration is the duration of a signature above which the signer counts as slow.
	maxHealthyDuration = time.Second
	// maxRequestCount bounds the requests in flight, and so the threads that a hung PKCS#11 module can occupy.
	maxRequestCount    = 4 * protocol.SigningConcurrency
	signatureCacheSize = 4096
)

// ErrSigner is wrapped by each failure of an external signer. Nothing was signed, and a later attempt can succeed.
var ErrSigner = errors.New("the external signer has failed")

// rawSignature is an ECDSA signature without a recovery ID. S can be in either half of the group order.
type rawSignature struct{ R, S *big.Int }

// backend is a device or a service that holds one key. It is safe for concurrent use, and may ignore ctx.
type backend interface {
	signDigest(ctx context.Context, digest protocol.Hash) (rawSignature, error)
}

// signResult is the outcome of one request to a backend.
type signResult struct {
	endTime  time.Time
	duration time.Duration
	err      error
}

// externalKey makes a backend a protocol.DigestSigner. It returns only signatures that recover to address.
type externalKey struct {
	backend backend
	address protocol.Address
	// slots has one element for each request in flight.
	slots chan struct{}
	// signatures makes a repeated signature equal to the first, as a local key's is. A transaction that is sent again
	// then keeps its hash.
	signatures *lru.Cache[protocol.Hash, protocol.Signature]
	// requests merges concurrent requests for one digest, as a voter gets from its peers.
	requests     singleflight.Group
	lastResult   atomic.Pointer[signResult]
	failureCount atomic.Uint64
}

// OpenURL returns the external key at a URL. It makes no request if the URL has the attribute "address".
func OpenURL(ctx context.Context, text string) (protocol.DigestSigner, error) {
	parsed, err := parseKeyURL(text)
	if err != nil {
		return nil, err
	}
	return openExternalKey(ctx, parsed)
}

func openExternalKey(ctx context.Context, parsed keyURL) (_ protocol.DigestSigner, err error) {
	key := &externalKey{backend: parsed.backend, address: parsed.address, slots: make(chan struct{}, maxRequestCount)}
	key.signatures = lru.NewCache[protocol.Hash, protocol.Signature](signatureCacheSize)
	key.lastResult.Store(&signResult{err: errors.New("the external signer has not signed yet")})
	if key.address == (protocol.Address{}) {
		if key.address, err = key.discoverAddress(ctx); err != nil {
			return nil, fmt.Errorf("read the key's address: %w: %w", ErrSigner, err)
		}
	}
	return key, nil
}

// hashProbe returns the digest of a text that is neither a transaction nor a message of the protocol.
func hashProbe(index int) protocol.Hash {
	return crypto.Keccak256Hash(fmt.Appendf(nil, "arbiter signer probe %d", index))
}

// CheckKey returns an error unless key can sign for its address, which a URL or a Reference may only have stated.
func CheckKey(ctx context.Context, key protocol.DigestSigner) error {
	_, err := key.SignDigestContext(ctx, hashProbe(0))
	return err
}

// discoverAddress returns the only address that two signatures have in common. Unlike a read of the public key, that
// needs no further permission or object, and shows that the key can sign.
func (k *externalKey) discoverAddress(ctx context.Context) (protocol.Address, error) {
	seen := map[protocol.Address]bool{}
	for index := range 2 {
		raw, err := k.callBackend(ctx, hashProbe(index))
		if err != nil {
			return protocol.Address{}, err
		}
		for address := range raw.recoverCandidates(hashProbe(index)) {
			if seen[address] {
				return address, nil
			}
			seen[address] = true
		}
	}
	return protocol.Address{}, errors.New("the key is not on the curve secp256k1")
}

// recoverCandidates maps the address of each recovery ID to the normalized signature with that ID.
func (r rawSignature) recoverCandidates(digest protocol.Hash) map[protocol.Address]protocol.Signature {
	const scalarSize = len(protocol.Hash{})
	if !crypto.ValidateSignatureValues(0, r.R, r.S, false) {
		return nil
	}
	var signature protocol.Signature
	r.R.FillBytes(signature[:scalarSize])
	r.S.FillBytes(signature[scalarSize:crypto.RecoveryIDOffset])
	candidates := map[protocol.Address]protocol.Signature{}
	for recoveryID := range byte(2) {
		signature[crypto.RecoveryIDOffset] = recoveryID
		if address, err := signature.RecoverSigner(digest); err == nil {
			candidates[address] = signature.Normalize()
		}
	}
	return candidates
}

// callBackend returns within signTimeout. A call that hangs keeps its slot.
func (k *externalKey) callBackend(ctx context.Context, digest protocol.Hash) (rawSignature, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, signTimeout, fmt.Errorf("no signature within %s", signTimeout))
	defer cancel()
	select {
	case k.slots <- struct{}{}:
	case <-ctx.Done():
		return rawSignature{}, context.Cause(ctx)
	}
	var raw rawSignature
	done := make(chan error, 1)
	go func() {
		defer func() { <-k.slots }()
		var err error
		raw, err = k.backend.signDigest(ctx, digest)
		done <- err
	}()
	select {
	case err := <-done:
		return raw, err
	case <-ctx.Done():
		return rawSignature{}, context.Cause(ctx)
	}
}

// Address implements protocol.DigestSigner.
func (k *externalKey) Address() protocol.Address { return k.address }

func (k *externalKey) String() string { return k.address.Hex() }

// SignDigestContext implements protocol.DigestSigner. The request outlives ctx, because other callers can share it.
func (k *externalKey) SignDigestContext(ctx context.Context, digest protocol.Hash) (protocol.Signature, error) {
	if ctx.Err() != nil {
		return protocol.Signature{}, ctx.Err()
	}
	request := func() (any, error) {
		if signature, isCached := k.signatures.Get(digest); isCached {
			return signature, nil
		}
		signature, err := k.requestSignature(context.WithoutCancel(ctx), digest)
		if err == nil {
			k.signatures.Add(digest, signature)
		}
		return signature, err
	}
	select {
	case result := <-k.requests.DoChan(string(digest[:]), request):
		return result.Val.(protocol.Signature), result.Err
	case <-ctx.Done():
		return protocol.Signature{}, fmt.Errorf("wait for the external signer of %s: %w", k.address, ctx.Err())
	}
}

// requestSignature bypasses the cache, and records its result as the signer's health.
func (k *externalKey) requestSignature(ctx context.Context, digest protocol.Hash) (protocol.Signature, error) {
	startTime := time.Now()
	var signature protocol.Signature
	raw, err := k.callBackend(ctx, digest)
	if err == nil {
		var isValid bool
		if signature, isValid = raw.recoverCandidates(digest)[k.address]; !isValid {
			err = errors.New("the signature is from another key")
		}
	}
	if err != nil {
		k.failureCount.Add(1)
		// The cause is not wrapped, so that no caller takes the backend's timeout or network error for its own.
		err = fmt.Errorf("%w for %s: %s", ErrSigner, k.address, err.Error())
	}
	k.lastResult.Store(&signResult{endTime: time.Now(), duration: time.Since(startTime), err: err})
	return signature, err
}

// checkHealth returns an error if the last request has failed or was slow.
func (k *externalKey) checkHealth() error {
	last := k.lastResult.Load()
	if last.err == nil && last.duration > maxHealthyDuration {
		return fmt.Errorf("the external signer for %s took %s, expected at most %s",
			k.address, last.duration.Round(time.Millisecond), maxHealthyDuration)
	}
	return last.err
}
