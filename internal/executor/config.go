package executor

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/placement"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
)

const (
	maxCacheEpochs = placement.MaxEpochCount
	maxProofCost   = config.Duration(24 * time.Hour)
)

// Config is the configuration file of an executor. Without arbiter_urls it knows only the genesis's parameters.
type Config struct {
	service.Settings
	connect.Endpoints
	Genesis      config.Path     `toml:"genesis" comment:"Genesis file of the deployment."`
	Listen       string          `toml:"listen" comment:"host:port that the deployment's provers and executors call, with mutual TLS."`
	Peers        []string        `toml:"peers,omitempty" comment:"listen address of each other executor that may use this one's slots for its proofs."`
	WorkerListen string          `toml:"worker_listen,omitempty" comment:"host:port that workers call, with mutual TLS. An empty value disables it."`
	PublicListen string          `toml:"public_listen" comment:"host:port at which any bonded identity may use idle slots. An empty value disables it."`
	ProofSystem  string          `toml:"proof_system" comment:"reexecution for the reference rollup, or attestation for an OP Stack chain."`
	RollupURL    string          `toml:"rollup_url" comment:"HTTP URL of a rollup node. A majority of three or more nodes confirms a proof. Attestation trusts a majority of any number."`
	RollupURLs   []string        `toml:"rollup_urls" comment:"Further rollup nodes."`
	CacheDir     config.Path     `toml:"cache_dir" comment:"Directory for prefetched data and the last known rules. An empty value disables both."`
	CacheEpochs  int             `toml:"cache_epochs" comment:"Unresolved epochs to prefetch, the oldest first. One takes 2.6 GB at full size."`
	CacheSizeMB  int             `toml:"cache_size_mb,omitempty" comment:"Most disk space for prefetched data. 0 selects 3000 for each of cache_epochs."`
	DataListen   string          `toml:"data_listen,omitempty" comment:"host:port at which workers and executors read that data, with mutual TLS. Set it only on a host without a rollup node."`
	Slots        int             `toml:"slots" comment:"Tasks computed at once. Each uses one core. 0 uses the spare cores: all but one, at a low CPU priority."`
	ProofCost    config.Duration `toml:"proof_cost" comment:"CPU time of one proof, re-execution included, if it is not split."`
	ProofProfile cost.Profile    `toml:"proof_profile,omitempty" comment:"How that time is divided among a proof's tasks: default or expensive."`
	Key          keys.File       `toml:"key" comment:"Key that signs receipts. After a governed change, the executor uses the matching keystore in the same directory."`
	TLS          pki.Files       `toml:"tls" comment:"Certificate with the executor role."`
}

// DefaultConfig returns the values of omitted keys.
func DefaultConfig() Config {
	return Config{
		Listen: "127.0.0.1:9600", CacheDir: "data", CacheEpochs: 3,
		ProofCost: config.Duration(20 * time.Second), ProofSystem: Reexecution,
	}
}

func (c *Config) getRollupURLs() []string { return config.JoinURLs(c.RollupURL, c.RollupURLs) }

func (c *Config) getCostModel() cost.Model { return c.GetProving().GetCostModel() }

// countSlots respects the process's CPU affinity and quota. Its result changes once Run has raised GOMAXPROCS.
func (c *Config) countSlots() int { return cmp.Or(c.Slots, max(1, runtime.GOMAXPROCS(0)-1)) }

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	errs := []error{
		config.CheckRequired("genesis", c.Genesis),
		config.CheckAddress("listen", c.Listen),
		checkRollupURLs("rollup_url", c.getRollupURLs()),
		checkAddressList("peers", c.Peers),
		config.CheckRange("cache_epochs", c.CacheEpochs, 0, maxCacheEpochs),
		config.CheckRange("slots", c.Slots, 0, wire.MaxSlotCount),
		c.GetProving().validateProving(),
		c.getDataSettings().validate(),
		c.Key.Validate("key"),
		c.TLS.Validate("tls"),
	}
	if c.WorkerListen != "" {
		errs = append(errs, config.CheckAddress("worker_listen", c.WorkerListen))
	}
	if c.PublicListen != "" {
		errs = append(errs, config.CheckAddress("public_listen", c.PublicListen))
	}
	if c.PublicListen != "" || len(c.ArbiterURLs) > 0 {
		errs = append(errs, c.Endpoints.Validate())
	}
	return errors.Join(errs...)
}

func checkRollupURLs(field string, urls []string) error {
	for _, url := range urls {
		if strings.HasPrefix(strings.ToLower(url), "ws") {
			return fmt.Errorf("%s has a WebSocket URL, expected http or https", field)
		}
	}
	return config.CheckURLs(field, urls...)
}
