package deployment

import (
	"arbiter/internal/executor"
	"arbiter/internal/rollup"
)

func (d *Deployment) configureRollup(instance *Instance, c *rollup.Config) *rollup.Config {
	c.Genesis, c.DataDir, c.RPCListen = genesisName, dataName, getListenAddress(instance.RPCAddress)
	c.Sequencer = &rollup.SequencerConfig{Endpoints: d.getArbiterURLs(instance), CA: d.getArbiterCA(), Key: relativeKey}
	return c
}

func (d *Deployment) configureExecutor(instance *Instance, c *executor.Config) *executor.Config {
	c.Genesis, c.Key, c.TLS = genesisName, relativeKey, relativeTLS
	c.Listen, c.RollupURL = getListenAddress(instance.PeerAddress), d.GetNetwork().RollupURL
	return c
}
