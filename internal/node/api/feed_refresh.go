package api

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const certificateRefreshInterval = time.Second

// refreshCertificates certifies the cached roots with an incomplete certificate again, until ctx ends. A verifier that
// pins earlier signers could otherwise never pass such a root.
func (f *rootFeed) refreshCertificates(ctx context.Context) {
	for service.Sleep(ctx, certificateRefreshInterval) {
		for epochs := f.listIncompleteEpochs(); len(epochs) > 0 && ctx.Err() == nil; {
			count := 1
			for count < min(len(epochs), maxLoadCount) && epochs[count] == epochs[count-1]+1 {
				count++
			}
			_, _ = f.loadRoots(ctx, epochs[0], count) // The next round repeats a failed load.
			epochs = epochs[count:]
		}
	}
}

// listIncompleteEpochs returns them in order, and forgets those that have left the cache.
func (f *rootFeed) listIncompleteEpochs() (epochs []protocol.Uint64) {
	tag := f.getTag()
	f.incompleteMutex.Lock()
	defer f.incompleteMutex.Unlock()
	for epoch := range f.incompleteEpochs {
		if len(f.cache.getItems(tag, epoch, 1)) == 0 {
			delete(f.incompleteEpochs, epoch)
		} else {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return epochs
}

// cacheRoots caches the encodings of consecutive roots, and records which certificates are incomplete.
func (f *rootFeed) cacheRoots(tag cacheTag, from protocol.Uint64, roots []protocol.Root, items []json.RawMessage) {
	f.incompleteMutex.Lock()
	defer f.incompleteMutex.Unlock()
	if f.incompleteEpochs == nil {
		f.incompleteEpochs = map[protocol.Uint64]bool{}
	}
	f.cache.addItems(tag, from, items)
	for _, root := range roots {
		if f.replica.IsCertificateComplete(root) {
			delete(f.incompleteEpochs, root.Epoch)
		} else {
			f.incompleteEpochs[root.Epoch] = true
		}
	}
}
