package bridge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Config is the configuration file of a bridge.
type Config struct {
	Genesis config.Path `toml:"genesis" comment:"Genesis file of the deployment."`
	DataDir config.Path `toml:"data_dir" comment:"Record of roots, payouts and releases. arbiter restore needs it."`
	connect.Endpoints
	Signers   []protocol.Address `toml:"signers" comment:"Address of each voter. A root needs a majority of them."`
	RPCListen string             `toml:"rpc_listen" comment:"host:port of the bridge's JSON-RPC API."`
	Hold      config.Duration    `toml:"hold" comment:"Unpaused running time from accepting a root to using it."`

	RollupURLs []string `toml:"rollup_urls,omitempty" comment:"Nodes from which the bridge reads withdrawals. It trusts none. Without any it pays only claims."`
	PeerURLs   []string `toml:"peer_urls,omitempty" comment:"The other bridges. A certificate of another fork there halts this one."`

	// WaitForClaims saves the arbiter 0.3 to 1.3 KB for each withdrawal that nobody claims. It is off because every
	// user would need a second step. Set it if the releases must follow a policy of your own. See
	// journal/automatic-payment.md.
	WaitForClaims bool `toml:"wait_for_claims,omitempty" comment:"Release a withdrawal only when somebody claims it."`

	Portal         protocol.Address `toml:"portal,omitzero" comment:"The L1 portal of a deployment without a vault. The bridge then never pays a withdrawal."`
	SuccessorEpoch uint64           `toml:"successor_epoch,omitempty" comment:"First epoch whose releases the bridge never pays. Set it only if arbiter bridge import names it."`
	service.Settings
	Key keys.File `toml:"key" comment:"Signs releases. The parameter bridges must list its address."`
}

// DefaultConfig returns the values of the keys that a file omits.
func DefaultConfig() Config {
	return Config{RPCListen: "127.0.0.1:8560", Hold: config.Duration(time.Hour)}
}

// Validate returns an error that names the first invalid field.
func (c *Config) Validate() error {
	var keyError, rollupError, peerError error
	if len(c.PeerURLs) > 0 {
		peerError = config.CheckURLs("peer_urls", c.PeerURLs...)
	}
	if len(c.RollupURLs) > 0 {
		rollupError = config.CheckURLs("rollup_urls", c.RollupURLs...)
	}
	if c.Key != (keys.File{}) {
		keyError = c.Key.Validate("key")
	}
	return cmp.Or(
		config.CheckRequired("genesis", c.Genesis),
		config.CheckRequired("data_dir", c.DataDir),
		config.CheckProtectedURLs("arbiter_urls", c.ArbiterURLs...), // A pause has no certificate.
		checkSigners(c.Signers),
		config.CheckAddress("rpc_listen", c.RPCListen),
		config.CheckRange("hold", c.Hold, 0, config.Duration(protocol.MaxWindow)),
		keyError,
		rollupError,
		peerError,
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
