package l1

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// relayBinding is a relay with the factory in which it creates its games, which never changes.
type relayBinding struct {
	address, factory protocol.Address
	isChained        bool
}

func (c *Contracts) withRelay(relay relayBinding) *Contracts {
	result := *c
	result.Relay = c.Client.BindContract(relayArtifact, relay.address)
	result.IsChained = relay.isChained
	result.relay = relay
	return &result
}

// readChainedRelay reads the factory of a ReplacementRelay or a SuccessorRelay.
func (c *Client) readChainedRelay(ctx context.Context, address protocol.Address) (relayBinding, error) {
	factory, err := Read(ctx, c.BindContract(relayArtifact, address),
		bindings.Relay.PackDisputeGameFactory(), bindings.Relay.UnpackDisputeGameFactory)
	return relayBinding{address: address, factory: factory, isChained: true}, err
}

// FollowPortal returns the contracts with the portal's current factory, and with the deployment's relay for that
// factory. If there is none, the relay is the latest one. The result depends only on the L1 state, so that every
// process selects the same relay, also after a reorganization.
func (c *Contracts) FollowPortal(ctx context.Context) (*Contracts, error) {
	factory, err := readDeployedAddress(ctx, c.Portal,
		bindings.Portal.PackDisputeGameFactory(), bindings.Portal.UnpackDisputeGameFactory)
	if err != nil {
		return nil, err
	}
	result := c.withRelay(c.firstRelay)
	result.Factory = c.Client.BindContract(factoryArtifact, factory)
	if c.firstRelay.isChained && c.firstRelay.factory == factory {
		return result, nil
	}
	switch registered, err := c.findLaterRelay(ctx, factory); {
	case err != nil:
		return nil, err
	case registered.factory == factory:
		return result.withRelay(registered), nil
	}
	relays, err := c.listRelays(ctx, factory)
	if err != nil {
		return nil, err
	}
	return result.withRelay(relays[len(relays)-1]), nil
}

// findLaterRelay returns the relay that is registered in factory, or zero unless it continues the first relay.
func (c *Contracts) findLaterRelay(ctx context.Context, factory protocol.Address) (relayBinding, error) {
	registered, err := c.Client.readRegisteredRelay(ctx, c.Domain, factory)
	if err != nil {
		return relayBinding{}, ignoreMissingMethod(err)
	}
	if registered == c.relay.address && c.relay != c.firstRelay {
		return c.relay, nil
	}
	replaced, err := c.Client.readReplacedRelay(ctx, registered)
	if err != nil || replaced != c.SignerSet.Address {
		return relayBinding{}, err
	}
	return c.Client.readChainedRelay(ctx, registered)
}

// listRelays returns the deployment's relays, the oldest first, up to the first that is bound to factory. A relay of
// arbiter 2 is omitted if its factory has registered its replacement.
func (c *Contracts) listRelays(ctx context.Context, factory protocol.Address) ([]relayBinding, error) {
	first := c.firstRelay
	if !first.isChained {
		switch replacement, err := c.findLaterRelay(ctx, first.factory); {
		case err != nil:
			return nil, err
		case replacement.isChained:
			first = replacement
		}
	}
	return c.appendSuccessors(ctx, []relayBinding{first}, factory)
}

// appendSuccessors extends relays until the last one is bound to factory, or has no successor.
func (c *Contracts) appendSuccessors(
	ctx context.Context, relays []relayBinding, factory protocol.Address,
) ([]relayBinding, error) {
	for last := relays[len(relays)-1]; last.factory != factory && last.isChained; last = relays[len(relays)-1] {
		creationCode := encodeCreation(successorArtifact, c.encodeSuccessorArguments(last))
		next, err := c.Client.readChainedRelay(ctx, computeAddress(c.Domain.GenesisHash, creationCode))
		if errors.Is(err, ErrNotDeployed) {
			break
		} else if err != nil {
			return nil, err
		}
		relays = append(relays, next)
	}
	return relays, nil
}

func (c *Contracts) encodeSuccessorArguments(predecessor relayBinding) []byte {
	return bindings.Successor.PackConstructor(c.SignerSet.Address, predecessor.address, uint64(c.Domain.BlocksPerEpoch))
}

// ReadRootsOfAllFactories is ReadGameRoots, and includes the factories from which the portal has migrated.
func (c *Contracts) ReadRootsOfAllFactories(ctx context.Context) (map[protocol.Uint64]protocol.Hash, error) {
	relays, err := c.listRelays(ctx, c.Factory.Address)
	if err != nil {
		return nil, err
	}
	var factories []protocol.Address
	for _, relay := range relays {
		factories = append(factories, relay.factory)
	}
	roots := map[protocol.Uint64]protocol.Hash{}
	source := *c
	for _, source.Factory.Address = range slices.Compact(append(factories, c.Factory.Address)) {
		found, err := source.ReadGameRoots(ctx)
		if err != nil {
			return nil, err
		}
		maps.Copy(roots, found)
	}
	return roots, nil
}

// deploySuccessor returns the contracts with a relay for the portal's current factory.
func (d *deployer) deploySuccessor(ctx context.Context, contracts *Contracts) (*Contracts, error) {
	factory := contracts.Factory.Address
	relays, err := contracts.appendSuccessors(ctx, []relayBinding{contracts.relay}, factory)
	if err != nil {
		return nil, err
	}
	last := relays[len(relays)-1]
	if last.factory == factory {
		return contracts.withRelay(last), nil
	}
	if !last.isChained {
		return nil, fmt.Errorf("the root relay of the second version cannot follow the portal to factory %s: "+
			"upgrade every replica and relayer first", factory)
	}
	successor, err := d.createContract(ctx, d.Domain.GenesisHash, successorArtifact,
		contracts.encodeSuccessorArguments(last))
	if err != nil {
		return nil, err
	}
	relay, err := d.client.readChainedRelay(ctx, successor.Address)
	return contracts.withRelay(relay), err
}
