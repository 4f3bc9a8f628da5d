package deployment

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Service is the arbiter subcommand that an instance runs.
type Service string

// The services.
const (
	Node     Service = "node"
	Rollup   Service = "rollup"
	Executor Service = "executor"
	Proposer Service = "proposer"
	Prover   Service = "prover"
	Monitor  Service = "monitor"
	Bridge   Service = "bridge"
)

// Services lists every service after those that it calls.
var Services = []Service{Node, Rollup, Sealer, Executor, Proposer, Prover, Monitor, Bridge, Relayer, Finalizer}

// The names of the files in an instance's directory.
const (
	configName     = "config.toml"
	genesisName    = "genesis.toml"
	keystoreName   = "key.json"
	publicCertName = pki.PublicCertName
	publicKeyName  = pki.PublicKeyName
	dataName       = "data"
)

// Instance is one process of a deployment. Its directory holds everything that the process reads and writes.
type Instance struct {
	Service Service `json:"service"`
	// Name is the service and a number from 1, such as "node-2".
	Name string `json:"name"`
	Host string `json:"host"`
	// Directory is absolute.
	Directory string `json:"-"`
	// Signer is the address of the instance's key, or zero if it has none.
	Signer protocol.Address `json:"signer,omitzero"`
	// FormerSigners are the earlier values of Signer. The instance's host may still have those keys.
	FormerSigners []protocol.Address `json:"formerSigners,omitzero"`
	// IsCompromised marks a retired instance whose files someone else may have.
	IsCompromised bool `json:"compromised,omitzero"`
	// IsUnpinned marks a new voting replica whose signer no file pins until it votes.
	IsUnpinned bool `json:"unpinned,omitzero"`
	// Predecessor names the retired instance that this one replaces, until `apply` has completed that replacement.
	Predecessor string `json:"predecessor,omitzero"`
	// HasRestoreKey marks a voting replica whose Signer is from ReplaceSigners.
	HasRestoreKey bool `json:"restoreKey,omitzero"`
	// ReplacedSigners is the last key that a cluster used before ReplaceSigners, followed by each key that
	// ReplaceSigners created and replaced again without a restore in between.
	ReplacedSigners []protocol.Address `json:"replacedSigners,omitzero"`
	// IsNonVoting marks a replica that only serves public traffic.
	IsNonVoting bool `json:"nonVoting,omitzero"`
	// IsUnlisted marks a replica from AddNode that the other instances' files do not name yet.
	IsUnlisted bool `json:"unlisted,omitzero"`
	// ServesTLS marks a rollup node that the other files name with https. One from an earlier version gets the mark
	// once it has answered with its certificate.
	ServesTLS bool `json:"servesTLS,omitzero"`
	// Each address is host:port, or empty if the service has no such listener.
	// RPCAddress serves the public, and PeerAddress serves gRPC with mutual TLS.
	RPCAddress     string `json:"rpcAddress,omitzero"`
	PeerAddress    string `json:"peerAddress,omitzero"`
	MetricsAddress string `json:"metricsAddress"`
	// PrivateAddress serves a replica's API to the services on its host.
	PrivateAddress string `json:"privateAddress,omitzero"`
	// WorkerAddress is where an executor accepts workers, with mutual TLS.
	WorkerAddress string `json:"workerAddress,omitzero"`
}

// HasKey reports whether the instance signs with a key.
func (i *Instance) HasKey() bool { return i.Signer != protocol.Address{} }

// getNumber returns the number in the instance's name.
func (i *Instance) getNumber() int {
	number, _ := strconv.ParseUint(strings.TrimPrefix(i.Name, string(i.Service)+"-"), 10, 16)
	return int(number)
}

// GetConfigPath returns the path of the TOML file.
func (i *Instance) GetConfigPath() string { return filepath.Join(i.Directory, configName) }

// GetDataDirectory returns the data directory, which holds neither keys nor configuration.
func (i *Instance) GetDataDirectory() string { return filepath.Join(i.Directory, dataName) }

// GetKey returns the instance's keystore.
func (i *Instance) GetKey() keys.File { return keys.NewFile(filepath.Join(i.Directory, keystoreName)) }

// GetTLS returns the TLS files of a node, an executor or a prover.
func (i *Instance) GetTLS() pki.Files { return pki.GetFiles(i.Directory) }

// GetRPCURL returns the URL of RPCAddress. That of a rollup node needs no certificate of the authority.
func (i *Instance) GetRPCURL() string {
	if i.Service == Node && i.hasPublicTLS() {
		return "https://" + i.RPCAddress
	}
	return "http://" + i.RPCAddress
}

// getPublishedURL is GetRPCURL for the generated files, which use TLS wherever it is served.
func (i *Instance) getPublishedURL() string {
	if i.ServesTLS {
		return "https://" + i.RPCAddress
	}
	return i.GetRPCURL()
}

func (i *Instance) hasPublicTLS() bool {
	return (i.Service == Node || i.Service == Rollup) && i.Host != Loopback
}

func (i *Instance) issuePublicCertificate(authority *pki.Authority) error {
	return authority.IssuePublic(
		i.Host, filepath.Join(i.Directory, publicCertName), filepath.Join(i.Directory, publicKeyName))
}

// GetMetricsURL returns the URL of the Prometheus metrics.
func (i *Instance) GetMetricsURL() string { return "http://" + i.MetricsAddress + "/metrics" }

// EditConfig loads the TOML file of a stopped instance, calls edit and saves the result. Config is the service's type.
func EditConfig[Config any, Pointer interface {
	*Config
	config.Validator
}](instance *Instance, edit func(*Config)) error {
	var value Config
	if err := config.Load(instance.GetConfigPath(), Pointer(&value)); err != nil {
		return err
	}
	edit(&value)
	return instance.saveConfig(Pointer(&value))
}

func (i *Instance) saveConfig(value config.Validator) error {
	if err := value.Validate(); err != nil {
		return fmt.Errorf("configuration of %s: %w", i.Name, err)
	}
	title := fmt.Sprintf(
		"Run with: arbiter %s --config FILE. A relative path starts at this file's directory.",
		i.Service,
	)
	return config.Save(i.GetConfigPath(), title, value)
}

func (i *Instance) setDirectory(deploymentDirectory string) {
	i.Directory = filepath.Join(deploymentDirectory, i.Name)
	if i.Host != Loopback {
		i.Directory = filepath.Join(deploymentDirectory, hostsName, i.Host, i.Name)
	}
}
