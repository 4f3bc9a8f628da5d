package l1

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// Contracts are the L1 contracts of one deployment.
type Contracts struct {
	Client *Client
	Domain *protocol.Domain
	// Relay accepts the roots. SignerSet is the same contract, unless Relay has replaced it.
	Relay, SignerSet Contract
	// IsChained is false for the relay of arbiter 2, which takes roots without checking their parents.
	IsChained bool
	// Vault has the zero address in a deployment with a custodian.
	Vault  Contract
	Portal Contract
	// Factory is the portal's current factory. After a migration, Relay is bound to another until Deploy has run.
	Factory Contract

	// relay describes Relay, and firstRelay describes SignerSet.
	relay, firstRelay relayBinding
}

// AtBlock returns a copy whose contracts read the state after a block, or after the latest one if number is nil.
func (c *Contracts) AtBlock(number *big.Int) *Contracts {
	pinned := *c
	for _, contract := range []*Contract{
		&pinned.Relay, &pinned.SignerSet, &pinned.Vault, &pinned.Portal, &pinned.Factory,
	} {
		contract.block = number
	}
	return &pinned
}

// The game types of all deployments are in [firstGameType, 2 * firstGameType).
const firstGameType = 1 << 30

// GetGameType returns the dispute game type of a deployment, as RootRelay derives it.
func GetGameType(domain *protocol.Domain) uint32 {
	return firstGameType + binary.BigEndian.Uint32(domain.GenesisHash[:])%firstGameType
}

// FindContracts locates a deployment's contracts from the vault in its genesis, or from portal if it has no vault.
// The error wraps ErrNotDeployed until `arbiter l1 deploy` has run.
func (c *Client) FindContracts(
	ctx context.Context, domain *protocol.Domain, portal protocol.Address,
) (*Contracts, error) {
	if domain.Vault == nil && portal == (protocol.Address{}) {
		return nil, errors.New("the portal's address is required, because the genesis names no vault")
	}
	if err := c.CheckChainID(ctx, domain); err != nil {
		return nil, err
	}
	var relay protocol.Address
	var err error
	if domain.Vault != nil {
		relay, err = readDeployedAddress(ctx, c.bindVault(domain),
			bindings.Vault.PackRelay(), bindings.Vault.UnpackRelay)
	} else {
		relay, err = c.findRegisteredRelay(ctx, domain, portal)
	}
	if err != nil {
		return nil, err
	}
	contracts, err := c.bindContracts(ctx, domain, relay)
	if err != nil {
		return nil, err
	}
	if portal != (protocol.Address{}) && portal != contracts.Portal.Address {
		return nil, fmt.Errorf("the deployment is bound to portal %s, not %s", contracts.Portal.Address, portal)
	}
	return contracts, nil
}

// FindCurrentContracts is FindContracts for a caller that reports the node's state or acts on it. It fails if the node
// lags, because that state can lack any root, deposit or contract.
func (c *Client) FindCurrentContracts(
	ctx context.Context, domain *protocol.Domain, portal protocol.Address,
) (*Contracts, error) {
	if _, err := c.GetCurrentHead(ctx); err != nil {
		return nil, err
	}
	return c.FindContracts(ctx, domain, portal)
}

// CheckChainID returns an error if the genesis names a vault on another chain than the node's.
func (c *Client) CheckChainID(ctx context.Context, domain *protocol.Domain) error {
	chainID, err := c.ChainID(ctx)
	if err != nil {
		return fmt.Errorf("read the L1 chain ID: %w", err)
	}
	if domain.Vault != nil && chainID.Uint64() != uint64(domain.Vault.L1ChainID) {
		return fmt.Errorf("the L1 node has chain ID %d, but the genesis names %d", chainID, domain.Vault.L1ChainID)
	}
	return nil
}

func (c *Client) bindVault(domain *protocol.Domain) Contract {
	if domain.Vault == nil {
		return c.BindContract(vaultArtifact, protocol.Address{})
	}
	return c.BindContract(vaultArtifact, domain.Vault.Address)
}

// findRegisteredRelay returns the relay of the game that the portal's factory has for the deployment's game type.
func (c *Client) findRegisteredRelay(
	ctx context.Context, domain *protocol.Domain, portal protocol.Address,
) (protocol.Address, error) {
	factory, err := readDeployedAddress(ctx, c.BindContract(portalArtifact, portal),
		bindings.Portal.PackDisputeGameFactory(), bindings.Portal.UnpackDisputeGameFactory)
	if err != nil {
		return protocol.Address{}, err
	}
	return c.readRegisteredRelay(ctx, domain, factory)
}

func (c *Client) readRegisteredRelay(
	ctx context.Context, domain *protocol.Domain, factory protocol.Address,
) (protocol.Address, error) {
	game, err := readDeployedAddress(ctx, c.BindContract(factoryArtifact, factory),
		bindings.Factory.PackGameImpls(GetGameType(domain)), bindings.Factory.UnpackGameImpls)
	if err != nil {
		return protocol.Address{}, err
	}
	return readDeployedAddress(ctx, c.BindContract(gameArtifact, game),
		bindings.Game.PackRelay(), bindings.Game.UnpackRelay)
}

func (c *Client) bindContracts(
	ctx context.Context, domain *protocol.Domain, relayAddress protocol.Address,
) (*Contracts, error) {
	replaced, err := c.readReplacedRelay(ctx, relayAddress)
	if err != nil {
		return nil, err
	}
	relay := c.BindContract(relayArtifact, cmp.Or(replaced, relayAddress))
	genesisHash, hashError := Read(ctx, relay, bindings.Relay.PackGenesisHash(), bindings.Relay.UnpackGenesisHash)
	portal, portalError := Read(ctx, relay, bindings.Relay.PackPortal(), bindings.Relay.UnpackPortal)
	factory, factoryError := Read(ctx, relay,
		bindings.Relay.PackDisputeGameFactory(), bindings.Relay.UnpackDisputeGameFactory)
	if err := errors.Join(hashError, portalError, factoryError); err != nil {
		return nil, err
	}
	if genesisHash != domain.GenesisHash {
		return nil, fmt.Errorf("root relay %s belongs to genesis %s, expected %s",
			relayAddress, protocol.Hash(genesisHash), domain.GenesisHash)
	}
	// An empty batch has no effect, and reverts only if the relay lacks the method.
	probe := ethereum.CallMsg{To: &relay.Address, Data: bindings.Relay.PackRelayTransitions(nil)}
	_, err = c.CallContract(ctx, probe, nil)
	if err != nil && !isRevert(err) {
		return nil, fmt.Errorf("probe root relay %s: %w", relay.Address, err)
	}
	contracts := &Contracts{
		Client: c, Domain: domain, SignerSet: relay, Vault: c.bindVault(domain),
		Portal:     c.BindContract(portalArtifact, portal),
		firstRelay: relayBinding{address: relay.Address, factory: factory, isChained: err == nil},
	}
	return contracts.FollowPortal(ctx)
}

// readDeployedAddress reads an address that is zero until a step of the deployment sets it.
func readDeployedAddress(
	ctx context.Context, contract Contract, calldata []byte, unpack UnpackFunc[protocol.Address],
) (protocol.Address, error) {
	address, err := Read(ctx, contract, calldata, unpack)
	if err == nil && address == (protocol.Address{}) {
		err = fmt.Errorf("%s at %s is zero: %w",
			contract.artifact.describeCall(calldata), contract.Address, ErrNotDeployed)
	}
	return address, err
}
