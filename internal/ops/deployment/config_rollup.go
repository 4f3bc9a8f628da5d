package deployment

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"strconv"

	"arbiter/internal/executor"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup"
)

func (d *Deployment) configureRollup(instance *Instance, c *rollup.Config) *rollup.Config {
	c.Genesis = genesisName
	c.DataDir = dataName
	c.RPCListen = getListenAddress(instance.RPCAddress)
	c.RPCTLS = pki.PublicFiles{}
	if instance.hasPublicTLS() {
		c.RPCTLS = pki.PublicFiles{Cert: publicCertName, Key: publicKeyName}
	}
	c.PriorityToken = d.derivePriorityToken()
	c.Sequencer = &rollup.SequencerConfig{Endpoints: d.getArbiterURLs(instance), CA: d.getArbiterCA(), Key: relativeKey}
	if instance.PeerAddress == "" {
		return c // The deployment predates replication and has not been upgraded.
	}
	c.Sequencer.Signers = d.GetNetwork().Signers
	peers := map[string]string{}
	for _, peer := range d.GetInstances(Rollup) {
		peers[peer.Name] = peer.PeerAddress
	}
	c.Replication = &rollup.ReplicationConfig{
		Listen: getListenAddress(instance.PeerAddress),
		Peers:  peers,
		TLS:    relativeTLS,
	}
	return c
}

// getRollupURLs returns the URLs at which the deployment's own services have reserved capacity, the nearest first.
func (d *Deployment) getRollupURLs(caller *Instance) []string {
	if d.Chain != nil {
		return d.getExistingRollupURLs(caller)
	}
	token := d.derivePriorityToken()
	var urls []string
	for _, url := range d.getURLs(Rollup, caller) {
		if token != "" {
			url = gateway.FormatPriorityURL(url, token)
		}
		urls = append(urls, url)
	}
	return urls
}

// derivePriorityToken returns a secret that is derived from the authority's key, so that the manifest need not hold it.
// It returns "" without that key, and for a deployment that predates replication.
func (d *Deployment) derivePriorityToken() string {
	key, err := os.ReadFile(filepath.Join(d.getAuthorityDirectory(), "ca.key"))
	if err != nil || d.GetInstances(Rollup)[0].PeerAddress == "" {
		return ""
	}
	digest := hmac.New(sha256.New, key)
	digest.Write([]byte("rollup priority token"))
	if d.ReplacedHostCount > 0 {
		digest.Write([]byte(strconv.Itoa(d.ReplacedHostCount)))
	}
	return hex.EncodeToString(digest.Sum(nil)[:16])
}

// maxPlanningExecutors is the number of executors to which all others offer their slots. One of them survives the loss
// of a minority of seven hosts.
const maxPlanningExecutors = 4

func (d *Deployment) configureExecutor(instance *Instance, c *executor.Config) *executor.Config {
	c.Genesis = genesisName
	c.Key = relativeKey
	c.TLS = relativeTLS
	c.CacheDir = dataName
	c.Listen = getListenAddress(instance.PeerAddress)
	if instance.RPCAddress != "" {
		c.PublicListen = getListenAddress(instance.RPCAddress)
	}
	c.WorkerListen = ""
	if instance.WorkerAddress != "" {
		c.WorkerListen = getListenAddress(instance.WorkerAddress)
	}
	c.Peers = nil
	for _, peer := range d.listPlanningExecutors() {
		if peer.Name != instance.Name {
			c.Peers = append(c.Peers, peer.PeerAddress)
		}
	}
	c.RollupURL, c.RollupURLs = cutFirst(d.getRollupURLs(instance))
	c.ArbiterURLs = d.getArbiterURLs(instance)
	c.ArbiterCA = d.getArbiterCA()
	return c
}
