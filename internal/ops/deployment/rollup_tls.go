package deployment

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/platform/pki"
)

const tlsProbeTimeout = 5 * time.Second

// upgradeRollupTLS takes two upgrades, because a service must not be given an https URL before that node serves it. The
// first gives each rollup node a certificate, and a later one finds that the node uses it.
func (d *Deployment) upgradeRollupTLS(authority *pki.Authority, isServingTLS func(*Instance) bool) error {
	for _, instance := range d.listPlainRollupNodes() {
		if pathExists(filepath.Join(instance.Directory, publicCertName)) {
			instance.ServesTLS = isServingTLS(instance)
		} else if err := instance.issuePublicCertificate(authority); err != nil {
			return err
		}
	}
	return nil
}

// listPlainRollupNodes returns the rollup nodes that other hosts still call without TLS.
func (d *Deployment) listPlainRollupNodes() []*Instance {
	return slices.DeleteFunc(d.GetInstances(Rollup), func(instance *Instance) bool {
		return instance.ServesTLS || !instance.hasPublicTLS()
	})
}

func (i *Instance) probeTLS(ctx context.Context) bool {
	tlsConfig, err := pki.LoadPublicClientConfig(i.GetTLS().CA)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, tlsProbeTimeout)
	defer cancel()
	connection, err := (&tls.Dialer{Config: tlsConfig}).DialContext(ctx, "tcp", i.RPCAddress)
	return err == nil && connection.Close() == nil
}
