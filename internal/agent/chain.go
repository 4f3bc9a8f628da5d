package agent

import "arbiter/protocol"

// Claim is the correct claim of one epoch, according to the agent's rollup node.
type Claim struct {
	Epoch      protocol.Uint64
	ID, Parent protocol.Hash
	// InputsRoot is the epoch's seal.
	InputsRoot protocol.Hash
	// ParentRoot is the root before segment 0.
	ParentRoot  protocol.Hash
	Checkpoints []protocol.Hash
}

// GetRoot returns the root after the epoch.
func (c *Claim) GetRoot() protocol.Hash { return c.Checkpoints[len(c.Checkpoints)-1] }

// GetPreRoot returns the root before a segment.
func (c *Claim) GetPreRoot(segment protocol.Uint64) protocol.Hash {
	if segment == 0 {
		return c.ParentRoot
	}
	return c.Checkpoints[segment-1]
}

// Chain holds the correct claims of consecutive sealed epochs. The agent can judge exactly these epochs; every later
// one is unknown. Copies share their claims, which are immutable.
type Chain struct {
	Claims []*Claim
	// LastEpoch, LastID and LastRoot describe the last claim, or the resolved claim if Claims is empty.
	LastEpoch        protocol.Uint64
	LastID, LastRoot protocol.Hash
}

// NewChain returns the empty chain that continues the resolved claim of a summary.
func NewChain(summary protocol.Summary) Chain {
	return Chain{LastEpoch: summary.ResolvedEpoch, LastID: summary.ResolvedClaimID, LastRoot: summary.ResolvedRoot}
}

// AppendEpoch is AppendSealedEpoch for a caller that does not need Claim.InputsRoot.
func (c *Chain) AppendEpoch(checkpoints []protocol.Hash) {
	c.AppendSealedEpoch(protocol.Hash{}, checkpoints)
}

// AppendSealedEpoch adds the claim of epoch LastEpoch + 1.
func (c *Chain) AppendSealedEpoch(inputsRoot protocol.Hash, checkpoints []protocol.Hash) {
	claim := &Claim{
		Epoch: c.LastEpoch + 1, ID: protocol.ComputeClaimID(c.LastID, checkpoints),
		Parent: c.LastID, InputsRoot: inputsRoot, ParentRoot: c.LastRoot, Checkpoints: checkpoints,
	}
	c.Claims = append(c.Claims, claim)
	c.LastEpoch = claim.Epoch
	c.LastID = claim.ID
	c.LastRoot = claim.GetRoot()
}

// GetClaimsAfter returns the claims of the epochs after epoch.
func (c *Chain) GetClaimsAfter(epoch protocol.Uint64) []*Claim {
	count := min(c.LastEpoch-min(epoch, c.LastEpoch), protocol.Uint64(len(c.Claims)))
	return c.Claims[len(c.Claims)-int(count):]
}

// FindClaim returns the claim of an epoch, or nil if the chain has none.
func (c *Chain) FindClaim(epoch protocol.Uint64) *Claim {
	if claims := c.GetClaimsAfter(epoch - 1); len(claims) > 0 && claims[0].Epoch == epoch {
		return claims[0]
	}
	return nil
}
