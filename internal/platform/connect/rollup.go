package connect

import (
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// LoadRollupDialer returns a dialer that trusts the system's roots, and the authority at caPath unless that is empty.
func LoadRollupDialer(caPath config.Path) (opstack.Dialer, error) {
	tlsConfig, err := pki.LoadRollupClientConfig(caPath)
	return opstack.Dialer{TLS: tlsConfig}, err
}

// NewRollupClient returns a client for rollup nodes that may have certificates from the authority at caPath.
func NewRollupClient(urls []string, caPath config.Path, genesis *protocol.Genesis) (*opstack.Client, error) {
	dialer, err := LoadRollupDialer(caPath)
	if err != nil {
		return nil, err
	}
	return dialer.NewClient(urls, genesis)
}
