package deployment

import (
	"errors"
	"fmt"

	"arbiter/internal/l1"
	"arbiter/internal/platform/config"
	"arbiter/internal/relayer"
	"arbiter/protocol"
)

// L1OwnerKey is the key in the admin directory that deploys the L1 contracts, and owns a new portal.
const L1OwnerKey = "l1-owner"

// Relayer is the service that sends roots and payouts to L1.
const Relayer Service = "relayer"

// SetL1 replaces the custodian with a vault on an L1, and adds relayers. Every service reaches that L1 at url.
func (o *Options) SetL1(chainID uint64, url string) {
	o.Genesis.Vault = &config.Vault{L1ChainID: chainID}
	o.Counts[Relayer] = max(o.Counts[Relayer], min(len(o.Hosts), redundantCount))
	o.Node.L1URL = url
	o.Monitor.L1URL = url
	o.Relayer.L1URL = url
	o.Finalizer.L1URL = url
}

// setVaultAddress completes a genesis that has a vault and is otherwise final. It generates the L1 owner's key.
func (d *Deployment) setVaultAddress(genesis *config.Genesis) error {
	if genesis.Vault == nil {
		return nil
	}
	var owner protocol.Address
	err := d.createKey(L1OwnerKey, "", d.GetAdminKey(L1OwnerKey), &owner)
	address := l1.ComputeVaultAddress(genesis.ToProtocol(), owner)
	genesis.Vault = &config.Vault{L1ChainID: genesis.Vault.L1ChainID, Address: address}
	return err
}

func (d *Deployment) configureRelayer(instance *Instance, c *relayer.Config) *relayer.Config {
	c.Genesis = genesisName
	c.Key = relativeKey
	c.ArbiterURLs = d.getArbiterURLs(instance)
	c.ArbiterCA = d.getArbiterCA()
	return c
}

// GetRollupSupply returns all ETH that can ever be withdrawn from the deployment's reference rollup.
func (d *Deployment) GetRollupSupply() (protocol.Amount, error) {
	if d.Chain != nil {
		return protocol.Amount{}, errors.New("an existing chain keeps its own portal, and needs no new one")
	}
	instance := d.GetInstances(Rollup)[0]
	templates, err := loadTemplates(instance)
	if err != nil {
		return protocol.Amount{}, fmt.Errorf("read %s: %w", instance.GetConfigPath(), err)
	}
	var supply protocol.Amount
	for range templates.Rollup.Chain.FundedUsers {
		var overflow bool
		supply, overflow = supply.Add(protocol.Amount(templates.Rollup.Chain.UserBalance))
		if overflow {
			return protocol.Amount{}, errors.New("the balances of chain.funded_users overflow a uint256")
		}
	}
	return supply, nil
}
