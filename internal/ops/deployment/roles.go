package deployment

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const (
	defaultGovernorCount     = 3
	defaultGovernorThreshold = defaultGovernorCount/2 + 1
)

// GetGovernorKeyName returns the name of a generated governor's key in the admin directory. Numbers start at 1.
func GetGovernorKeyName(number int) string { return fmt.Sprintf("governor-%d", number) }

// generateAdminKeys writes a key for each role that options leaves open, and sets its address in options.
func (d *Deployment) generateAdminKeys(options *Options) error {
	genesis := &options.Genesis
	chain := &options.Rollup.Chain
	addresses := map[string]*protocol.Address{
		TreasuryKey:  &genesis.Treasury,
		RewardKey:    &d.RewardAddress,
		SequencerKey: &genesis.Sequencer,
	}
	if !options.isAnchored() { // A further funded user would make it a different chain.
		chain.FundedUsers = append([]protocol.Address{{}}, chain.FundedUsers...)
		addresses[UserKey] = &chain.FundedUsers[0]
	}
	if genesis.Vault == nil {
		addresses[CustodianKey] = &genesis.Custodian
	}
	if genesis.RuleVersion >= protocol.RuleVersion2 {
		genesis.Guardians = options.Guardians.GetAddresses(make([]protocol.Address, 1))
		genesis.Governors = options.Governors.GetAddresses(make([]protocol.Address, defaultGovernorCount))
	}
	if len(genesis.Guardians) > 0 {
		addresses[GuardianKey] = &genesis.Guardians[0]
	}
	for index := range genesis.Governors {
		addresses[GetGovernorKeyName(index+1)] = &genesis.Governors[index]
	}
	var group errgroup.Group
	for name, address := range addresses {
		if *address == (protocol.Address{}) {
			group.Go(func() error { return d.createKey(name, "", d.GetAdminKey(name), address) })
		}
	}
	return group.Wait()
}

// HasOutsideVanguards reports whether the genesis names vanguards, and no current or retired instance is one of them.
func (d *Deployment) HasOutsideVanguards() bool {
	initial := d.Domain.GetInitialParameters()
	for _, instance := range slices.Concat(d.Instances, d.RetiredInstances) {
		addresses, err := instance.listKeys() // LoadInventory reports the error.
		if err != nil || slices.ContainsFunc(append(addresses, instance.FormerSigners...), initial.IsVanguard) {
			return false
		}
	}
	return len(initial.Vanguards) > 0
}

// checkRoleSize returns an error if the governors could not appoint added, an element of Instances, because the
// deployment's own instances would exceed the size of its role.
func (d *Deployment) checkRoleSize(added *Instance) error {
	var parameters protocol.Parameters
	role := added.Service.findRole(&parameters)
	if role == nil {
		return nil
	}
	for _, instance := range d.Instances {
		if instance.Service.findRole(&parameters) == role {
			*role = append(*role, instance.Signer)
		}
	}
	if len(*role) <= protocol.MaxRoleSize {
		return nil
	}
	name := string(added.Service) + "s"
	if role == &parameters.Vanguards {
		name = "vanguards"
	}
	err := fmt.Errorf("the deployment would have %d %s, limit %d", len(*role), name, protocol.MaxRoleSize)
	if added.Service == Executor {
		return fmt.Errorf("%w: add workers for more proving capacity", err)
	}
	return err
}

// writeGenesis completes the genesis with the instances' keys.
func (d *Deployment) writeGenesis(options Options) (err error) {
	genesis := options.Genesis
	genesis.Executors = mapInstances(d, Executor, getSigner)
	if genesis.RuleVersion >= protocol.RuleVersion2 {
		agents := slices.Concat(mapInstances(d, Proposer, getSigner), mapInstances(d, Prover, getSigner))
		genesis.Vanguards = options.Vanguards.GetAddresses(agents)
		genesis.Bridges = mapInstances(d, Bridge, getSigner)
		genesis.Monitors = mapInstances(d, Monitor, getSigner)
	}
	if genesis.GovernorThreshold == 0 && len(genesis.Governors) > 0 {
		genesis.GovernorThreshold = uint64(protocol.Majority(len(genesis.Governors)))
	}
	if !options.isAnchored() {
		genesis.GenesisRoot, err = options.Rollup.Chain.ComputeGenesisRoot()
		if err != nil {
			return err
		}
	}
	if err := d.setVaultAddress(&genesis); err != nil {
		return err
	}
	if err := genesis.Validate(); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	d.Domain, err = protocol.NewDomain(genesis.ToProtocol())
	if err != nil {
		return err
	}
	return config.SaveGenesis(d.GetGenesisPath(), d.Domain.Genesis)
}
