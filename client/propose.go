package client

import (
	"context"
	"math/rand/v2"

	"arbiter/protocol"
)

// firstLifetimeMs covers the second by which the time in a summary can lag, a signature and a failover.
const firstLifetimeMs = 3000

// Propose backs a claim with the signer's bond. From rule version 5 it signs an expiry, so that nobody can make the
// proposal take effect after any error but outcome_unknown. A rejection whose cause can pass then takes about 3 s.
func (c *Client) Propose(
	ctx context.Context, signer protocol.DigestSigner, parent protocol.Hash, checkpoints []protocol.Hash,
) (protocol.Result, error) {
	for lifetimeMs := protocol.Uint64(firstLifetimeMs); ; lifetimeMs *= 2 {
		summary, err := c.GetSummary(ctx)
		if err != nil {
			return protocol.Result{}, err
		}
		proposal := protocol.Propose{Parent: parent, Checkpoints: checkpoints, Nonce: protocol.Uint64(rand.Uint64())}
		if summary.RuleVersion >= protocol.RuleVersion5 {
			c.hasSeenVersion5.Store(true)
			proposal.Nonce = protocol.NewExpiringNonce(summary.NowMs + lifetimeMs)
		}
		result, err := c.SignAndSubmit(ctx, signer, &protocol.Submission{Propose: &proposal})
		if protocol.GetReason(err) != protocol.ReasonExpired {
			return result, err
		}
	}
}
