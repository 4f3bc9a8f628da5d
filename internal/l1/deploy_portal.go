package l1

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// ErrNoPortalBalance means that DeployOptions.PortalBalance is too low.
var ErrNoPortalBalance = errors.New("a new portal needs a balance of all ETH that exists on the rollup, " +
	"because it marks a withdrawal that it cannot pay as finalized")

// noDeposits leaves less L2 gas than any deposit needs, so the portal rejects deposits and plain transfers. The
// reference rollup does not read them from L1, and their ETH would be lost.
var noDeposits = bindings.ResourceMeteringResourceConfig{
	MaxResourceLimit: 1, ElasticityMultiplier: 1, BaseFeeMaxChangeDenominator: 2, MaximumBaseFee: new(big.Int),
}

// standardDeposits is the resource configuration of OP Mainnet.
var standardDeposits = bindings.ResourceMeteringResourceConfig{
	MaxResourceLimit: 20_000_000, ElasticityMultiplier: 10, BaseFeeMaxChangeDenominator: 8, MinimumBaseFee: params.GWei,
	SystemTxMaxGas: 1_000_000, MaximumBaseFee: new(big.Int).SetBytes(bytes.Repeat([]byte{0xff}, 16)),
}

// deployPortal creates and funds an OptimismPortal2 and the contracts that it needs. The wallet owns them all.
func (d *deployer) deployPortal(ctx context.Context) (protocol.Address, error) {
	if err := cmp.Or(d.checkPortalOptions(), d.checkBlockGasLimit(ctx)); err != nil {
		return protocol.Address{}, err
	}
	owner := d.wallet.Address()
	var proxies []Contract
	for _, artifact := range []*Artifact{
		superchainConfigArtifact, systemConfigArtifact, factoryArtifact, portalArtifact,
	} {
		salt := crypto.Keccak256Hash(d.Domain.GenesisHash[:], []byte(artifact.Name))
		proxy, err := d.createContract(ctx, salt, proxyArtifact, bindings.AdminProxy.PackConstructor(owner))
		if err != nil {
			return protocol.Address{}, err
		}
		proxies = append(proxies, d.client.BindContract(artifact, proxy.Address))
	}
	superchainConfig, systemConfig, factory, portal := proxies[0], proxies[1], proxies[2], proxies[3]

	guardian, err := d.createContract(ctx, d.Domain.GenesisHash, guardianArtifact,
		bindings.Guardian.PackConstructor(owner, portal.Address))
	if err != nil {
		return protocol.Address{}, err
	}
	const l2GasLimit = uint64(30_000_000)
	addresses := bindings.SystemConfigAddresses{DisputeGameFactory: factory.Address, OptimismPortal: portal.Address}
	// A game is older than every proof against it, so a finality delay would add nothing to the proof maturity delay.
	delays := bindings.Portal.PackConstructor(big.NewInt(int64(d.WithdrawalDelay/time.Second)), new(big.Int))
	deposits := noDeposits
	if d.AcceptsDeposits {
		deposits = standardDeposits
	}
	for _, step := range []struct {
		proxy                            Contract
		constructorArguments, initialize []byte
	}{
		{superchainConfig, nil, bindings.Superchain.PackInitialize(guardian.Address, false)},
		{systemConfig, nil, bindings.System.PackInitialize(
			owner, 0, 0, protocol.Hash{}, l2GasLimit, protocol.Address{}, deposits, protocol.Address{}, addresses)},
		{factory, nil, bindings.Factory.PackInitialize(owner)},
		{portal, delays, bindings.Portal.PackInitialize(
			factory.Address, systemConfig.Address, superchainConfig.Address, GetGameType(d.Domain))},
	} {
		err := d.initializeProxy(ctx, step.proxy, step.constructorArguments, step.initialize)
		if err != nil {
			return protocol.Address{}, err
		}
	}
	return portal.Address, d.fundPortal(ctx, portal)
}

func (d *deployer) checkPortalOptions() error {
	switch {
	case d.Domain.AnchorBlock != 0, d.ContinuesChain:
		return errors.New("a deployment with an anchor block must attach to the chain's existing portal, " +
			"because a new portal would pay every earlier withdrawal again")
	case d.PortalBalance.IsZero():
		return ErrNoPortalBalance
	case d.WithdrawalDelay < time.Second || d.WithdrawalDelay%time.Second != 0:
		return fmt.Errorf("the withdrawal delay is %s, expected a positive number of seconds", d.WithdrawalDelay)
	}
	return nil
}

// checkBlockGasLimit refuses a chain that cannot create the portal, which is the largest contract. The CREATE2 factory
// would only revert, without a reason.
func (d *deployer) checkBlockGasLimit(ctx context.Context) error {
	const amsterdamPortalGas = 34_000_000
	head, err := d.client.GetHead(ctx)
	if err == nil && isAmsterdam(head) && head.GasLimit < amsterdamPortalGas {
		return fmt.Errorf("a new portal needs a block gas limit of %d under the Amsterdam rules, but the L1 has %d",
			amsterdamPortalGas, head.GasLimit)
	}
	return err
}

// initializeProxy gives a proxy its first implementation. The upgrade and the initialization are one transaction, so
// nobody else can initialize it.
func (d *deployer) initializeProxy(
	ctx context.Context, contract Contract, constructorArguments, initialize []byte,
) error {
	proxy := d.client.BindContract(proxyArtifact, contract.Address)
	current, err := Read(ctx, proxy, bindings.AdminProxy.PackImplementation(), bindings.AdminProxy.UnpackImplementation)
	if err != nil || current != (protocol.Address{}) {
		return err
	}
	implementation, err := d.createContract(ctx, protocol.Hash{}, contract.artifact, constructorArguments)
	if err != nil {
		return err
	}
	call := proxy.NewCall(bindings.AdminProxy.PackUpgradeToAndCall(implementation.Address, initialize))
	call.Description = contract.artifact.describeCall(initialize)
	return d.sendCall(ctx, call)
}

// fundPortal raises the balance to PortalBalance, unless the game is registered and withdrawals can have lowered it.
func (d *deployer) fundPortal(ctx context.Context, portal Contract) error {
	_, err := d.client.findRegisteredRelay(ctx, d.Domain, portal.Address)
	if !errors.Is(err, ErrNotDeployed) {
		return err
	}
	balance, err := d.client.BalanceAt(ctx, portal.Address, d.sequence.Block)
	if err != nil || ToAmount(balance).Cmp(d.PortalBalance) >= 0 {
		return err
	}
	call := portal.NewCall(bindings.Portal.PackDonateETH())
	call.Value = d.PortalBalance.Sub(ToAmount(balance))
	return d.sendCall(ctx, call)
}
