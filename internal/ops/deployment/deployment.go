// Package deployment generates everything that a new cluster needs: the genesis, a certificate authority, and for each
// process one self-contained directory with its configuration, keys and certificates.
package deployment

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Loopback is the default host. Its instances are directly in the deployment's directory.
const Loopback = "127.0.0.1"

const (
	// formatVersion 2 only adds optional fields, so a version 1 manifest is read unchanged.
	formatVersion = 2
	manifestName  = "deployment.json"
	// adminName is the directory of the secrets that no service needs.
	adminName = "admin"
	// hostsName is the directory that has one subdirectory for each host.
	hostsName = "hosts"
	// retiredName is the directory of the instances that have been removed or replaced.
	retiredName = "retired"
)

// The names of the keys in the admin directory.
const (
	CustodianKey = "custodian"
	TreasuryKey  = "treasury"
	RewardKey    = "reward"
	// SequencerKey is the key of which every rollup node or sealer has a copy.
	SequencerKey = "sequencer"
	// GuardianKey pauses and resumes the bridge.
	GuardianKey = "guardian"
	// UserKey has funds on the reference rollup.
	UserKey = "user"
)

// ErrNotFound means that a directory holds no deployment.
var ErrNotFound = errors.New("no deployment")

// Deployment is the manifest of a generated directory.
type Deployment struct {
	FormatVersion int `json:"formatVersion"`
	// Directory is absolute.
	Directory string           `json:"-"`
	Domain    *protocol.Domain `json:"-"`
	// BasePort is the first of the consecutive ports on each host.
	BasePort int `json:"basePort"`
	// RewardAddress receives the provers' rewards.
	RewardAddress protocol.Address `json:"rewardAddress"`
	// HasOpenExecutors gives each executor a listener for any bonded identity.
	HasOpenExecutors bool        `json:"openExecutors,omitzero"`
	Instances        []*Instance `json:"instances"`
	// Chain is nil if the deployment runs the reference rollup.
	Chain *ExistingChain `json:"chain,omitzero"`
	// ReplacedHostCount selects the rollup nodes' priority token, which every host knows.
	ReplacedHostCount int `json:"replacedHostCount,omitzero"`
	// RetiredInstances have been removed or replaced. Their names are never used again.
	RetiredInstances []*Instance `json:"retiredInstances,omitzero"`

	// keyPlan is nil until SetExternalKeys.
	keyPlan *keyPlan
}

// Load reads a directory that Create wrote. The error wraps ErrNotFound if the directory has no manifest.
func Load(directory string) (*Deployment, error) {
	path := filepath.Join(directory, manifestName)
	manifest, err := config.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrNotFound, err)
	} else if err != nil {
		return nil, err
	}
	var d Deployment
	if err := json.Unmarshal(manifest, &d); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if d.FormatVersion < 1 || d.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%s has formatVersion %d, expected 1 to %d", path, d.FormatVersion, formatVersion)
	}
	if slices.Contains(d.Instances, nil) || slices.Contains(d.RetiredInstances, nil) {
		return nil, fmt.Errorf("%s has a null instance", path)
	}
	if err := d.setDirectory(directory); err != nil {
		return nil, err
	}
	for _, instance := range slices.Concat(d.Instances, d.RetiredInstances) {
		instance.refreshSigner()
	}
	d.Domain, err = config.LoadGenesis(config.Path(d.GetGenesisPath()))
	return &d, err
}

// GetInstances returns the instances of a service, in the order of their numbers.
func (d *Deployment) GetInstances(service Service) []*Instance {
	return mapInstances(d, service, func(instance *Instance) *Instance { return instance })
}

// GetGenesisPath returns the path of the genesis file. Each instance has a copy.
func (d *Deployment) GetGenesisPath() string { return filepath.Join(d.Directory, genesisName) }

// GetAdminKey returns a keystore such as CustodianKey. It exists unless Options gave the address.
func (d *Deployment) GetAdminKey(name string) keys.File {
	return keys.NewFile(filepath.Join(d.Directory, adminName, name+".json"))
}

// GetOperatorTLS returns the TLS files for the replicas' admin API.
func (d *Deployment) GetOperatorTLS() pki.Files {
	return pki.GetFiles(filepath.Join(d.Directory, adminName, "operator"))
}

// GetNetwork returns the deployment as a client sees it. ArbiterCA is relative to Directory.
func (d *Deployment) GetNetwork() config.Network {
	network := config.Network{
		GenesisHash: d.Domain.GenesisHash,
		ArbiterURLs: mapInstances(d, Node, (*Instance).GetRPCURL),
		ArbiterCA:   d.getArbiterCA(),
	}
	network.RollupURL, network.RollupURLs = cutFirst(mapInstances(d, Rollup, (*Instance).getPublishedURL))
	network.BridgeURL, network.BridgeURLs = cutFirst(mapInstances(d, Bridge, (*Instance).GetRPCURL))
	for _, voter := range d.getVoters(Node) {
		if !voter.IsUnpinned {
			network.Signers = append(network.Signers, voter.Signer)
		}
	}
	if d.Chain != nil {
		d.describeChain(&network)
	}
	if d.HasOpenExecutors {
		network.Executors = mapInstances(d, Executor, func(executor *Instance) string { return executor.RPCAddress })
	}
	return network
}

// GetNetworkPath returns the path of network.toml.
func (d *Deployment) GetNetworkPath() string {
	return filepath.Join(d.Directory, config.NetworkFileName)
}

func (d *Deployment) saveNetwork(network config.Network) error {
	return config.Save(d.GetNetworkPath(), "Pass this file to a client command with --network.", network)
}

// GetEndpoints locates the replicas for a client on this machine.
func (d *Deployment) GetEndpoints() connect.Endpoints {
	return connect.Endpoints{ArbiterURLs: d.GetNetwork().ArbiterURLs, ArbiterCA: pki.GetFiles(d.Directory).CA}
}

func cutFirst(urls []string) (first string, others []string) {
	if len(urls) == 0 {
		return "", nil
	}
	return urls[0], urls[1:]
}

func (d *Deployment) getAuthorityDirectory() string {
	return filepath.Join(d.Directory, adminName, "ca")
}

func (d *Deployment) setDirectory(directory string) (err error) {
	d.Directory, err = filepath.Abs(directory)
	for _, instance := range d.RetiredInstances {
		// An instance that was running at its removal is still in its original directory.
		instance.setDirectory(d.Directory)
		if retired := d.getRetiredDirectory(instance); pathExists(retired) || !pathExists(instance.Directory) {
			instance.Directory = retired
		}
	}
	for _, instance := range d.Instances {
		instance.setDirectory(d.Directory)
	}
	return err
}

func (d *Deployment) saveManifest() error {
	current := *d
	current.FormatVersion = formatVersion
	manifest, err := json.MarshalIndent(current, "", "  ")
	if err != nil {
		return err
	}
	// The URLs in Chain may hold credentials.
	return atomicfile.Write(filepath.Join(d.Directory, manifestName), append(manifest, '\n'), 0o600)
}

func mapInstances[T any](d *Deployment, service Service, getValue func(*Instance) T) (values []T) {
	for _, instance := range d.Instances {
		if instance.Service == service {
			values = append(values, getValue(instance))
		}
	}
	return values
}

func getSigner(instance *Instance) protocol.Address { return instance.Signer }
