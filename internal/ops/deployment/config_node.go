package deployment

import (
	"crypto/rand"

	"arbiter/internal/node"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/recorder"
	"arbiter/internal/node/replica"
	"arbiter/internal/platform/pki"
)

func (d *Deployment) configureNode(instance *Instance, c *node.Config) *node.Config {
	c.Name = instance.Name
	c.Genesis = genesisName
	c.DataDir = dataName
	c.Key = relativeKey
	c.TLS = relativeTLS
	c.RPCListen = getListenAddress(instance.RPCAddress)
	c.PrivateListen = instance.PrivateAddress
	c.PeerListen = getListenAddress(instance.PeerAddress)
	if instance.hasPublicTLS() {
		c.RPCTLS = pki.PublicFiles{Cert: publicCertName, Key: publicKeyName}
	}
	network := d.GetNetwork()
	if instance.IsNonVoting {
		c.RootCheckConfig = node.RootCheckConfig{} // The template is a voter's configuration.
		c.ArchiveURL = ""
	} else {
		c.Signers = network.Signers
		c.RollupURLs = d.getTrustedRollupURLs(instance)
	}
	c.Dashboard = dashboard.Config{
		ReplicaURLs: d.listLinkedURLs(instance), BridgeURLs: network.GetBridgeURLs(), RollupURLs: network.GetL2URLs(),
	}
	d.configureTimeline(instance, &c.Timeline)
	c.Peers = map[string]string{}
	for _, peer := range d.GetInstances(Node) {
		if peer != instance {
			c.Peers[peer.Name] = peer.PeerAddress
		}
	}
	return c
}

// listLinkedURLs keeps a non-voting replica's dashboard from publishing the voters' addresses.
func (d *Deployment) listLinkedURLs(instance *Instance) (urls []string) {
	for _, other := range d.GetInstances(Node) {
		if other.IsNonVoting || !instance.IsNonVoting {
			urls = append(urls, other.GetRPCURL())
		}
	}
	return urls
}

// configureTimeline gives a non-voting replica only public URLs. A voter of an existing chain watches its own node,
// because another host's URL can hold a secret.
func (d *Deployment) configureTimeline(instance *Instance, c *recorder.Config) {
	c.RollupURLs, c.L2URLs = nil, nil
	switch network := d.GetNetwork(); {
	case instance.IsNonVoting && len(network.L2URLs) > 0:
		c.L2URLs = network.L2URLs
	case instance.IsNonVoting:
		c.RollupURLs = network.GetRollupURLs()
	case d.Chain == nil:
		c.RollupURLs = d.getRollupURLs(instance)
	}
	c.FinalizerURLs = mapInstances(d, Finalizer, (*Instance).GetRPCURL)
	c.Executors = map[string]string{}
	for _, executor := range d.GetInstances(Executor) {
		c.Executors[executor.Name] = executor.PeerAddress
	}
}

// getTrustedRollupURLs returns the node on the caller's host. A host with none, or with several of the
// reference rollup, follows the majority of all nodes, because two voters must not depend on one of them.
func (d *Deployment) getTrustedRollupURLs(caller *Instance) []string {
	urls := d.getRollupURLs(caller)
	if d.Chain != nil && len(d.findLocalNodes(caller.Host)) > 0 {
		return urls[:1]
	}
	localCount := 0
	for _, rollupNode := range d.getVoters(Rollup) {
		if rollupNode.Host == caller.Host {
			localCount++
		}
	}
	if localCount == 1 {
		return urls[:1]
	}
	return urls
}

func (d *Deployment) bootstrapReplicas(isAnchored bool) error {
	options := replica.BootstrapOptions{Domain: d.Domain, ContinuesChain: isAnchored}
	rand.Read(options.ClusterID[:])
	options.Members = mapInstances(d, Node, (*Instance).GetMember)
	for _, instance := range d.GetInstances(Node) {
		options.Name = instance.Name
		if err := replica.Bootstrap(instance.GetDataDirectory(), options); err != nil {
			return err
		}
	}
	return nil
}

// GetMember returns a node's entry in the cluster's membership.
func (i *Instance) GetMember() replica.Member {
	return replica.Member{Name: i.Name, Address: i.PeerAddress, Signer: i.Signer}
}
