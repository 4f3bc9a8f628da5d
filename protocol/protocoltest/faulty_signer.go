package protocoltest

import (
	"context"
	"sync/atomic"

	"arbiter/protocol"
)

// FaultySigner is a protocol.DigestSigner that a test can delay or make fail. It is safe for concurrent use.
type FaultySigner struct {
	key  *protocol.Signer
	hook atomic.Pointer[func(context.Context) error]
}

// NewFaultySigner returns a signer that signs with key until SetHook is called.
func NewFaultySigner(key *protocol.Signer) *FaultySigner {
	signer := &FaultySigner{key: key}
	signer.SetError(nil)
	return signer
}

// SetHook makes each later request call hook first, and fail with its error. hook may block.
func (s *FaultySigner) SetHook(hook func(context.Context) error) { s.hook.Store(&hook) }

// SetError makes each later request fail with err, or succeed if err is nil.
func (s *FaultySigner) SetError(err error) { s.SetHook(func(context.Context) error { return err }) }

// Address implements protocol.DigestSigner.
func (s *FaultySigner) Address() protocol.Address { return s.key.Address() }

// SignDigestContext implements protocol.DigestSigner.
func (s *FaultySigner) SignDigestContext(ctx context.Context, digest protocol.Hash) (protocol.Signature, error) {
	if err := (*s.hook.Load())(ctx); err != nil {
		return protocol.Signature{}, err
	}
	return s.key.SignDigest(digest), nil
}
