package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"arbiter/internal/platform/config"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

// ContinueChain selects the chain of the reference rollup node whose configuration is at path. The caller has decided
// whether the deployment has a vault.
//
// A portal and the bridges share no record of their payments, so the chain's first deployment chooses between them
// for all of its successors.
func (o *Options) ContinueChain(path string) error {
	existing := rollup.DefaultConfig()
	if err := config.Load(path, &existing); err != nil {
		return err
	}
	o.Rollup.Chain = existing.Chain
	predecessor, err := config.LoadGenesis(existing.Genesis)
	if err != nil {
		return err
	}
	hasPortal := predecessor.Vault != nil
	if !hasPortal { // Only network.toml names the portal of a deployment with a custodian.
		network, err := findNetwork(path, predecessor.GenesisHash)
		if err != nil {
			return err
		}
		hasPortal = network.Portal != protocol.Address{}
	}
	switch hasVault := o.Genesis.Vault != nil; {
	case hasPortal && !hasVault:
		return errors.New("a portal pays this chain's withdrawals, and a bridge would pay them again: " +
			"pass --l1-chain-id and --l1-url, and attach the new deployment to that portal")
	case hasVault && !hasPortal:
		return errors.New("bridges pay this chain's withdrawals, because neither its genesis nor its network.toml " +
			"names a portal, and a portal would pay them again: omit --l1-chain-id and --l1-url")
	}
	return nil
}

// findNetwork returns the nearest network file of genesisHash in the directories above path.
func findNetwork(path string, genesisHash protocol.Hash) (config.Network, error) {
	child, err := filepath.Abs(path)
	for ; err == nil && filepath.Dir(child) != child; child = filepath.Dir(child) {
		network, err := config.LoadNetwork(filepath.Join(filepath.Dir(child), config.NetworkFileName))
		if !errors.Is(err, fs.ErrNotExist) && (err != nil || network.GenesisHash == genesisHash) {
			return network, err
		}
	}
	return config.Network{}, errors.Join(err, fmt.Errorf("no directory above %s has the %s of its deployment, which "+
		"shows who pays the withdrawals: pass the file in the old directory of init", path, config.NetworkFileName))
}
