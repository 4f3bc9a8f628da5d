package certify

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	// nonVoterRootsPerSecond takes about a tenth of a core.
	nonVoterRootsPerSecond = 2000
	// maxPushCount is the number of newest roots that are pushed when many resolve at once.
	maxPushCount = 256
	// pushChunkLength roots take about a millisecond to sign, and two to verify.
	pushChunkLength = 32
)

// SignRoots answers a member's request. It waits until this voter has confirmed the first epoch, and then returns its
// signatures of the roots that it has confirmed for the requested epochs. Without keys, it returns every signature of
// its last certificate. If the first key has only an epoch, the rollup node must confirm that root again.
func (r *Roots) SignRoots(ctx context.Context, caller string, keys []peerapi.RootKey) ([]peerapi.SignedRoot, error) {
	if len(keys) == 0 {
		return splitCertificate(r.GetLastCertificate()), nil
	}
	if !r.options.GetMembers().IsVoter(membership.ComputeID(caller)) {
		if err := r.nonVoterLimiter.WaitN(ctx, len(keys)); err != nil {
			return nil, err
		}
	}
	if _, err := r.checker.waitForEpoch(ctx, keys[0].Epoch); err != nil {
		return nil, err
	}
	// The signature may count towards a change of the voters, and an adopted root shows nothing about the rollup node.
	isProbe := keys[0] == peerapi.RootKey{Epoch: keys[0].Epoch}
	if r.checker.hasNode() && (isProbe || !r.options.GetMembers().IsVoter(membership.ComputeID(r.options.Name))) {
		if err := r.checker.compareRoot(ctx, keys[0].Epoch); err != nil {
			return nil, err
		}
	}
	return r.signEpochs(ctx, listEpochs(keys), false)
}

func listEpochs(keys []peerapi.RootKey) []protocol.Uint64 {
	epochs := make([]protocol.Uint64, len(keys))
	for index, key := range keys {
		epochs[index] = key.Epoch
	}
	return epochs
}

// signEpochs is the only source of a root's signature. It skips the epochs whose root does not pass the check.
// It holds no lock while it waits for the signer. isNew is false for a request, to which the signer's quota applies.
func (r *Roots) signEpochs(ctx context.Context, epochs []protocol.Uint64, isNew bool) ([]peerapi.SignedRoot, error) {
	var signed []peerapi.SignedRoot
	err := r.options.State.ReadArchive(func(archive tournament.Archive) {
		for _, epoch := range epochs {
			if root := archive.GetRoot(epoch); root != nil && r.checker.canSign(archive, *root) {
				signed = append(signed, peerapi.SignedRoot{RootKey: toKey(*root)})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(protocol.SigningConcurrency)
	for index, root := range signed {
		var isCached bool
		if signed[index].Signature, isCached = r.findSignature(r.options.Signer.Address(), root.RootKey); isCached {
			continue
		}
		sign := func() (err error) {
			if err = ctx.Err(); err == nil {
				signed[index].Signature, err = r.signer.signEpoch(ctx, root.Epoch, r.hashRoot(root.RootKey), isNew)
			}
			return err
		}
		if !r.signer.isLocal() {
			group.Go(sign)
		} else if err := sign(); err != nil { // Local signing is CPU-bound, so the caller chooses the concurrency.
			return nil, err
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.storeSignatures(r.options.Signer.Address(), signed)
	return signed, nil
}

// Run confirms resolved roots and signs them, until ctx ends.
func (r *Roots) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { r.checker.run(ctx) })
	if !r.signer.isLocal() {
		group.Go(func() { r.prefetchSignatures(ctx) })
	}
	r.pushNewRoots(ctx)
	group.Wait()
}

// pushNewRoots sends every member this voter's signature of each root as it is confirmed.
// A lost push costs its receiver one request.
func (r *Roots) pushNewRoots(ctx context.Context) {
	selfID := membership.ComputeID(r.options.Name)
	for next := protocol.Uint64(1); ; {
		last, err := r.checker.waitForEpoch(ctx, next)
		if err != nil {
			return
		}
		var epochs []protocol.Uint64
		for epoch := last + 1 - min(last-next+1, maxPushCount); epoch <= last; epoch++ {
			epochs = append(epochs, epoch)
		}
		next = last + 1
		if members := r.options.GetMembers(); members.IsVoter(selfID) {
			r.signAndPush(ctx, members, epochs)
		}
	}
}

// signAndPush sends one push per chunk, so that signing and the receivers' verification use several processors.
// Readers of the latest root wait for the whole range.
func (r *Roots) signAndPush(ctx context.Context, members *membership.Record, epochs []protocol.Uint64) {
	var signers errgroup.Group
	signers.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for chunk := range slices.Chunk(epochs, pushChunkLength) {
		signers.Go(func() error {
			signed, err := r.signEpochs(ctx, chunk, true)
			if err == nil {
				r.pushSignatures(ctx, members, signed)
			}
			return err
		})
	}
	_ = signers.Wait() // A reader requests the missing signatures, and the signer reports its own health.
}

func (r *Roots) pushSignatures(ctx context.Context, members *membership.Record, roots []peerapi.SignedRoot) {
	for _, id := range members.IDs {
		client := r.options.Peers.GetClient(id)
		if client == nil {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, certifyTimeout)
			defer cancel()
			_ = client.PushRoots(ctx, roots)
		}()
	}
}
