package deployment

import (
	"cmp"
	"slices"

	"arbiter/internal/agent/monitor"
	"arbiter/internal/bridge"
)

func (d *Deployment) configureBridge(instance *Instance, c *bridge.Config) *bridge.Config {
	c.Genesis = genesisName
	c.DataDir = dataName
	c.Key = relativeKey
	c.RPCListen = getListenAddress(instance.RPCAddress)
	c.ArbiterURLs = d.getArbiterURLs(instance)
	c.ArbiterCA = d.getArbiterCA()
	c.Signers = d.GetNetwork().Signers
	c.PeerURLs = slices.DeleteFunc(mapInstances(d, Bridge, (*Instance).GetRPCURL),
		func(url string) bool { return url == instance.GetRPCURL() })
	if len(d.GetInstances(Rollup)) > 0 {
		c.RollupURLs = d.getRollupURLs(instance)
	}
	if d.Chain != nil { // Its portal pays also against the stock games.
		c.Portal = cmp.Or(d.Chain.Portal, c.Portal)
	}
	return c
}

func (d *Deployment) configureMonitor(instance *Instance, c *monitor.Config) *monitor.Config {
	d.configureAgent(instance, &c.Config)
	c.DataDir = dataName
	c.Key = relativeKey
	return c
}
