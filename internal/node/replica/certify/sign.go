package certify

import (
	"context"
	"fmt"

	"arbiter/internal/node/replica/membership"
	"arbiter/internal/node/replica/peerapi"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	// nonVoterRootsPerSecond takes about a tenth of a core.
	nonVoterRootsPerSecond = 2000
	// maxPushCount is the number of newest roots that are pushed when many resolve at once.
	maxPushCount = 256
)

// SignRoots answers a member's request, once this replica has resolved the epochs itself.
func (r *Roots) SignRoots(ctx context.Context, caller string, keys []peerapi.RootKey) ([]peerapi.SignedRoot, error) {
	if !r.options.GetMembers().IsVoter(membership.ComputeID(caller)) {
		if err := r.nonVoterLimiter.WaitN(ctx, len(keys)); err != nil {
			return nil, err
		}
	}
	for _, key := range keys {
		if _, err := r.waitForEpoch(ctx, key.Epoch); err != nil {
			return nil, err
		}
	}
	return r.signResolved(keys)
}

// waitForEpoch returns the last resolved epoch, once that is at least epoch.
func (r *Roots) waitForEpoch(ctx context.Context, epoch protocol.Uint64) (protocol.Uint64, error) {
	for {
		summary, changed := r.options.State.Watch()
		if summary.ResolvedEpoch >= epoch {
			return summary.ResolvedEpoch, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// signResolved signs the keys only if each equals the root that this replica has resolved.
func (r *Roots) signResolved(keys []peerapi.RootKey) ([]peerapi.SignedRoot, error) {
	var roots []protocol.Root
	err := r.options.State.ReadArchive(func(archive tournament.Archive) {
		for _, key := range keys {
			root := archive.GetRoot(key.Epoch)
			if root == nil || toKey(*root) != key {
				return
			}
			roots = append(roots, *root)
		}
	})
	if err != nil {
		return nil, err
	}
	if len(roots) < len(keys) {
		key := keys[len(roots)]
		return nil, fmt.Errorf("epoch %d has not resolved to claim %s", key.Epoch, key.ClaimID)
	}
	return r.signRoots(roots), nil
}

// signRoots computes the signatures that are not cached, and caches them.
func (r *Roots) signRoots(roots []protocol.Root) []peerapi.SignedRoot {
	signed := make([]peerapi.SignedRoot, len(roots))
	for index, root := range roots {
		signature, ok := r.findOwnSignature(toKey(root))
		if !ok {
			signature = r.options.Signer.SignDigest(r.options.State.Domain().HashRoot(root))
		}
		signed[index] = peerapi.SignedRoot{RootKey: toKey(root), Signature: signature}
	}
	r.storeSignatures(r.options.Signer.Address(), signed)
	return signed
}

// PushNewRoots sends every member this voter's signature of each root as it resolves, until ctx ends.
// A lost push costs its receiver one request.
func (r *Roots) PushNewRoots(ctx context.Context) {
	selfID := membership.ComputeID(r.options.Name)
	for next := protocol.Uint64(1); ; {
		last, err := r.waitForEpoch(ctx, next)
		if err != nil {
			return
		}
		count := min(last-next+1, maxPushCount)
		next = last + 1
		members := r.options.GetMembers()
		if !members.IsVoter(selfID) {
			continue
		}
		var roots []protocol.Root
		err = r.options.State.ReadArchive(func(archive tournament.Archive) {
			roots = archive.GetRoots(next-count, int(count)).Items
		})
		if err == nil {
			r.pushSignatures(ctx, members, r.signRoots(roots))
		}
	}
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
