package l1

import (
	"context"
	"errors"

	"arbiter/protocol"
)

// ErrBridgesPay means that no root of the deployment may reach a portal. A stock portal cannot learn what a bridge has
// paid, so the genesis chooses the payer: the portal with a vault, and the bridges with a custodian.
var ErrBridgesPay = errors.New("the deployment has a custodian, so its bridges pay the withdrawals, and a portal " +
	"would pay them again: to pay on L1, create the chain's deployment with `arbiter init --l1-chain-id --l1-url`")

// CheckPortalPays returns ErrBridgesPay for a deployment with a custodian, unless portal already has one of its roots.
// Only the fourth version and earlier ones can have relayed that root.
func (c *Client) CheckPortalPays(ctx context.Context, domain *protocol.Domain, portal protocol.Address) error {
	if domain.Vault != nil {
		return nil
	} else if portal == (protocol.Address{}) {
		return ErrBridgesPay
	}
	contracts, err := c.FindContracts(ctx, domain, portal)
	if errors.Is(err, ErrNotDeployed) {
		return ErrBridgesPay
	} else if err != nil {
		return err
	}
	progress, err := contracts.GetProgress(ctx, nil)
	if err == nil && progress.NextEpoch <= 1 {
		return ErrBridgesPay
	}
	return err
}
