package config

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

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
	RollupURLs  []string           `toml:"rollup_urls,omitempty" comment:"Further rollup nodes, for failover."`
	L2URLs      []string           `toml:"l2_urls,omitempty" comment:"eth JSON-RPC API of an OP Stack chain. The reference rollup serves that API at rollup_url."`
	BridgeURL   string             `toml:"bridge_url" comment:"JSON-RPC API of the bridge."`
	BridgeURLs  []string           `toml:"bridge_urls,omitempty" comment:"Further bridges, for failover."`
	Executors   []string           `toml:"executors,omitempty" comment:"host:port of each executor that serves any bonded identity."`
	L1URL       string             `toml:"l1_url,omitempty" comment:"JSON-RPC API of a public L1 node."`
	Portal      protocol.Address   `toml:"portal,omitzero" comment:"The L1 portal of an existing chain, or of a deployment whose genesis has no vault."`

	Governors         []protocol.Address `toml:"governors,omitempty" comment:"First governors of a deployment whose genesis has none."`
	GovernorThreshold uint64             `toml:"governor_threshold,omitempty" comment:"Threshold of those governors."`
}

// LoadNetwork reads the network file at path, or the one in the directory at path.
func LoadNetwork(path string) (network Network, err error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, NetworkFileName)
	}
	err = Load(path, &network)
	return network, err
}

// GetRollupURLs returns the URL of each rollup node.
func (n Network) GetRollupURLs() []string { return JoinURLs(n.RollupURL, n.RollupURLs) }

// GetL2URLs returns the URLs that serve the chain's receipts and proofs.
func (n Network) GetL2URLs() []string {
	if len(n.L2URLs) > 0 {
		return n.L2URLs
	}
	return n.GetRollupURLs()
}

// GetBridgeURLs returns the URL of each bridge.
func (n Network) GetBridgeURLs() []string { return JoinURLs(n.BridgeURL, n.BridgeURLs) }

// JoinURLs returns first, unless it is empty, and then each other URL once.
func JoinURLs(first string, others []string) []string {
	var urls []string
	for _, url := range append([]string{first}, others...) {
		if url != "" && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}

// Validate returns an error that names the first invalid field.
func (n *Network) Validate() error {
	return cmp.Or(CheckRequired("genesis_hash", n.GenesisHash), CheckURLs("arbiter_urls", n.ArbiterURLs...))
}
