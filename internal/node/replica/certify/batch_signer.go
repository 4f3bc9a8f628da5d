package certify

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"arbiter/protocol"
)

// batchesPerSecond is also the burst. It leaves three quarters of a signer that takes 50 ms to the other messages.
const batchesPerSecond = 5

// batchSigner covers all waiting digests with one request to an external signer, and has one request in flight. So the
// number of callers changes neither a caller's delay nor the signer's load.
type batchSigner struct {
	options Options
	limiter *rate.Limiter
	// turn has an element while a batch waits for limiter or for the signer.
	turn chan struct{}

	mutex sync.Mutex
	// openBatch takes the next digest, or is nil.
	openBatch *batch
}

// batch is immutable once done is closed.
type batch struct {
	digests   []protocol.Hash
	done      chan struct{}
	paths     [][]protocol.Hash
	signature protocol.Signature
	err       error
}

func newBatchSigner(options Options) *batchSigner {
	return &batchSigner{
		options: options, limiter: rate.NewLimiter(batchesPerSecond, batchesPerSecond), turn: make(chan struct{}, 1),
	}
}

func (b *batchSigner) signDigest(ctx context.Context, digest protocol.Hash) (protocol.BatchSignature, error) {
	b.mutex.Lock()
	if b.openBatch == nil {
		b.openBatch = &batch{done: make(chan struct{})}
		go b.signBatch(context.WithoutCancel(ctx), b.openBatch)
	}
	joined, index := b.openBatch, len(b.openBatch.digests)
	joined.digests = append(joined.digests, digest)
	b.mutex.Unlock()
	select {
	case <-joined.done:
		return protocol.BatchSignature{Signature: joined.signature, Path: joined.paths[index]}, joined.err
	case <-ctx.Done():
		return protocol.BatchSignature{}, ctx.Err()
	}
}

// signBatch waits for the previous batch and for the limiter, and then closes next to further digests.
func (b *batchSigner) signBatch(ctx context.Context, next *batch) {
	defer close(next.done)
	b.turn <- struct{}{}
	defer func() { <-b.turn }()
	_ = b.limiter.Wait(ctx) // ctx never ends.
	b.mutex.Lock()
	b.openBatch = nil
	b.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	next.paths = protocol.ComputeBatchPaths(next.digests)
	digest := b.options.State.Domain().HashBatch(next.digests[0], next.paths[0])
	next.signature, next.err = b.options.Signer.SignDigestContext(ctx, digest)
}
