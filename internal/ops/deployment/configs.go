package deployment

import (
	"crypto/rand"
	"net"
	"path/filepath"
	"slices"

	"arbiter/internal/agent"
	"arbiter/internal/agent/monitor"
	"arbiter/internal/agent/proposer"
	"arbiter/internal/agent/prover"
	"arbiter/internal/bridge"
	"arbiter/internal/executor"
	"arbiter/internal/node"
	"arbiter/internal/node/replica"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
)

// Templates holds a configuration per service. Each instance gets a copy, with its own paths and addresses.
type Templates struct {
	Node     node.Config
	Rollup   rollup.Config
	Executor executor.Config
	Proposer proposer.Config
	Prover   prover.Config
	Monitor  monitor.Config
	Bridge   bridge.Config
}

func newTemplates() Templates {
	return Templates{
		Node:     node.DefaultConfig(),
		Rollup:   rollup.DefaultConfig(),
		Executor: executor.DefaultConfig(),
		Proposer: proposer.DefaultConfig(),
		Prover:   prover.DefaultConfig(),
		Monitor:  monitor.DefaultConfig(),
		Bridge:   bridge.DefaultConfig(),
	}
}

// The paths in a configuration file are relative, so that the instance's directory can move.
var (
	relativeKey = keys.NewFile(keystoreName)
	relativeTLS = pki.GetFiles("")
)

type serviceConfig interface {
	config.Validator
	GetSettings() *service.Settings
}

func (d *Deployment) writeConfig(instance *Instance, templates Templates) error {
	var value serviceConfig
	switch instance.Service {
	case Node:
		value = d.configureNode(instance, &templates.Node)
	case Rollup:
		value = d.configureRollup(instance, &templates.Rollup)
	case Executor:
		value = d.configureExecutor(instance, &templates.Executor)
	case Proposer:
		value = d.configureProposer(instance, &templates.Proposer)
	case Prover:
		value = d.configureProver(instance, &templates.Prover)
	case Monitor:
		d.configureAgent(instance, &templates.Monitor.Config)
		value = &templates.Monitor
	case Bridge:
		value = d.configureBridge(instance, &templates.Bridge)
	}
	value.GetSettings().MetricsListen = instance.MetricsAddress
	if err := instance.saveConfig(value); err != nil {
		return err
	}
	return config.SaveGenesis(filepath.Join(instance.Directory, genesisName), d.Domain.Genesis)
}

func (d *Deployment) configureNode(instance *Instance, c *node.Config) *node.Config {
	c.Name, c.Genesis, c.DataDir, c.Key, c.TLS = instance.Name, genesisName, dataName, relativeKey, relativeTLS
	c.RPCListen, c.PeerListen = getListenAddress(instance.RPCAddress), getListenAddress(instance.PeerAddress)
	if instance.hasPublicTLS() {
		c.RPCTLS = node.PublicTLS{Cert: publicCertName, Key: publicKeyName}
	}
	c.Peers = map[string]string{}
	for _, peer := range d.GetInstances(Node) {
		if peer != instance {
			c.Peers[peer.Name] = peer.PeerAddress
		}
	}
	return c
}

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

func (d *Deployment) configureAgent(instance *Instance, c *agent.Config) {
	c.Genesis, c.RollupURL = genesisName, d.GetNetwork().RollupURL
	c.ArbiterURLs, c.ArbiterCA = d.getArbiterURLs(instance), d.getArbiterCA()
}

func (d *Deployment) configureProposer(instance *Instance, c *proposer.Config) *proposer.Config {
	d.configureAgent(instance, &c.Config)
	c.Key = relativeKey
	return c
}

func (d *Deployment) configureProver(instance *Instance, c *prover.Config) *prover.Config {
	d.configureProposer(instance, &c.Config)
	c.DataDir, c.TLS, c.RewardAddress = dataName, relativeTLS, d.RewardAddress
	c.Executors = mapInstances(d, Executor, func(executor *Instance) string { return executor.PeerAddress })
	return c
}

func (d *Deployment) configureBridge(instance *Instance, c *bridge.Config) *bridge.Config {
	c.Genesis, c.DataDir, c.RPCListen = genesisName, dataName, getListenAddress(instance.RPCAddress)
	c.ArbiterURLs, c.ArbiterCA, c.Signers = d.getArbiterURLs(instance), d.getArbiterCA(), d.GetNetwork().Signers
	return c
}

// getArbiterURLs returns the replicas' URLs, starting with a replica on the caller's host if there is one.
func (d *Deployment) getArbiterURLs(caller *Instance) []string {
	urls := d.GetNetwork().ArbiterURLs
	nearest := max(0, slices.IndexFunc(d.GetInstances(Node), func(instance *Instance) bool { return instance.Host == caller.Host }))
	return slices.Concat(urls[nearest:], urls[:nearest])
}

// getArbiterCA returns the relative path of the CA certificate, or "" if no replica serves https.
func (d *Deployment) getArbiterCA() config.Path {
	if slices.ContainsFunc(d.Instances, (*Instance).hasPublicTLS) {
		return relativeTLS.CA
	}
	return ""
}

// getListenAddress binds an IP address exactly. For a DNS name it binds all interfaces, because a host often resolves
// its own name to a loopback address or to that of a NAT gateway.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if net.ParseIP(host) == nil && host != "localhost" {
		return ":" + port
	}
	return address
}

func (d *Deployment) bootstrapReplicas() error {
	seed := replica.Seed{Domain: d.Domain}
	rand.Read(seed.ClusterID[:])
	seed.Members = mapInstances(d, Node, (*Instance).GetMember)
	for _, instance := range d.GetInstances(Node) {
		seed.Name = instance.Name
		if err := replica.Bootstrap(instance.GetDataDirectory(), seed); err != nil {
			return err
		}
	}
	return nil
}

// GetMember returns a node's entry in the cluster's membership.
func (i *Instance) GetMember() replica.Member {
	return replica.Member{Name: i.Name, Address: i.PeerAddress, Signer: i.Signer}
}
