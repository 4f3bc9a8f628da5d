package config

import (
	"cmp"

	"arbiter/protocol"
)

// NetworkFileName is the name of the Network file in a deployment directory.
const NetworkFileName = "network.toml"

// Network tells a client where a deployment is and what to trust. It holds no secret.
type Network struct {
	GenesisHash protocol.Hash      `toml:"genesis_hash" comment:"Identifies the deployment. A replica of another deployment is rejected."`
	Signers     []protocol.Address `toml:"signers" comment:"The replicas' signing addresses. A root needs signatures from a majority of them."`
	ArbiterURLs []string           `toml:"arbiter_urls" comment:"Public API of each replica."`
	ArbiterCA   Path               `toml:"arbiter_ca" comment:"CA certificate for https in arbiter_urls. An empty value selects the system's root certificates."`
	RollupURL   string             `toml:"rollup_url" comment:"JSON-RPC API of the rollup node."`
	BridgeURL   string             `toml:"bridge_url" comment:"JSON-RPC API of the bridge."`
}

// Validate returns an error that names the first invalid field.
func (n *Network) Validate() error {
	return cmp.Or(CheckRequired("genesis_hash", n.GenesisHash), CheckURLs("arbiter_urls", n.ArbiterURLs...))
}
