package deployment

import "arbiter/internal/finalizer"

// Finalizer is the service that proves and finalizes withdrawals on L1.
const Finalizer Service = "finalizer"

// unsetL2URL never resolves. A finalizer has it if init was told no execution client of an existing chain.
const unsetL2URL = "http://l2-urls-is-not-set.invalid"

// configureFinalizer omits the rollup nodes' priority token, so that a mass exit takes no capacity from the agents.
func (d *Deployment) configureFinalizer(instance *Instance, c *finalizer.Config) *finalizer.Config {
	c.Genesis = genesisName
	c.DataDir = dataName
	c.Key = relativeKey
	c.StatusListen = getListenAddress(instance.RPCAddress)
	switch {
	case d.Chain == nil:
		c.L2URLs = d.getURLs(Rollup, instance)
		c.L2CA = d.getArbiterCA()
	case len(d.Chain.L2URLs) > 0:
		c.L2URLs = d.Chain.L2URLs
	default:
		c.L2URLs = []string{unsetL2URL}
	}
	return c
}
