package opstack

import (
	"crypto/tls"
	"errors"
	"slices"

	"arbiter/protocol"
)

// Dialer creates the clients of rollup nodes. The zero value trusts the system's root certificates.
type Dialer struct{ TLS *tls.Config }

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
