package l1

import (
	"context"
	"errors"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// readReplacedRelay returns the relay of release 2 that a ReplacementRelay continues, or zero for any other contract.
func (c *Client) readReplacedRelay(ctx context.Context, relay protocol.Address) (protocol.Address, error) {
	replaced, err := Read(ctx, c.BindContract(replacementArtifact, relay),
		bindings.Replacement.PackReplacedRelay(), bindings.Replacement.UnpackReplacedRelay)
	if isRevert(err) || errors.Is(err, ErrNotDeployed) {
		return protocol.Address{}, nil
	}
	return replaced, err
}

// getRegisteredRelay returns the relay whose games the factory creates. It returns zero if the game type has no
// implementation, or one that is no ArbiterGame.
func (c *Contracts) getRegisteredRelay(ctx context.Context) (protocol.Address, error) {
	relay, err := c.Client.findRegisteredRelay(ctx, c.Domain, c.Portal.Address)
	if errors.Is(err, ErrNotDeployed) || isRevert(err) {
		return protocol.Address{}, nil
	}
	return relay, err
}

// followReplacement returns the contracts with the relay that the factory has: an unchained one or its replacement.
// A reorganization can undo a replacement. It returns c if the factory has neither.
func (c *Contracts) followReplacement(ctx context.Context) (*Contracts, error) {
	if c.IsChained && c.Relay.Address == c.SignerSet.Address {
		return c, nil
	}
	registered, err := c.getRegisteredRelay(ctx)
	if err != nil || registered == c.Relay.Address {
		return c, err
	}
	if registered == c.SignerSet.Address {
		original := *c
		original.Relay = c.SignerSet
		original.IsChained = false
		return &original, nil
	}
	replaced, err := c.Client.readReplacedRelay(ctx, registered)
	if err != nil || replaced != c.SignerSet.Address {
		return c, err
	}
	return c.withReplacement(registered), nil
}

func (c *Contracts) withReplacement(relay protocol.Address) *Contracts {
	result := *c
	result.Relay = c.Client.BindContract(replacementArtifact, relay)
	result.IsChained = true
	return &result
}

// deployReplacement returns the contracts with a relay that takes over once its game is registered.
func (d *deployer) deployReplacement(ctx context.Context, contracts *Contracts) (*Contracts, error) {
	relay, err := d.createContract(ctx, d.Domain.GenesisHash, replacementArtifact, bindings.Replacement.PackConstructor(
		contracts.Relay.Address, d.Domain.GenesisRoot, uint64(d.Domain.BlocksPerEpoch)))
	return contracts.withReplacement(relay.Address), err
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
