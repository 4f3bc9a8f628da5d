package node

import (
	"arbiter/internal/l1"
	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// addL1Observer lets the API and the dashboard report the portal's state. It returns nil if the deployment has no
// portal.
func (c *Config) addL1Observer(
	options *api.Options, domain *protocol.Domain, runtime *service.Runtime,
) (*l1.Observer, error) {
	if domain.Vault == nil && c.Portal == (protocol.Address{}) {
		return nil, nil
	}
	locator, err := l1.Location{L1URL: c.L1URL, Portal: c.Portal}.NewLocator(domain)
	if err != nil {
		return nil, err
	}
	member := options.Replica
	observer := l1.NewObserver(l1.ObserverOptions{
		Locator: locator, MinPortalBalance: protocol.Amount(c.MinPortalBalance),
		GetResolvedEpoch: func() protocol.Uint64 {
			summary, _ := member.Watch()
			return summary.ResolvedEpoch
		},
	}, runtime)
	options.GetL1Status = observer.GetStatus
	options.Dashboard = dashboard.New(c.Dashboard, observer.GetWithdrawalState)
	return observer, nil
}
