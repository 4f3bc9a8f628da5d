package node

import (
	"context"
	"path/filepath"
	"sync"

	"arbiter/internal/l1"
	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// l1Observer is what a replica runs for a deployment that has a portal.
type l1Observer struct {
	observer    *l1.Observer
	transitions *certify.Transitions
}

// Run reads L1 and certifies the transitions that the relayers will request, until ctx ends.
func (o *l1Observer) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { o.transitions.Prefetch(ctx) })
	return o.observer.Run(ctx)
}

// addL1Observer lets the API serve transitions, and lets it and the dashboard report the portal's state. It returns nil
// if the deployment has no portal.
func (c *Config) addL1Observer(
	options *api.Options, domain *protocol.Domain, runtime *service.Runtime,
) (*l1Observer, error) {
	member := options.Replica.(*replica.Replica)
	transitions := member.RegisterTransitions(func() error { return checkPortalPays(domain, options.GetL1Status) })
	options.Transitions = transitions
	if domain.Vault == nil && c.Portal == (protocol.Address{}) {
		return nil, nil
	}
	locator, err := l1.Location{L1URL: c.L1URL, Portal: c.Portal}.NewLocator(domain)
	if err != nil {
		return nil, err
	}
	observer := l1.NewObserver(l1.ObserverOptions{
		Locator: locator, MinPortalBalance: protocol.Amount(c.MinPortalBalance),
		PeakBalancePath: filepath.Join(string(c.DataDir), "portal-peak.json"),
		GetResolvedEpoch: func() protocol.Uint64 {
			summary, _ := member.Watch()
			return summary.ResolvedEpoch
		},
	}, runtime)
	options.GetL1Status = observer.GetStatus
	options.Dashboard = dashboard.New(c.Dashboard, observer.GetWithdrawalState)
	return &l1Observer{observer, transitions}, nil
}

// checkPortalPays is l1.Client.CheckPortalPays for the observer's last result. getStatus is nil without an observer.
func checkPortalPays(domain *protocol.Domain, getStatus func() *protocol.L1Status) error {
	if domain.Vault != nil || (getStatus != nil && getStatus().RelayedEpoch > 0) {
		return nil
	}
	return protocol.Errorf(protocol.ReasonUnauthorized,
		"%v. If an earlier version has relayed its roots, set portal and a working l1_url in each replica",
		l1.ErrBridgesPay)
}
