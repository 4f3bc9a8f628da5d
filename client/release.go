package client

import (
	"context"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// VerifyRelease returns nil only if a root with a certificate from the pinned signers contains the release's
// withdrawal. A payer calls it before each payment. The reason invalid_proof is final, and an imported release always
// has it. After any other error the release may still become payable.
func (c *Client) VerifyRelease(ctx context.Context, release protocol.Release) error {
	if release.Imported || release.Proof == nil {
		return protocol.Errorf(protocol.ReasonInvalidProof, "the release only marks withdrawal %s as spent",
			release.WithdrawalHash)
	}
	root, err := c.GetRoot(ctx, release.Epoch)
	if err != nil {
		return err
	}
	if root == nil {
		return protocol.Errorf(protocol.ReasonEpochUnresolved, "epoch %d has no certified root", release.Epoch)
	}
	return opstack.VerifyRelease(root.Root, &release)
}
