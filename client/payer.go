package client

import (
	"context"
	"fmt"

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
