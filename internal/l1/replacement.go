package l1

import (
	"context"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// readReplacedRelay returns the first relay of a ReplacementRelay or a SuccessorRelay, or zero for any other contract.
func (c *Client) readReplacedRelay(ctx context.Context, relay protocol.Address) (protocol.Address, error) {
	replaced, err := Read(ctx, c.BindContract(replacementArtifact, relay),
		bindings.Replacement.PackReplacedRelay(), bindings.Replacement.UnpackReplacedRelay)
	return replaced, ignoreMissingMethod(err)
}

// getRegisteredRelay returns the relay whose games the factory creates. It returns zero if the game type has no
// implementation, or one that is no ArbiterGame.
func (c *Contracts) getRegisteredRelay(ctx context.Context) (protocol.Address, error) {
	relay, err := c.Client.readRegisteredRelay(ctx, c.Domain, c.Factory.Address)
	return relay, ignoreMissingMethod(err)
}

// deployReplacement returns the contracts with a relay that takes over once its game is registered.
func (d *deployer) deployReplacement(ctx context.Context, contracts *Contracts) (*Contracts, error) {
	replacement, err := d.createContract(ctx, d.Domain.GenesisHash, replacementArtifact,
		bindings.Replacement.PackConstructor(
			contracts.Relay.Address, d.Domain.GenesisRoot, uint64(d.Domain.BlocksPerEpoch)))
	if err != nil {
		return nil, err
	}
	relay, err := d.client.readChainedRelay(ctx, replacement.Address)
	return contracts.withRelay(relay), err
}

// NewRootsCall is NewTransitionsCall for a relay that is not chained.
func (c *Contracts) NewRootsCall(roots ...protocol.Root) Call {
	arguments := make([]bindings.IUnchainedRelayCertifiedRoot, len(roots))
	for index, root := range roots {
		arguments[index] = bindings.IUnchainedRelayCertifiedRoot{
			Epoch: uint64(root.Epoch), L2BlockNumber: uint64(root.L2BlockNumber), Root: root.Root,
			ClaimId: root.ClaimID, Signatures: encodeSignatures(root.Signatures),
		}
	}
	relay := c.Client.BindContract(unchainedRelayArtifact, c.Relay.Address)
	return relay.NewCall(bindings.UnchainedRelay.PackRelayRoots(arguments))
}
