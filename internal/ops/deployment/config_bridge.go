package deployment

import (
	"arbiter/internal/agent/monitor"
	"arbiter/internal/bridge"
)

func (d *Deployment) configureBridge(instance *Instance, c *bridge.Config) *bridge.Config {
	c.Genesis, c.DataDir, c.RPCListen = genesisName, dataName, getListenAddress(instance.RPCAddress)
	c.ArbiterURLs, c.ArbiterCA, c.Signers = d.getArbiterURLs(instance), d.getArbiterCA(), d.GetNetwork().Signers
	return c
}

func (d *Deployment) configureMonitor(instance *Instance, c *monitor.Config) *monitor.Config {
	d.configureAgent(instance, &c.Config)
	return c
}
