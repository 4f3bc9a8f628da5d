package bridge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Config is the configuration file of a bridge.
type Config struct {
	Genesis     config.Path        `toml:"genesis" comment:"Genesis file of the deployment."`
	DataDir     config.Path        `toml:"data_dir" comment:"Directory of the accepted roots, payouts and released withdrawals. It cannot be recomputed: back it up."`
	ArbiterURLs []string           `toml:"arbiter_urls" comment:"Public API of each replica. Payouts carry no certificate, so use https outside a trusted network."`
	ArbiterCA   config.Path        `toml:"arbiter_ca" comment:"CA certificate of https URLs in arbiter_urls. An empty value selects the system's roots."`
	Signers     []protocol.Address `toml:"signers" comment:"Certificate address of each voting replica. A root needs the signatures of a majority."`
	RPCListen   string             `toml:"rpc_listen" comment:"host:port of the bridge's JSON-RPC API."`
	Hold        config.Duration    `toml:"hold" comment:"Time between accepting a root and releasing withdrawals against it."`
	service.Settings
}

// DefaultConfig returns the values of the keys that a file omits.
func DefaultConfig() Config {
	return Config{RPCListen: "127.0.0.1:8560", Hold: config.Duration(time.Hour)}
}

// Validate returns an error that names the first invalid field.
func (c *Config) Validate() error {
	return cmp.Or(
		config.CheckRequired("genesis", c.Genesis),
		config.CheckRequired("data_dir", c.DataDir),
		config.CheckURLs("arbiter_urls", c.ArbiterURLs...),
		checkSigners(c.Signers),
		config.CheckAddress("rpc_listen", c.RPCListen),
		config.CheckRange("hold", c.Hold, 0, config.Duration(protocol.MaxWindow)),
	)
}

func checkSigners(signers []protocol.Address) error {
	for index, signer := range signers {
		if signer == (protocol.Address{}) || slices.Contains(signers[:index], signer) {
			return fmt.Errorf("signers[%d] is %s, expected a distinct non-zero address", index, signer)
		}
	}
	return config.CheckRequired("signers", len(signers))
}
