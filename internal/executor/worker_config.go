package executor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
)

// WorkerConfig is the configuration file that all workers of a deployment share. It holds no secret of another
// service.
type WorkerConfig struct {
	service.Settings
	connect.Endpoints
	ID             string      `toml:"id" comment:"Name in arbiter workers. It must be unique. An empty value uses the host name and a random suffix."`
	Genesis        config.Path `toml:"genesis" comment:"Genesis file of the deployment."`
	Executors      []string    `toml:"executors" comment:"worker_listen address of each executor that may use the slots."`
	RollupURLs     []string    `toml:"rollup_urls" comment:"HTTP URL of each rollup node."`
	DataDir        config.Path `toml:"data_dir" comment:"Directory for the data of segments. Each worker on a machine needs its own. Its loss costs only downloads."`
	CacheSizeMB    int         `toml:"cache_size_mb" comment:"Most disk space for that data. 0 downloads each task's data at its start."`
	DataListen     string      `toml:"data_listen" comment:"host:port at which other workers read that data, with mutual TLS. Port 0 selects a free one. An empty value disables it."`
	ObjectStoreURL string      `toml:"object_store_url" comment:"s3:// URL of a bucket through which workers exchange that data if they cannot reach each other."`
	Slots          int         `toml:"slots" comment:"Tasks computed at once. Each uses one core. 0 uses all cores."`
	Proving
	TLS pki.Files `toml:"tls" comment:"Certificate with the worker role."`
}

// Proving holds the settings that a worker must share with the executors.
type Proving struct {
	ProofSystem  string          `toml:"proof_system" comment:"As the executors' proof_system."`
	ProofCost    config.Duration `toml:"proof_cost" comment:"As the executors' proof_cost."`
	ProofProfile cost.Profile    `toml:"proof_profile,omitempty" comment:"As the executors' proof_profile."`
}

// GetProving returns the settings for the executor's workers.
func (c *Config) GetProving() Proving {
	return Proving{ProofSystem: c.ProofSystem, ProofCost: c.ProofCost, ProofProfile: c.ProofProfile}
}

// GetCostModel returns the cost of each task.
func (p Proving) GetCostModel() cost.Model {
	return cost.Model{Total: time.Duration(p.ProofCost), Profile: p.ProofProfile}
}

func (p Proving) validateProving() error {
	if p.ProofSystem != Reexecution && p.ProofSystem != Attestation {
		return fmt.Errorf("proof_system is %q, expected %s or %s", p.ProofSystem, Reexecution, Attestation)
	}
	return config.CheckRange("proof_cost", p.ProofCost, 0, maxProofCost)
}

// DefaultWorkerConfig returns the values of omitted keys.
func DefaultWorkerConfig() WorkerConfig {
	return WorkerConfig{
		DataDir: "data", CacheSizeMB: workerCacheSizeMB, DataListen: ":0", Proving: new(DefaultConfig()).GetProving(),
	}
}

// Validate returns an error that names each invalid field. It permits empty rollup_urls, which `arbiter init` writes
// for an existing chain whose nodes are private.
func (c *WorkerConfig) Validate() error {
	errs := []error{
		config.CheckRequired("genesis", c.Genesis),
		config.CheckRequired("executors", len(c.Executors)),
		checkAddressList("executors", c.Executors),
		config.CheckRequired("data_dir", c.DataDir),
		config.CheckRange("slots", c.Slots, 0, wire.MaxSlotCount),
		c.validateProving(),
		c.getDataSettings().validate(),
		c.TLS.Validate("tls"),
	}
	if c.ID != "" {
		if err := wire.CheckID(c.ID); err != nil {
			errs = append(errs, errors.New(status.Convert(err).Message()))
		}
	}
	if len(c.RollupURLs) > 0 {
		errs = append(errs, checkRollupURLs("rollup_urls", c.RollupURLs))
	}
	if len(c.ArbiterURLs) > 0 {
		errs = append(errs, c.Endpoints.Validate())
	}
	return errors.Join(errs...)
}

func checkAddressList(field string, addresses []string) (err error) {
	for index, address := range addresses {
		err = errors.Join(err, config.CheckAddress(field, address))
		if slices.Contains(addresses[:index], address) {
			err = errors.Join(err, fmt.Errorf("%s lists %q twice", field, address))
		}
	}
	return err
}
