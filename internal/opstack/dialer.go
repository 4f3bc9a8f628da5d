package opstack

import (
	"crypto/tls"
	"errors"
	"slices"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Dialer creates the clients of rollup nodes. The zero value trusts the system's root certificates.
type Dialer struct{ TLS *tls.Config }

// LoadDialer returns a dialer that also trusts the deployment's authority in the file at caPath, unless that is empty.
func LoadDialer(caPath config.Path) (Dialer, error) {
	tlsConfig, err := pki.LoadRollupClientConfig(caPath)
	return Dialer{TLS: tlsConfig}, err
}

// NewDeploymentClient is NewFailoverClient for nodes that may have certificates from the authority at caPath.
func NewDeploymentClient(urls []string, caPath config.Path, genesis *protocol.Genesis) (*Client, error) {
	dialer, err := LoadDialer(caPath)
	if err != nil {
		return nil, err
	}
	return dialer.NewClient(urls, genesis)
}

// NewClient returns a client for the nodes at urls, which need not be running yet.
func (d Dialer) NewClient(urls []string, genesis *protocol.Genesis) (*Client, error) {
	if len(urls) == 0 || slices.Contains(urls, "") {
		return nil, errors.New("a rollup node URL is required")
	}
	c := &Client{genesis: genesis}
	for _, url := range RemoveDuplicateURLs(urls) {
		c.nodes = append(c.nodes, d.NewNode(url, genesis))
	}
	return c, nil
}

// NewNode returns a client for the node at url, which need not be running yet.
func (d Dialer) NewNode(url string, genesis *protocol.Genesis) *Node {
	n := &Node{connection: newConnection(url, d.TLS), genesis: genesis, idleReader: make(chan *epochReader, 1)}
	n.idleReader <- &epochReader{node: n, outputs: newOutputCache(n)}
	return n
}
