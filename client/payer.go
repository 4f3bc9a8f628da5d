package client

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// VerifyLink returns the checkpoints of root if they show that it extends the claim parentID. A payer calls it before
// it accepts a root, with the claim ID of the last root that it has accepted, or the genesis hash for epoch 1.
// It fails with ErrInvalidResponse if no replica has such checkpoints.
func (c *Client) VerifyLink(ctx context.Context, parentID protocol.Hash, root protocol.Root) ([]protocol.Hash, error) {
	return callMethod(ctx, c, func(data []byte) ([]protocol.Hash, error) {
		checkpoints, err := decodeValue[[]protocol.Hash](data)
		if err == nil && !root.Extends(parentID, checkpoints) {
			return nil, fmt.Errorf("%w: the %d checkpoints of epoch %d do not link it to claim %s",
				ErrInvalidResponse, len(checkpoints), root.Epoch, parentID)
		}
		return checkpoints, err
	}, "arbiter_getCheckpoints", root.ClaimID)
}

// VerifyRelease returns an invalid_proof error unless accepted contains the release's withdrawal. A payer calls it
// before each payment, with the root that it has accepted for the release's epoch. An imported release always fails.
func VerifyRelease(accepted protocol.Root, release protocol.Release) error {
	return verifyRelease(new(opstack.ReleaseVerifier), accepted, &release)
}

func verifyRelease(verifier *opstack.ReleaseVerifier, accepted protocol.Root, release *protocol.Release) error {
	if release.Imported || release.Proof == nil {
		return protocol.Errorf(protocol.ReasonInvalidProof, "the release only marks withdrawal %s as spent",
			release.WithdrawalHash)
	}
	if release.Epoch != accepted.Epoch {
		return protocol.Errorf(protocol.ReasonInvalidProof,
			"the release names epoch %d, but the root is that of epoch %d", release.Epoch, accepted.Epoch)
	}
	return verifier.VerifyRelease(accepted.Root, release)
}

// LinkVerifier is the part of Client that verifies a link.
type LinkVerifier interface {
	VerifyLink(ctx context.Context, parentID protocol.Hash, root protocol.Root) ([]protocol.Hash, error)
}

// VerifyLinks calls VerifyLink concurrently for the roots that continue parent, except where isTrusted, which may be
// nil, returns true. It returns the checkpoints of each verified link at its root's index, and the first error.
func VerifyLinks(
	ctx context.Context, verifier LinkVerifier, parent protocol.Root, roots []protocol.Root,
	isTrusted func(epoch protocol.Uint64) bool,
) ([][]protocol.Hash, error) {
	const maxRequestCount = 32
	checkpoints := make([][]protocol.Hash, len(roots))
	var requests errgroup.Group
	requests.SetLimit(maxRequestCount)
	for index, root := range roots {
		if root.Epoch != parent.Epoch+1 {
			continue
		}
		parentID := parent.ClaimID
		parent = root
		if isTrusted == nil || !isTrusted(root.Epoch) {
			requests.Go(func() (err error) {
				checkpoints[index], err = verifier.VerifyLink(ctx, parentID, root)
				return err
			})
		}
	}
	return checkpoints, requests.Wait()
}
