package deployment

import (
	"crypto/rand"

	"arbiter/internal/node"
	"arbiter/internal/node/replica"
)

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
