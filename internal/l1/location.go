package l1

import (
	"context"
	"sync/atomic"

	"arbiter/protocol"
)

// Location tells where the contracts of a deployment are. A service embeds it in its configuration.
type Location struct {
	L1URL  string           `toml:"l1_url" comment:"JSON-RPC API of an L1 node, over http or https."`
	Portal protocol.Address `toml:"portal,omitzero" comment:"The L1 portal. It is required only if the genesis has no vault."`
}

// Locator finds the contracts at their first use, so that a service can start before its L1 node or their deployment.
// It is safe for concurrent use.
type Locator struct {
	Client    *Client
	domain    *protocol.Domain
	portal    protocol.Address
	contracts atomic.Pointer[Contracts]
}

// NewLocator makes no request.
func (l Location) NewLocator(domain *protocol.Domain) (*Locator, error) {
	if err := CheckURL("l1_url", l.L1URL); err != nil {
		return nil, err
	}
	client, err := NewClient(l.L1URL)
	return &Locator{Client: client, domain: domain, portal: l.Portal}, err
}

// GetContracts is Client.FindContracts, with its first success cached.
func (l *Locator) GetContracts(ctx context.Context) (*Contracts, error) {
	if contracts := l.contracts.Load(); contracts != nil {
		return contracts, nil
	}
	contracts, err := l.Client.FindContracts(ctx, l.domain, l.portal)
	if err == nil {
		l.contracts.Store(contracts)
	}
	return contracts, err
}

// RefreshContracts is GetContracts, and also finds a factory or a relay that has replaced the cached one.
func (l *Locator) RefreshContracts(ctx context.Context) (*Contracts, error) {
	contracts, err := l.GetContracts(ctx)
	if err == nil {
		contracts, err = contracts.FollowPortal(ctx)
	}
	if err != nil {
		return nil, err
	}
	l.contracts.Store(contracts)
	return contracts, nil
}
