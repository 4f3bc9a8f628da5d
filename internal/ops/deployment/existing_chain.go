package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/executor"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/sealer"
	"arbiter/protocol"
)

// Sealer is the service that seals the epochs of an ExistingChain.
const Sealer Service = "sealer"

// ExistingChain locates an OP Stack chain whose nodes the deployment does not run.
type ExistingChain struct {
	// RollupNodes has the node of every host, present or former. Only those of the present hosts are used.
	RollupNodes []RollupNode `json:"rollupNodes"`
	// HasPublicRollupNodes lists them in network.toml. A real chain's are private.
	HasPublicRollupNodes bool `json:"publicRollupNodes,omitzero"`
	// L2URLs are public endpoints of the chain's execution clients.
	L2URLs []string `json:"l2Urls,omitzero"`
	// Portal is zero if the deployment creates the chain's portal.
	Portal protocol.Address `json:"portal,omitzero"`
}

// RollupNode is an op-node, or another server of its API. Every host reaches it at URL.
type RollupNode struct {
	Host string `json:"host"`
	URL  string `json:"url"`
}

// SetExistingChain replaces the reference rollup with sealers, and with the nodes at rollupURLs: one for each of Hosts,
// in that order, or any number for a single host. The caller sets the chain ID and the anchor.
func (o *Options) SetExistingChain(rollupURLs []string) error {
	if len(o.Hosts) != 1 && len(rollupURLs) != len(o.Hosts) {
		return fmt.Errorf("%d rollup URLs are given, expected one for each of %d hosts", len(rollupURLs), len(o.Hosts))
	}
	o.Chain = new(ExistingChain)
	for index, url := range rollupURLs {
		o.Chain.RollupNodes = append(o.Chain.RollupNodes, RollupNode{Host: o.Hosts[index%len(o.Hosts)], URL: url})
	}
	o.Counts[Rollup] = 0
	o.Counts[Sealer] = min(len(o.Hosts), redundantCount)
	o.Executor.ProofSystem = executor.Attestation
	return checkRollupURLs(rollupURLs)
}

func checkRollupURLs(urls []string) error {
	if len(opstack.RemoveDuplicateURLs(urls)) < len(urls) {
		return errors.New("a rollup URL is listed twice, expected the address at which all hosts reach each node")
	}
	return cmp.Or(
		config.CheckRange("rollup URL count", len(urls), 1, maxInstanceCount), config.CheckURLs("rollup URL", urls...))
}

// RegisterRollupNode records the node of a host that has no instance yet. The change that gives the host one saves the
// record, and adds url to every configuration.
func (d *Deployment) RegisterRollupNode(host, url string) error {
	if d.Chain == nil {
		return errors.New("the deployment runs the reference rollup, so it takes no rollup URL")
	}
	if d.hasHost(host) {
		return fmt.Errorf("host %s is already in the deployment, and only a new host takes a rollup URL", host)
	}
	others := slices.DeleteFunc(d.Chain.RollupNodes, func(node RollupNode) bool { return node.Host == host })
	d.Chain.RollupNodes = slices.Concat(others, []RollupNode{{Host: host, URL: url}})
	return checkRollupURLs(append(listURLs(d.getRollupNodes()), url))
}

func (d *Deployment) hasHost(host string) bool {
	return slices.ContainsFunc(d.Instances, func(instance *Instance) bool { return instance.Host == host })
}

// getRollupNodes returns the existing chain's nodes on the present hosts.
func (d *Deployment) getRollupNodes() []RollupNode {
	isUnused := func(node RollupNode) bool { return !d.hasHost(node.Host) }
	return slices.DeleteFunc(slices.Clone(d.Chain.RollupNodes), isUnused)
}

// GetChainURLs returns the URLs of the existing chain's nodes on the present hosts, or nil for the reference rollup.
func (d *Deployment) GetChainURLs() []string {
	if d.Chain == nil {
		return nil
	}
	return listURLs(d.getRollupNodes())
}

// findLocalNodes returns the indices in getRollupNodes of the nodes on host.
func (d *Deployment) findLocalNodes(host string) (indices []int) {
	for index, node := range d.getRollupNodes() {
		if node.Host == host {
			indices = append(indices, index)
		}
	}
	return indices
}

// getExistingRollupURLs starts with a node on the caller's host. Otherwise it spreads the callers evenly.
func (d *Deployment) getExistingRollupURLs(caller *Instance) []string {
	urls := listURLs(d.getRollupNodes())
	first := caller.getNumber() % max(1, len(urls))
	if local := d.findLocalNodes(caller.Host); len(local) > 0 {
		first = local[(caller.getNumber()-1)%len(local)]
	}
	return slices.Concat(urls[first:], urls[:first])
}

func listURLs(nodes []RollupNode) (urls []string) {
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

// getSealingService returns the service that holds the sequencer's key.
func getSealingService(chain *ExistingChain) Service {
	if chain == nil {
		return Rollup
	}
	return Sealer
}

// checkChainSupports returns an error unless a new instance fits the kind of chain that the deployment settles.
func (d *Deployment) checkChainSupports(instance *Instance) error {
	sealing := getSealingService(d.Chain)
	if (instance.Service == Rollup || instance.Service == Sealer) && instance.Service != sealing {
		return fmt.Errorf("the deployment takes no %s, because a %s seals its epochs", instance.Service, sealing)
	}
	isVoter := instance.Service == Node && !instance.IsNonVoting
	if d.Chain != nil && isVoter && len(d.findLocalNodes(instance.Host)) == 0 {
		return fmt.Errorf("the voter on %s needs a rollup node on that host: pass --rollup-urls URL", instance.Host)
	}
	return nil
}

// describeChain adds an existing chain to network.
func (d *Deployment) describeChain(network *config.Network) {
	network.L2URLs = d.Chain.L2URLs
	network.Portal = d.Chain.Portal
	if d.Chain.HasPublicRollupNodes {
		network.RollupURL, network.RollupURLs = cutFirst(listURLs(d.getRollupNodes()))
	}
}

func (d *Deployment) configureSealer(instance *Instance, c *sealer.Config) *sealer.Config {
	c.Genesis = genesisName
	c.Key = relativeKey
	c.RollupURLs = d.getRollupURLs(instance)
	c.ArbiterURLs = d.getArbiterURLs(instance)
	c.ArbiterCA = d.getArbiterCA()
	return c
}
