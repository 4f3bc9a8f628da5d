package client

import (
	"context"
	"sync"
	"time"

	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

const (
	// identityTimeout bounds each signature of a handshake.
	identityTimeout = 2 * time.Second
	// The identity is tested at intervals between these while it cannot sign.
	minIdentityProbeInterval = 250 * time.Millisecond
	maxIdentityProbeInterval = 8 * time.Second
	maxUnsentCredentialAge   = protocol.CredentialLifetime / 10
	maxUnsentCredentialCount = 16
)

// identity is Options.Identity. Authentication gives only priority, so an outage of the signer must stop no read.
// During one, connections are anonymous. They are closed when it ends, and their replacements authenticate.
type identity struct {
	signer   protocol.DigestSigner
	lifetime context.Context
	// unsent holds the credentials of refused dials, so that the retries of a stopped replica cost no signature.
	unsent chan credential

	mutex sync.Mutex
	// outage is nil or has ended while the signer works.
	outage context.Context
}

// credential is a result of protocol.SignCredentialContext. Its zero value is the absence of one.
type credential struct {
	text     string
	signedAt time.Time
}

func newIdentity(lifetime context.Context, signer protocol.DigestSigner) *identity {
	return &identity{signer: signer, lifetime: lifetime, unsent: make(chan credential, maxUnsentCredentialCount)}
}

// takeCredential returns a credential that no replica has seen, or none during an outage.
func (i *identity) takeCredential(genesisHash protocol.Hash) (taken credential) {
	select {
	case unsent := <-i.unsent:
		if time.Since(unsent.signedAt) < maxUnsentCredentialAge {
			return unsent
		}
	default:
	}
	i.trySigning(func(ctx context.Context) (err error) {
		taken.signedAt = time.Now()
		taken.text, err = protocol.SignCredentialContext(ctx, i.signer, genesisHash, taken.signedAt)
		return err
	})
	return taken
}

func (i *identity) returnCredential(unsent credential) {
	select {
	case i.unsent <- unsent:
	default:
	}
}

// trySigning calls sign unless the signer has an outage, which an error of sign starts. It returns nil if sign has
// succeeded, and otherwise a context that ends with the outage.
func (i *identity) trySigning(sign func(context.Context) error) (outage context.Context) {
	if outage := i.getOutage(false); outage != nil || i.callWithTimeout(sign) == nil {
		return outage
	}
	return i.getOutage(true)
}

func (i *identity) callWithTimeout(sign func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(i.lifetime, identityTimeout)
	defer cancel()
	return sign(ctx)
}

func (i *identity) getOutage(hasFailed bool) context.Context {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.outage != nil && i.outage.Err() == nil {
		return i.outage
	}
	if !hasFailed {
		return nil
	}
	outage, endOutage := context.WithCancel(i.lifetime)
	i.outage = outage
	go func() {
		defer endOutage()
		i.waitForSigner()
	}()
	return outage
}

func (i *identity) waitForSigner() {
	probe := func(ctx context.Context) error {
		_, err := protocol.SignCredentialContext(ctx, i.signer, protocol.Hash{}, time.Now())
		return err
	}
	backoff := retry.Backoff{Min: minIdentityProbeInterval, Max: maxIdentityProbeInterval}
	for backoff.Wait(i.lifetime) {
		if i.callWithTimeout(probe) == nil {
			return
		}
	}
}
