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
	// Only this file names the portal of a deployment with a custodian.
	networkPath := filepath.Join(filepath.Dir(path), "..", config.NetworkFileName)
	network, err := config.LoadNetwork(networkPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	hasPortal := predecessor.Vault != nil ||
		(network.GenesisHash == predecessor.GenesisHash && network.Portal != protocol.Address{})
	switch hasVault := o.Genesis.Vault != nil; {
	case hasPortal && !hasVault:
		return errors.New("a portal pays this chain's withdrawals, and a bridge would pay them again: " +
			"pass --l1-chain-id and --l1-url, and attach the new deployment to that portal")
	case hasVault && !hasPortal:
		return fmt.Errorf("bridges pay this chain's withdrawals, because neither its genesis nor %s names a portal, "+
			"and a portal would pay them again: omit --l1-chain-id and --l1-url", networkPath)
	}
	return nil
}
