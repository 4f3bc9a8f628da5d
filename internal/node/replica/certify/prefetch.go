package certify

import (
	"context"
	"time"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const predictionInterval = 100 * time.Millisecond

// prefetchSignatures has an external key sign the next root during its window, so that the key's cache answers
// signEpochs at once. It discards the signature, which therefore leaves the voter only after the root has resolved and
// passed the check. It makes at most one request for each undisputed claim.
func (r *Roots) prefetchSignatures(ctx context.Context) {
	var lastClaimID protocol.Hash
	for service.Sleep(ctx, predictionInterval) {
		if root, exists := r.predictRoot(); exists && root.ClaimID != lastClaimID {
			lastClaimID = root.ClaimID
			_, _ = r.options.Signer.SignDigestContext(ctx, r.options.State.Domain().HashRoot(root))
		}
	}
}

// predictRoot returns the only pending child of the confirmed claim, if the rollup node has computed its root from the
// confirmed root.
func (r *Roots) predictRoot() (_ protocol.Root, exists bool) {
	parent := r.checker.confirmed.Load().root
	computed, isComputed := r.checker.computed.findRoot(parent.Epoch + 1)
	if !isComputed || !r.options.GetMembers().IsVoter(membership.ComputeID(r.options.Name)) {
		return protocol.Root{}, false
	}
	children := r.options.GetTournament(parent.ClaimID)
	if children == nil || len(children.Claims) != 1 {
		return protocol.Root{}, false
	}
	claim := children.Claims[0]
	root := r.toRoot(peerapi.RootKey{Epoch: parent.Epoch + 1, Root: claim.Root, ClaimID: claim.ID})
	return root, computed == ComputedRoot{ParentRoot: parent.Root, Root: claim.Root}
}
