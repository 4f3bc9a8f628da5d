package l1

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// ErrDetached means that Deploy needs DeployOptions.Reattaches.
var ErrDetached = errors.New("the portal no longer trusts this deployment")

// DeployOptions describes the contracts of one deployment.
type DeployOptions struct {
	Domain *protocol.Domain
	// Signers is the cluster's current signer set.
	Signers protocol.SignerChange
	// Pausers may pause the portal.
	Pausers []protocol.Address
	// Portal is an existing OptimismPortal2 to attach to. If it is zero, Deploy creates one.
	Portal protocol.Address
	// ContinuesChain means that an earlier deployment has settled the chain. An anchor block after 0 implies it.
	ContinuesChain bool
	// PortalBalance is all ETH that can be withdrawn from the rollup. It applies to a new portal.
	PortalBalance protocol.Amount
	// WithdrawalDelay is the time from a withdrawal's proof to its finalization. It applies to a new portal.
	WithdrawalDelay time.Duration
	// AcceptsDeposits is for a rollup that reads deposits from L1. It applies to a new portal.
	AcceptsDeposits bool
	// IsTrial deploys only the vault and the relay, and changes nothing at the existing Portal.
	IsTrial bool
	// Reattaches lets the deployment take back a portal that has trusted it before, and now trusts a stock game type.
	Reattaches bool
	// ReplacesRelay moves the roots from a relay that is not chained to one that is. Every replica and every relayer
	// must be of arbiter 3 or later.
	ReplacesRelay bool
	// ReportCall is called before each transaction.
	ReportCall func(Call)
}

// deployer holds one run of Deploy.
type deployer struct {
	DeployOptions
	wallet   *Wallet
	client   *Client
	sequence *Sequence
	// remainingCalls start with the first call that needs another key than the wallet's.
	remainingCalls []AuthorizedCall
}

// Deploy makes the L1 state match options, and returns the calls that other keys must still make.
//
// Every address derives from the genesis and every step first reads whether it is done. So Deploy keeps no state, and
// running it again resumes an interrupted run, updates the pausers, or follows an upgrade of the portal.
func Deploy(ctx context.Context, wallet *Wallet, options DeployOptions) (*Contracts, []AuthorizedCall, error) {
	d := &deployer{DeployOptions: options, wallet: wallet, client: wallet.client}
	if err := d.client.CheckChainID(ctx, d.Domain); err != nil {
		return nil, nil, err
	}
	var err error
	d.sequence, err = wallet.StartSequence(ctx)
	if err == nil && d.Domain.Vault != nil {
		err = d.deployVault(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	contracts, err := d.deployRelay(ctx)
	if err == nil {
		err = d.checkNotReplaced(ctx, contracts)
	}
	if err == nil && !contracts.IsChained && d.ReplacesRelay && !d.IsTrial {
		contracts, err = d.deployReplacement(ctx, contracts)
	}
	if err == nil && !d.IsTrial {
		contracts, err = d.deploySuccessor(ctx, contracts)
	}
	if err != nil {
		return nil, nil, err
	}
	steps := []func(context.Context, *Contracts) error{d.initializeVault}
	if !d.IsTrial {
		steps = append(steps, d.updatePauseCall, d.setPausers, d.registerGame)
	}
	for _, step := range steps {
		err := step(ctx, contracts)
		if err != nil {
			return nil, nil, err
		}
	}
	return contracts, d.remainingCalls, nil
}

func (d *deployer) deployVault(ctx context.Context) error {
	address := d.Domain.Vault.Address
	code, err := d.client.CodeAt(ctx, address, nil)
	if err != nil || len(code) > 0 {
		return err
	}
	if ComputeVaultAddress(d.Domain.Genesis, d.wallet.Address()) != address {
		return fmt.Errorf("key %s cannot create the genesis's vault %s: "+
			"use the L1 owner key and the arbiter release with which `arbiter init` ran", d.wallet.Address(), address)
	}
	_, err = d.createContract(ctx, computeVaultSalt(d.Domain.Genesis), vaultArtifact,
		bindings.Vault.PackConstructor(d.wallet.Address()))
	return err
}

// deployRelay returns the deployment's relay. It never creates a second one, whose games would repeat the first one's.
func (d *deployer) deployRelay(ctx context.Context) (*Contracts, error) {
	if d.Domain.Vault != nil {
		contracts, err := d.client.FindContracts(ctx, d.Domain, d.Portal)
		if !errors.Is(err, ErrNotDeployed) {
			return contracts, err
		}
	}
	portal := d.Portal
	var err error
	if portal == (protocol.Address{}) {
		portal, err = d.deployPortal(ctx)
	} else {
		_, err = readDeployedAddress(ctx, d.client.BindContract(portalArtifact, portal),
			bindings.Portal.PackDisputeGameFactory(), bindings.Portal.UnpackDisputeGameFactory)
	}
	if err != nil {
		return nil, err
	}
	address, err := d.client.findRegisteredRelay(ctx, d.Domain, portal)
	// A vault is bound before its game is registered. So an unbound one must not trust the factory owner's relay.
	if d.Domain.Vault != nil || errors.Is(err, ErrNotDeployed) {
		var relay Contract
		relay, err = d.createContract(ctx, d.Domain.GenesisHash, relayArtifact, bindings.Relay.PackConstructor(
			uint64(d.Domain.ChainID), d.Domain.GenesisHash, d.Domain.GenesisRoot,
			uint64(d.Signers.Version), d.Signers.Signers, portal))
		address = relay.Address
	}
	if err != nil {
		return nil, err
	}
	return d.client.bindContracts(ctx, d.Domain, address)
}

// checkNotReplaced keeps a run with an old deployment from taking the portal and its pause back from the successor, or
// from the stock games. registerGame registers a game only after the portal trusts it, so an attached deployment
// without that trust has lost it.
func (d *deployer) checkNotReplaced(ctx context.Context, contracts *Contracts) error {
	isAttached, attachedError := contracts.IsAttached(ctx)
	gameType, typeError := contracts.getRespectedGameType(ctx)
	switch err := errors.Join(attachedError, typeError); {
	case err != nil || !isAttached || gameType == GetGameType(d.Domain):
		return err
	case gameType/firstGameType == 1:
		return fmt.Errorf("portal %s has replaced this deployment with another: use that one's network. "+
			"Only the guardian's own call of setRespectedGameType(%d) undoes that",
			contracts.Portal.Address, GetGameType(d.Domain))
	case !d.Reattaches:
		return fmt.Errorf("%w: it trusts game type %d", ErrDetached, gameType)
	}
	return nil
}

// getRegisteredGame returns the factory's implementation of the deployment's game type, or zero.
func (c *Contracts) getRegisteredGame(ctx context.Context) (protocol.Address, error) {
	return Read(ctx, c.Factory, bindings.Factory.PackGameImpls(GetGameType(c.Domain)), bindings.Factory.UnpackGameImpls)
}

// readRegistry returns the AnchorStateRegistry of a game or a portal. A portal older than version 4 has none, and
// reverts.
func (c *Client) readRegistry(ctx context.Context, address protocol.Address) (protocol.Address, error) {
	registry, err := Read(ctx, c.BindContract(gameArtifact, address),
		bindings.Game.PackAnchorStateRegistry(), bindings.Game.UnpackAnchorStateRegistry)
	if isRevert(err) {
		return protocol.Address{}, nil
	}
	return registry, err
}

// deployGame keeps a registered game, also one of an earlier version, unless the registry or the relay is another.
func (d *deployer) deployGame(
	ctx context.Context, contracts *Contracts, registeredGame, registry protocol.Address,
) (protocol.Address, error) {
	if registeredGame != (protocol.Address{}) {
		gameRegistry, registryError := d.client.readRegistry(ctx, registeredGame)
		gameRelay, relayError := contracts.getRegisteredRelay(ctx)
		err := errors.Join(registryError, relayError)
		if err != nil || (gameRegistry == registry && gameRelay == contracts.Relay.Address) {
			return registeredGame, err
		}
	}
	game, err := d.createContract(ctx, d.Domain.GenesisHash, gameArtifact,
		bindings.Game.PackConstructor(contracts.Relay.Address, registry))
	return game.Address, err
}

func (d *deployer) initializeVault(ctx context.Context, contracts *Contracts) error {
	if d.Domain.Vault == nil {
		return nil
	}
	relay, relayError := Read(ctx, contracts.Vault, bindings.Vault.PackRelay(), bindings.Vault.UnpackRelay)
	initializer, initializerError := Read(ctx, contracts.Vault,
		bindings.Vault.PackInitializer(), bindings.Vault.UnpackInitializer)
	if err := errors.Join(relayError, initializerError); err != nil || relay == contracts.SignerSet.Address {
		return err
	}
	call := contracts.Vault.NewCall(bindings.Vault.PackInitialize(contracts.SignerSet.Address))
	return d.sendIfAuthorized(ctx, AuthorizedCall{From: initializer, Call: call})
}

// setPausers does nothing unless the portal's guardian is a PortalGuardian.
func (d *deployer) setPausers(ctx context.Context, contracts *Contracts) error {
	guardian, err := contracts.getGuardian(ctx)
	if err != nil || guardian.owner == (protocol.Address{}) || slices.Equal(guardian.pausers, d.Pausers) {
		return err
	}
	return d.sendIfAuthorized(ctx, guardian.newSetPausersCall(d.Pausers))
}

// registerGame lets the relay create games, and makes the portal trust them. Withdrawals are possible only after it.
func (d *deployer) registerGame(ctx context.Context, contracts *Contracts) error {
	registry, registryError := d.client.readRegistry(ctx, contracts.Portal.Address)
	registeredGame, gameError := contracts.getRegisteredGame(ctx)
	if err := errors.Join(registryError, gameError); err != nil {
		return err
	}
	game, err := d.deployGame(ctx, contracts, registeredGame, registry)
	if err != nil {
		return err
	}
	owner, ownerError := Read(ctx, contracts.Factory, bindings.Factory.PackOwner(), bindings.Factory.UnpackOwner)
	respectCalls, respectError := contracts.planRespectCalls(ctx, registry)
	guardian, guardianError := contracts.getGuardian(ctx)
	if err := errors.Join(ownerError, respectError, guardianError); err != nil {
		return err
	}
	for _, call := range respectCalls {
		err = d.sendIfAuthorized(ctx, guardian.authorizeCall(call))
		if err != nil {
			return err
		}
	}
	if registeredGame != game {
		call := contracts.Factory.NewCall(bindings.Factory.PackSetImplementation(GetGameType(d.Domain), game))
		err = d.sendIfAuthorized(ctx, AuthorizedCall{From: owner, Call: call})
	}
	return err
}

// sendIfAuthorized keeps the order of the calls, because a game that precedes the guardian's calls is void.
func (d *deployer) sendIfAuthorized(ctx context.Context, call AuthorizedCall) error {
	if call.From != d.wallet.Address() || len(d.remainingCalls) > 0 {
		d.remainingCalls = append(d.remainingCalls, call)
		return nil
	}
	return d.sendCall(ctx, call.Call)
}

func (d *deployer) sendCall(ctx context.Context, call Call) error {
	d.ReportCall(call)
	_, err := d.sequence.Send(ctx, call)
	return err
}
