// Package connect creates the arbiter client of every service and command.
package connect

import (
	"fmt"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Endpoints locates the replicas. A service embeds it in its configuration.
type Endpoints struct {
	ArbiterURLs []string    `toml:"arbiter_urls" comment:"Public API of each replica, the nearest first."`
	ArbiterCA   config.Path `toml:"arbiter_ca" comment:"CA certificate for https. Empty selects the system's roots."`
}

// Validate returns an error that names the invalid field.
func (e Endpoints) Validate() error { return config.CheckURLs("arbiter_urls", e.ArbiterURLs...) }

// NewClient returns a client of the endpoints. It overwrites options.Endpoints and options.TLS.
func (e Endpoints) NewClient(options client.Options) (*client.Client, error) {
	tlsConfig, err := pki.LoadPublicClientConfig(e.ArbiterCA)
	if err != nil {
		return nil, fmt.Errorf("arbiter_ca: %w", err)
	}
	options.Endpoints = e.ArbiterURLs
	options.TLS = tlsConfig
	return client.New(options)
}

// NewNetworkClient returns a client that pins the network's genesis hash and signers. identity may be nil.
func NewNetworkClient(network config.Network, identity protocol.DigestSigner) (*client.Client, error) {
	endpoints := Endpoints{ArbiterURLs: network.ArbiterURLs, ArbiterCA: network.ArbiterCA}
	options := client.Options{GenesisHash: network.GenesisHash, Signers: network.Signers, Identity: identity}
	return endpoints.NewClient(options)
}
