package keys

import (
	"encoding/pem"
	"log/slog"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func openURL(t *testing.T, url string) protocol.DigestSigner {
	t.Helper()
	key, err := OpenURL(t.Context(), url)
	require.NoError(t, err)
	return key
}

func TestTokenKeysSign(t *testing.T) {
	token := keystest.NewToken(t)
	firstURL, secondURL := token.CreateKey("first", "secp256k1"), token.CreateKey("second", "secp256k1")
	otherCurveURL := token.CreateKey("other", "prime256v1")
	first, second := openURL(t, firstURL), openURL(t, secondURL)
	require.NotEqual(t, first.Address(), second.Address())
	requireValidSignatures(t, first)
	for url, expectedError := range map[string]string{
		otherCurveURL: "not on the curve secp256k1",
		strings.Replace(firstURL, "object=first", "object=absent", 1):   "0 private keys match",
		strings.Replace(firstURL, "token=", "token=absent", 1):          "0 tokens of",
		strings.Replace(firstURL, keystest.ModulePath, "/absent.so", 1): "not a loadable PKCS#11 library",
	} {
		_, err := OpenURL(t.Context(), url)
		require.ErrorContains(t, err, expectedError)
	}
	// Those failures have reset the library, which has invalidated the sessions of both keys.
	requireValidSignatures(t, first)
	requireValidSignatures(t, second)
}

func TestTokenKeyRecoversWhenTheTokenReturns(t *testing.T) {
	token := keystest.NewToken(t)
	key := openURL(t, token.CreateKey("key", "secp256k1"))
	requireValidSignatures(t, key)
	require.NoError(t, os.Rename(token.Directory, token.Directory+".removed"))
	getTokenModule(keystest.ModulePath).resetIfIdle() // SoftHSM caches a token's objects.
	_, err := key.SignDigestContext(t.Context(), protocol.Hash{1})
	require.ErrorIs(t, err, ErrSigner)
	require.NoError(t, os.Rename(token.Directory+".removed", token.Directory))
	requireValidSignatures(t, key)
}

func TestRejectedPINIsNotTriedAgain(t *testing.T) {
	token := keystest.NewToken(t)
	url := token.CreateKey("key", "secp256k1")
	require.NoError(t, os.WriteFile(token.PINPath, []byte("654321"), 0o600))
	_, err := OpenURL(t.Context(), url)
	require.ErrorIs(t, err, errPINRejected)
	require.NotContains(t, err.Error(), "654321")

	// A further login with that PIN would now succeed.
	token.ChangePIN("654321")
	getTokenModule(keystest.ModulePath).resetIfIdle()
	_, err = OpenURL(t.Context(), url)
	require.ErrorIs(t, err, errPINRejected)

	token.ChangePIN("777777")
	require.NoError(t, os.WriteFile(token.PINPath, []byte("777777"), 0o600))
	getTokenModule(keystest.ModulePath).resetIfIdle()
	requireValidSignatures(t, openURL(t, url))
}

func TestKMSKeySigns(t *testing.T) {
	url := keystest.StartKMS(t).CreateKey()
	key := openURL(t, url)
	requireValidSignatures(t, key)

	_, idAndQuery, _ := strings.Cut(url, ":key/")
	_, err := OpenURL(t.Context(), "awskms:///"+idAndQuery)
	require.ErrorContains(t, err, "no AWS region")
	require.Equal(t, key.Address(), openURL(t, "awskms:///"+idAndQuery+"&region=eu-west-2").Address())
	_, err = OpenURL(t.Context(), strings.Replace(url, ":key/", ":alias/", 1))
	require.ErrorContains(t, err, "NotFoundException")
}

func TestKMSKeyAbandonsSilentConnectionsAfterOneTimeout(t *testing.T) {
	kms := keystest.StartKMS(t)
	key := openURL(t, kms.CreateKey())
	kms.Delay.Store(int64(10 * time.Millisecond))
	for kms.ConnectionCount.Load() < protocol.SigningConcurrency/2 {
		requireValidSignatures(t, key)
	}
	kms.IsSilent.Store(true)
	_, err := key.SignDigestContext(t.Context(), protocol.Hash{1})
	require.ErrorIs(t, err, ErrSigner)
	kms.SilentConnectionCount.Store(kms.ConnectionCount.Load())
	kms.IsSilent.Store(false)
	// The caller's timeout precedes the end of its request.
	require.Eventually(t, func() bool { return len(key.(*externalKey).slots) == 0 }, time.Minute, time.Millisecond)
	_, err = key.SignDigestContext(t.Context(), protocol.Hash{1})
	require.NoError(t, err)
}

func TestRefusedKMSRequestsShareAClient(t *testing.T) {
	absentURL := strings.Replace(keystest.StartKMS(t).CreateKey(), ":key/", ":alias/", 1)
	key := openURL(t, absentURL+"&address="+protocol.Address{1}.Hex())
	clients, startTime := map[any]bool{}, time.Now()
	for index := range byte(200) {
		_, err := key.SignDigestContext(t.Context(), protocol.Hash{index})
		require.ErrorContains(t, err, "NotFoundException")
		clients[key.(*externalKey).backend.(*kmsKey).client] = true
	}
	require.LessOrEqual(t, len(clients), 1+int(time.Since(startTime)/minClientAge))
}

func TestKMSKeyTrustsTheConfiguredCABundle(t *testing.T) {
	keyPath, endpoint, _ := strings.Cut(keystest.StartKMS(t).CreateKey(), "?endpoint=")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(target))
	defer proxy.Close()
	bundlePath := filepath.Join(t.TempDir(), "ca.pem")
	bundle := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	require.NoError(t, os.WriteFile(bundlePath, bundle, 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundlePath)
	requireValidSignatures(t, openURL(t, keyPath+"?endpoint="+proxy.URL))
}

func TestRingFollowsAReferenceWithoutARequest(t *testing.T) {
	kms := keystest.StartKMS(t)
	directory := t.TempDir()
	configured := NewFile(filepath.Join(directory, "key.json"))
	require.NoError(t, configured.Create(protocol.GenerateSigner()))
	runtime := service.NewRuntime(slog.New(slog.DiscardHandler))
	ring, err := OpenRing(t.Context(), configured, runtime)
	require.NoError(t, err)

	reference, err := NewReference(t.Context(), kms.CreateKey())
	require.NoError(t, err)
	successor := NewFile(filepath.Join(directory, "next.json"))
	require.NoError(t, reference.CreateFile(successor.Keystore))
	requestCount := kms.RequestCount.Load()
	require.NoError(t, File{Keystore: successor.Keystore}.Validate("key"))
	require.NoError(t, ring.Refresh())
	require.Equal(t, requestCount, kms.RequestCount.Load())
	requireValidSignatures(t, ring.FindKey(reference.Address))
	require.Equal(t, reference.Address, ring.GetCurrentKey().Address())
	require.NoError(t, ring.CheckSigner())

	_, err = successor.Load()
	require.ErrorContains(t, err, "is an external key")
}

func TestInvalidReferenceIsRejected(t *testing.T) {
	first, second := protocol.Address{1}.Hex(), protocol.Address{2}.Hex()
	for text, expectedError := range map[string]string{
		`{"url": "awskms:///alias/a"}`:                                              "address is absent",
		`{"url": "vault:a", "address": "` + first + `"}`:                            "pkcs11: or awskms:",
		`{"url": "awskms:///a?address=` + second + `", "address": "` + first + `"}`: "but url has",
	} {
		path := filepath.Join(t.TempDir(), "key.json")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := File{Keystore: config.Path(path)}.Open(t.Context(), nil)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestInvalidURLIsRejected(t *testing.T) {
	const query = "?module-path=/lib.so&pin-source=file:///pin"
	require.NoError(t, File{URL: "pkcs11:token=a%20b;id=%01;type=private" + query}.Validate("key"))
	for url, expectedError := range map[string]string{
		"key.json":                                            "pkcs11: or awskms:",
		"pkcs11:token=a" + query:                              "object or id is required",
		"pkcs11:object=a;object=b" + query:                    "object is repeated",
		"pkcs11:object=%zz" + query:                           "attribute 1 is malformed",
		"pkcs11:object=a;type=public" + query:                 "expected private",
		"pkcs11:object=a" + query + "&pin-value=secret":       "pin-value is not supported",
		"pkcs11:object=a?module-path=lib.so&pin-source=/pin":  "module-path must be",
		"pkcs11:object=a?module-path=/lib.so":                 "pin-source must be",
		"awskms:///":                                          "expected awskms:///KEY",
		"awskms:///alias/a?regoin=a":                          "regoin is not supported",
		"awskms:///alias/a?address=0x1":                       "40 hex digits",
		"awskms:///alias/a?endpoint=http://kms.example.com:1": "expected https or a loopback host",
	} {
		err := File{URL: url}.Validate("key")
		require.ErrorContains(t, err, expectedError)
		require.NotContains(t, err.Error(), "secret")
	}
	require.ErrorContains(t, File{URL: "awskms:///alias/a", Keystore: "key.json"}.Validate("key"), "key.url excludes")
}
