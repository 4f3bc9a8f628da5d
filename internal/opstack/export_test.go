package opstack

import (
	"context"
	"testing"

	"arbiter/protocol"
)

// ServeOpNode starts a fake op-node with two blocks per segment, and returns its URL.
func ServeOpNode(t *testing.T, finalizedBlock protocol.Uint64) string {
	_, server := serveNode(t, "optimism", &fakeOpNode{finalizedBlock: finalizedBlock}, 2)
	return server.URL
}

// ComputeFakeRoot returns the output root that ServeOpNode gives a block.
func ComputeFakeRoot(block protocol.Uint64) protocol.Hash { return computeFakeOutput(block).Hash() }

// ProvenWithdrawal is a withdrawal with its verified proof. Nothing verifies its block number and its transaction hash.
type ProvenWithdrawal struct {
	IncludedWithdrawal
	Proof Proof
}

// ListWithdrawals returns every withdrawal from a position up to block in the order of their nonces, and the position
// after them. It fails if a node adds, alters or omits one, and the next call then begins with another node.
func (c *Client) ListWithdrawals(
	ctx context.Context, from WithdrawalCursor, block protocol.Uint64, outputRoot protocol.Hash,
) (listed []ProvenWithdrawal, next WithdrawalCursor, err error) {
	set, err := c.OpenWithdrawalSet(ctx, block, outputRoot)
	if err != nil {
		return nil, from, err
	}
	err = set.VisitUnverified(ctx, from, func(page []IncludedWithdrawal) error {
		withdrawals := make([]Withdrawal, len(page))
		for index := range page {
			withdrawals[index] = page[index].Withdrawal
		}
		releases, err := set.ProveWithdrawals(ctx, 0, withdrawals)
		for index, release := range releases {
			proof := Proof{OutputRootProof: set.preimage, WithdrawalProof: release.Proof.WithdrawalProof}
			listed = append(listed, ProvenWithdrawal{IncludedWithdrawal: page[index], Proof: proof})
		}
		return err
	})
	if err != nil {
		return nil, from, err
	}
	return listed, set.End, nil
}
