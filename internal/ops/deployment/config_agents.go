package deployment

import (
	"arbiter/internal/agent"
	"arbiter/internal/agent/proposer"
	"arbiter/internal/agent/prover"
)

func (d *Deployment) configureAgent(instance *Instance, c *agent.Config) {
	c.Genesis = genesisName
	c.RollupURL, c.RollupURLs = cutFirst(d.getRollupURLs(instance))
	c.ArbiterURLs = d.getArbiterURLs(instance)
	c.ArbiterCA = d.getArbiterCA()
}

func (d *Deployment) configureProposer(instance *Instance, c *proposer.Config) *proposer.Config {
	d.configureAgent(instance, &c.Config)
	c.Key = relativeKey
	return c
}

func (d *Deployment) configureProver(instance *Instance, c *prover.Config) *prover.Config {
	d.configureProposer(instance, &c.Config)
	c.DataDir = dataName
	c.TLS = relativeTLS
	c.RewardAddress = d.RewardAddress
	c.Executors = mapInstances(d, Executor, func(executor *Instance) string { return executor.PeerAddress })
	return c
}
