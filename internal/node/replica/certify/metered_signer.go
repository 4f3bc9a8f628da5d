package certify

import (
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"arbiter/protocol"
)

// quota limits the requests to an external signer for one kind of message. The sum of maxConcurrency over all kinds
// leaves capacity for new roots among the 64 requests that an external key has in flight.
type quota struct{ perSecond, burst, maxConcurrency int }

var (
	// storedQuota is for messages that are signed once per epoch. Its burst covers several pages of the API.
	storedQuota = quota{perSecond: 100, burst: 1000, maxConcurrency: protocol.SigningConcurrency}
	// unstoredQuota is for messages whose number a client can raise without a bound.
	unstoredQuota = quota{perSecond: 20, burst: 200, maxConcurrency: 4}
)

// meteredSigner signs one kind of message. Any client can make a voter sign, and a KMS charges for each request and
// throttles all keys of an account together. A key in memory has neither cost, and bypasses both limits and file.
type meteredSigner struct {
	signer  protocol.DigestSigner
	limiter *rate.Limiter
	// slots has one element for each limited request in flight.
	slots chan struct{}
	file  signatureFile
}

// newMeteredSigner stores signatures under fileName in the data directory, unless that is empty.
func newMeteredSigner(options Options, fileName string) *meteredSigner {
	limits, file := unstoredQuota, signatureFile{}
	if fileName != "" {
		limits, file = storedQuota, signatureFile{fs: options.FS, path: filepath.Join(options.DataDir, fileName)}
	}
	return &meteredSigner{
		signer: options.Signer, file: file,
		limiter: rate.NewLimiter(rate.Limit(limits.perSecond), limits.burst),
		slots:   make(chan struct{}, limits.maxConcurrency),
	}
}

func (m *meteredSigner) isLocal() bool { return isLocalKey(m.signer) }

func isLocalKey(signer protocol.DigestSigner) bool {
	_, isLocal := signer.(*protocol.Signer)
	return isLocal
}

// signLimited signs within the quota. It returns when ctx ends.
func (m *meteredSigner) signLimited(ctx context.Context, digest protocol.Hash) (protocol.Signature, error) {
	if m.isLocal() {
		return m.signer.SignDigestContext(ctx, digest)
	}
	select {
	case m.slots <- struct{}{}:
	case <-ctx.Done():
		return protocol.Signature{}, ctx.Err()
	}
	var signature protocol.Signature
	done := make(chan error, 1)
	go func() {
		defer func() { <-m.slots }()
		err := m.limiter.Wait(ctx)
		if err == nil {
			// A canceled request would free its slot while the signer is still working.
			signerContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
			defer cancel()
			signature, err = m.signer.SignDigestContext(signerContext, digest)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return signature, err
	case <-ctx.Done():
		return protocol.Signature{}, ctx.Err()
	}
}

// signEpoch returns the stored signature of an epoch's digest, or else signs and stores it. isNew bypasses the quota,
// so that no reader of the history delays settlement.
func (m *meteredSigner) signEpoch(
	ctx context.Context, epoch protocol.Uint64, digest protocol.Hash, isNew bool,
) (protocol.Signature, error) {
	if m.isLocal() {
		return m.signer.SignDigestContext(ctx, digest)
	}
	stored := m.file.readSignature(epoch)
	if signer, err := stored.RecoverSigner(digest); err == nil && signer == m.signer.Address() {
		return stored.Normalize(), nil
	}
	sign := m.signLimited
	if isNew {
		sign = m.signer.SignDigestContext
	}
	signature, err := sign(ctx, digest)
	if err == nil {
		m.file.writeSignature(epoch, signature)
	}
	return signature, err
}

// signatureFile is an array of signatures, indexed by epoch. Its reader verifies each one, so it needs no checksum and
// no sync: any damage or I/O error costs only a further request within the quota.
type signatureFile struct {
	fs   vfs.FS
	path string
}

func computeSignatureOffset(epoch protocol.Uint64) int64 {
	return int64(epoch) * int64(len(protocol.Signature{}))
}

func (f signatureFile) readSignature(epoch protocol.Uint64) protocol.Signature {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return protocol.Signature{}
	}
	defer file.Close()
	var signature protocol.Signature
	if _, err := file.ReadAt(signature[:], computeSignatureOffset(epoch)); err != nil {
		return protocol.Signature{}
	}
	return signature
}

func (f signatureFile) writeSignature(epoch protocol.Uint64, signature protocol.Signature) {
	if file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.WriteAt(signature[:], computeSignatureOffset(epoch))
		_ = file.Close()
	}
}
