package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/protocol"
)

// describeForger names the executor whose receipt has convicted a correct claim. The alert does not depend on it.
func (c *claimCheck) describeForger(ctx context.Context, correctID protocol.Hash) string {
	forger, err := c.findForger(ctx, correctID)
	if err != nil {
		return fmt.Sprintf("an unknown executor (%v)", err)
	}
	return "executor " + forger.Hex()
}

func (c *claimCheck) findForger(ctx context.Context, correctID protocol.Hash) (protocol.Address, error) {
	evidence, err := c.findEvidence(ctx, correctID)
	if err != nil {
		return protocol.Address{}, err
	}
	if evidence != nil && evidence.Receipt != nil {
		return c.Domain.RecoverReceiptSigner(evidence.Receipt)
	}
	if evidence != nil && evidence.Validity != nil && evidence.Proposal.Propose != nil {
		// A forged validity proof can start with the genuine receipts of other executors.
		correct := evidence.Proposal.Propose.Checkpoints
		for index, receipt := range evidence.Validity.Receipts {
			if index < len(correct) && receipt.PostRoot != correct[index] {
				return c.Domain.RecoverReceiptSigner(&receipt)
			}
		}
	}
	return protocol.Address{}, errors.New("no elimination has the claim's evidence")
}

// findEvidence searches the eliminations from the newest. It returns nil if none cites the claim.
func (c *claimCheck) findEvidence(ctx context.Context, claimID protocol.Hash) (*protocol.Evidence, error) {
	summary, err := c.Arbiter.GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	citesClaim := func(elimination protocol.Elimination) bool { return elimination.ClaimID == claimID }
	for unreadCount := summary.Ledger.EliminatedCount; unreadCount > 0; {
		pageSize := min(unreadCount, protocol.MaxPageSize)
		unreadCount -= pageSize
		page, err := c.Arbiter.GetEliminations(ctx, unreadCount+1, int(pageSize))
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(page.Items, citesClaim); index >= 0 {
			return c.Arbiter.GetEvidence(ctx, page.Items[index].Number)
		}
	}
	return nil, nil
}
