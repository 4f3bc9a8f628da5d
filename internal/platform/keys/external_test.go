package keys

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// fakeBackend signs with a random nonce, so s is high in half of its signatures.
type fakeBackend struct {
	key          *protocol.Signer
	requestCount atomic.Int64
	// hook runs before each signature, and ignores the context as a PKCS#11 library does.
	hook atomic.Pointer[func() error]
}

func (b *fakeBackend) setHook(hook func() error) { b.hook.Store(&hook) }

func (b *fakeBackend) signDigest(_ context.Context, digest protocol.Hash) (rawSignature, error) {
	b.requestCount.Add(1)
	if hook := b.hook.Load(); hook != nil {
		if err := (*hook)(); err != nil {
			return rawSignature{}, err
		}
	}
	r, s, err := ecdsa.Sign(rand.Reader, b.key.PrivateKey(), digest[:])
	return rawSignature{R: r, S: s}, err
}

func openFakeKey(t *testing.T) (*fakeBackend, protocol.DigestSigner) {
	backend := &fakeBackend{key: protocol.GenerateSigner()}
	key, err := openExternalKey(t.Context(), keyURL{backend: backend, address: backend.key.Address()})
	require.NoError(t, err)
	return backend, key
}

// requireValidSignatures covers both recovery IDs and both halves of s, except with a probability of 2^-60.
func requireValidSignatures(t *testing.T, key protocol.DigestSigner) {
	t.Helper()
	digests := make([]protocol.Hash, 64)
	for index := range digests {
		rand.Read(digests[index][:])
	}
	signatures, err := protocol.SignDigests(t.Context(), key, digests)
	require.NoError(t, err)
	for index, signature := range signatures {
		signer, err := signature.RecoverSigner(digests[index])
		require.NoError(t, err)
		require.Equal(t, key.Address(), signer)
		require.Equal(t, signature.Normalize(), signature)
	}
}

func TestExternalKeyDiscoversItsAddressAndNormalizesSignatures(t *testing.T) {
	backend := &fakeBackend{key: protocol.GenerateSigner()}
	key, err := openExternalKey(t.Context(), keyURL{backend: backend})
	require.NoError(t, err)
	require.Equal(t, backend.key.Address(), key.Address())
	requireValidSignatures(t, key)
}

func TestExternalKeyRejectsTheSignatureOfAnotherKey(t *testing.T) {
	backend, key := openFakeKey(t)
	backend.key = protocol.GenerateSigner()
	_, err := key.SignDigestContext(t.Context(), protocol.Hash{1})
	require.ErrorIs(t, err, ErrSigner)
	require.ErrorContains(t, err, "from another key")
}

func TestOutOfRangeScalarsHaveNoCandidates(t *testing.T) {
	order := crypto.S256().Params().N
	require.Empty(t, rawSignature{R: order, S: order}.recoverCandidates(protocol.Hash{1}))
}

func TestExternalKeySignsOneDigestOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		backend, key := openFakeKey(t)
		backend.setHook(func() error {
			time.Sleep(50 * time.Millisecond)
			return nil
		})
		signatures, err := protocol.SignDigests(t.Context(), key, make([]protocol.Hash, 3*protocol.SigningConcurrency))
		require.NoError(t, err)
		require.Equal(t, signatures[0], signatures[len(signatures)-1])
		require.EqualValues(t, 1, backend.requestCount.Load())
	})
}

func TestHungSignerTimesOutAndOccupiesBoundedSlots(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		backend, key := openFakeKey(t)
		release := make(chan struct{})
		backend.setHook(func() error {
			<-release
			return nil
		})
		startTime := time.Now()
		var callers sync.WaitGroup
		for index := range byte(2 * maxRequestCount) {
			callers.Go(func() {
				_, err := key.SignDigestContext(t.Context(), protocol.Hash{index})
				assert.ErrorIs(t, err, ErrSigner)
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := key.SignDigestContext(ctx, protocol.Hash{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, time.Second, time.Since(startTime))
		callers.Wait()
		require.Equal(t, signTimeout, time.Since(startTime))
		require.EqualValues(t, maxRequestCount, backend.requestCount.Load())
		close(release)
		requireValidSignatures(t, key)
	})
}

func TestReadinessFollowsAnIdleSigner(t *testing.T) {
	for expectedError, fault := range map[string]func() error{
		"the token is absent": func() error { return errors.New("the token is absent") },
		"took 2s": func() error {
			time.Sleep(2 * time.Second)
			return nil
		},
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			backend, key := openFakeKey(t)
			runtime := service.NewRuntime(slog.New(slog.DiscardHandler))
			runtime.SetReadiness(func() error { return nil })
			watchKey(t.Context(), runtime, func() protocol.DigestSigner { return key })
			readUpGauge := func() float64 {
				families, err := runtime.Registry.Gather()
				require.NoError(t, err)
				last := families[len(families)-1]
				require.Equal(t, "arbiter_signer_up", last.GetName())
				return last.GetMetric()[0].GetGauge().GetValue()
			}
			synctest.Wait()
			require.NoError(t, runtime.CheckReadiness())
			require.EqualValues(t, 1, readUpGauge())

			backend.setHook(fault)
			time.Sleep(idleProbeInterval + signTimeout)
			require.ErrorContains(t, runtime.CheckReadiness(), expectedError)
			require.Zero(t, readUpGauge())

			backend.setHook(func() error { return nil })
			time.Sleep(signTimeout)
			require.NoError(t, runtime.CheckReadiness())
		})
	}
}
