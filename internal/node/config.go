package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"arbiter/internal/node/api"
	"arbiter/internal/node/archive"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/recorder"
	"arbiter/internal/node/replica"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Config is the configuration file of `arbiter node`.
type Config struct {
	Name                    string             `toml:"name" comment:"Name of this replica in the membership and in its certificate."`
	Genesis                 config.Path        `toml:"genesis" comment:"Genesis file of the deployment."`
	DataDir                 config.Path        `toml:"data_dir" comment:"Raft log and state. A replica with an empty directory catches up from its peers."`
	FencePath               config.Path        `toml:"fence_path,omitempty" comment:"File outside data_dir that names the clusters which a restore has replaced. By default it is beside the keystore, or beside tls.key if the key has a url."`
	RPCListen               string             `toml:"rpc_listen" comment:"host:port of the public API and the dashboard."`
	PrivateListen           string             `toml:"private_listen,omitempty" comment:"host:port of the same API for your own services, without TLS. Keep it unreachable for the public."`
	MaxConnections          int                `toml:"max_connections" comment:"Connections that the public API keeps open."`
	PublicBandwidthMbps     int                `toml:"public_bandwidth_mbps" comment:"Mbit/s that clients may use in each direction. Keep it below half of a link that Raft shares."`
	PeerListen              string             `toml:"peer_listen" comment:"host:port for other replicas and for operators, with mutual TLS."`
	ElectionTimeout         config.Duration    `toml:"election_timeout" comment:"Longest silence before a leader is replaced. Up to 500ms, close replicas without delays wait only 150ms. Keep it above six round trips, and equal on all replicas."`
	AbsentVoters            []string           `toml:"absent_voters,omitempty" comment:"Voters that have never been started, and for which the first start of a new cluster does not wait."`
	Governors               []protocol.Address `toml:"governors,omitempty" comment:"First governors of a deployment that has none. They are appointed once every replica names the same ones."`
	GovernorThreshold       uint64             `toml:"governor_threshold,omitempty" comment:"Signatures that a change needs from those governors."`
	L1URL                   string             `toml:"l1_url" comment:"JSON-RPC API of this replica's own L1 node. Required if the genesis has a vault."`
	ArchiveURL              string             `toml:"archive_url,omitempty" comment:"file:// or s3:// URL to which a voter copies the committed log and snapshots. Keep it equal on all voters."`
	ArchiveSnapshotInterval config.Duration    `toml:"archive_snapshot_interval,omitzero" comment:"Longest time between two snapshots in the archive, of which three are kept. The default is 1h."`
	RootCheckConfig
	Portal           protocol.Address `toml:"portal,omitzero" comment:"The L1 portal to report on, if the genesis has no vault."`
	MinPortalBalance config.Amount    `toml:"min_portal_balance,omitzero" comment:"Balance at or below which the L1 portal counts as underfunded."`
	service.Settings
	Key    keys.File         `toml:"key" comment:"Key that signs root certificates."`
	TLS    pki.Files         `toml:"tls" comment:"Replica certificate for peer_listen."`
	RPCTLS pki.PublicFiles   `toml:"rpc_tls" comment:"Set both files to serve the public API over TLS."`
	Peers  map[string]string `toml:"peers" comment:"host:port at which this replica dials each other one. An entry overrides the membership's address."`

	Dashboard dashboard.Config `toml:"dashboard"`
	Timeline  recorder.Config  `toml:"timeline,omitempty"`
}

// DefaultConfig returns the values of omitted keys.
func DefaultConfig() Config {
	return Config{
		RPCListen:           "127.0.0.1:8545",
		PeerListen:          "127.0.0.1:7545",
		MaxConnections:      api.DefaultMaxConnections,
		PublicBandwidthMbps: api.DefaultBandwidthMbps,
		ElectionTimeout:     config.Duration(replica.DefaultElectionTimeout),
	}
}

func (c *Config) getFencePath() string { return cmp.Or(string(c.FencePath), c.getDefaultFencePath()) }

// getDefaultFencePath is the same for a key's URL as for the keystore of `arbiter init`, so a move to an external
// signer keeps the fence.
func (c *Config) getDefaultFencePath() string {
	return cmp.Or(string(c.Key.Keystore), filepath.Join(filepath.Dir(string(c.TLS.Key)), "key.json")) + ".fence"
}

// checkDefaultFence returns an error if fence_path would make the replica forget the clusters that have been replaced.
func (c *Config) checkDefaultFence() error {
	_, defaultError := os.Stat(c.getDefaultFencePath())
	if _, err := os.Stat(c.getFencePath()); err != nil && defaultError == nil {
		return fmt.Errorf("fence_path: %w; move %s there", err, c.getDefaultFencePath())
	}
	return nil
}

// validateFencePath accepts any path beside a keystore, which is lost only together with the key.
func (c *Config) validateFencePath() error {
	if c.FencePath == "" && c.Key.URL == "" {
		return nil
	}
	dataDir, dataError := filepath.Abs(string(c.DataDir))
	fencePath, fenceError := filepath.Abs(c.getFencePath())
	if relative, err := filepath.Rel(dataDir, fencePath); c.DataDir != "" && err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("fence_path is %s, expected a path outside data_dir, which a restore replaces", fencePath)
	}
	return errors.Join(dataError, fenceError)
}

func (c *Config) getFirstGovernors() protocol.FirstGovernors {
	return protocol.FirstGovernors{Governors: c.Governors, Threshold: protocol.Uint64(c.GovernorThreshold)}
}

func (c *Config) validateGovernors() error {
	if len(c.Governors) > 0 {
		if err := config.CheckRange("governor_threshold",
			c.GovernorThreshold, 1, uint64(len(c.Governors))); err != nil {
			return err
		}
	}
	governors := c.getFirstGovernors()
	return governors.Validate()
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	failures := []error{
		config.CheckRequired("name", c.Name),
		config.CheckRequired("genesis", c.Genesis),
		config.CheckRequired("data_dir", c.DataDir),
		config.CheckAddress("rpc_listen", c.RPCListen),
		config.CheckAddress("peer_listen", c.PeerListen),
		config.CheckRange("max_connections", c.MaxConnections, 64, 1<<20),
		config.CheckRange("public_bandwidth_mbps", c.PublicBandwidthMbps, 1, 100_000),
		config.CheckRange("election_timeout", c.ElectionTimeout,
			config.Duration(100*time.Millisecond), config.Duration(3*time.Second)),
		c.Key.Validate("key"),
		c.validateFencePath(),
		c.TLS.Validate("tls"),
		c.Dashboard.Validate(),
		c.Timeline.Validate(),
		c.validateRootCheck(),
	}
	if c.ArchiveURL != "" {
		if err := archive.CheckURL(c.ArchiveURL); err != nil {
			failures = append(failures, fmt.Errorf("archive_url: %w", err))
		}
	}
	if c.ArchiveSnapshotInterval != 0 {
		failures = append(failures, config.CheckRange("archive_snapshot_interval", c.ArchiveSnapshotInterval,
			config.Duration(time.Second), config.Duration(24*time.Hour)))
	}
	if c.PrivateListen != "" {
		failures = append(failures, config.CheckAddress("private_listen", c.PrivateListen))
	}
	failures = append(failures, c.RPCTLS.Validate("rpc_tls"))
	if len(c.Governors) > 0 || c.GovernorThreshold > 0 {
		failures = append(failures, c.validateGovernors())
	}
	for name, address := range c.Peers {
		failures = append(failures, config.CheckAddress("peers."+name, address))
	}
	return errors.Join(failures...)
}
