package deployment

import (
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"arbiter/internal/executor"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Worker is the service of the untrusted machines. It is not in Services, because a deployment does not list them.
const Worker Service = "worker"

// ErrNoWorkerDirectory means that HasWorkerDirectory is false.
var ErrNoWorkerDirectory = errors.New("the deployment has no directory for workers: run arbiter init --upgrade")

// GetWorker describes the one directory that every worker copies. It exists if HasWorkerDirectory.
func (d *Deployment) GetWorker() *Instance {
	return &Instance{
		Service: Worker, Name: string(Worker), Host: Loopback, Directory: filepath.Join(d.Directory, string(Worker)),
	}
}

// HasWorkerDirectory is false for a deployment of an earlier version until its Upgrade.
func (d *Deployment) HasWorkerDirectory() bool { return len(d.listWorkerAddresses()) > 0 }

// listPlanningExecutors returns the executors to which all other executors and the workers offer their slots.
func (d *Deployment) listPlanningExecutors() []*Instance {
	executors := d.GetInstances(Executor)
	return executors[:min(len(executors), maxPlanningExecutors)]
}

// ListPlannerAddresses returns the listen address of each executor that accepts workers.
func (d *Deployment) ListPlannerAddresses() (addresses []string) {
	for _, instance := range d.listPlanningExecutors() {
		addresses = append(addresses, instance.PeerAddress)
	}
	return addresses
}

func (d *Deployment) listWorkerAddresses() []string {
	addresses := mapInstances(d, Executor, func(instance *Instance) string { return instance.WorkerAddress })
	return slices.DeleteFunc(addresses, func(address string) bool { return address == "" })
}

// assignWorkerAddresses follows all other assignments, so that no other port depends on it.
func (d *Deployment) assignWorkerAddresses() {
	for _, instance := range d.listPlanningExecutors() {
		if instance.WorkerAddress == "" {
			port := d.BasePort + d.CountPorts(instance.Host)
			instance.WorkerAddress = net.JoinHostPort(instance.Host, strconv.Itoa(port))
		}
	}
}

// buildWorkerConfig uses only what network.toml tells every client, and the token for the certificate with serial. The
// URLs of the own services contain the rollup nodes' priority token, or the credentials of an existing chain's nodes.
func (d *Deployment) buildWorkerConfig(serial protocol.Hash) *executor.WorkerConfig {
	c := executor.DefaultWorkerConfig()
	c.Genesis = genesisName
	c.TLS = relativeTLS
	c.Executors = d.listWorkerAddresses()
	c.RollupURLs = d.GetNetwork().GetRollupURLs()
	if d.Chain == nil && d.derivePriorityToken() != "" {
		for index, url := range c.RollupURLs {
			c.RollupURLs[index] = d.formatWorkerURL(url, serial)
		}
	}
	c.ArbiterURLs = d.GetVoterURLs()
	c.ArbiterCA = d.getArbiterCA()
	return &c
}

func (d *Deployment) formatWorkerURL(baseURL string, serial protocol.Hash) string {
	return gateway.FormatPriorityURL(baseURL, gateway.DeriveWorkerToken(d.derivePriorityToken(), serial))
}

// readWorkerTokenSerial returns the serial of the token in the workers' file, which a renewal of their certificate does
// not change. It is zero without such a token.
func (d *Deployment) readWorkerTokenSerial() protocol.Hash {
	var settings executor.WorkerConfig
	_ = config.Decode(d.GetWorker().GetConfigPath(), &settings) // mergeFile reports a file that it cannot update.
	for _, url := range settings.RollupURLs {
		if _, serial, hasToken := gateway.SplitWorkerURL(url); hasToken {
			return serial
		}
	}
	return protocol.Hash{}
}

func (d *Deployment) issueWorkerCertificate() (*x509.Certificate, error) {
	authority, err := pki.LoadAuthority(d.getAuthorityDirectory())
	if err != nil {
		return nil, err
	}
	worker := d.GetWorker()
	files, err := authority.Issue(worker.Directory, worker.Name, pki.RoleWorker)
	if err != nil {
		return nil, err
	}
	return pki.LoadCertificate(string(files.Cert))
}

// writeWorkerDirectory gives the workers the proof system of the executors.
func (d *Deployment) writeWorkerDirectory(proving executor.Proving) error {
	worker := d.GetWorker()
	certificate, err := d.issueWorkerCertificate()
	if err != nil {
		return err
	}
	settings := d.buildWorkerConfig(pki.GetSerial(certificate))
	settings.Proving = proving
	return errors.Join(worker.saveConfig(settings),
		config.SaveGenesis(filepath.Join(worker.Directory, genesisName), d.Domain.Genesis))
}

// updateWorkerDirectory applies the difference between previous and d. An upgrade creates an absent directory.
func (d *Deployment) updateWorkerDirectory(previous *Deployment, change *Change) error {
	worker := d.GetWorker()
	if change.isUpgrade && !pathExists(worker.GetConfigPath()) {
		templates, err := loadTemplates(d.GetInstances(Executor)[0])
		if err != nil {
			return err
		}
		change.Updated = append(change.Updated, filepath.Join(worker.Name, configName))
		return d.writeWorkerDirectory(templates.Executor.GetProving())
	}
	if !d.HasWorkerDirectory() {
		return nil
	}
	merged := executor.DefaultWorkerConfig()
	save := func() error { return worker.saveConfig(&merged) }
	serial := d.readWorkerTokenSerial()
	before := previous.selectListed(nil).buildWorkerConfig(serial)
	return d.mergeFile(worker.GetConfigPath(), before, d.buildWorkerConfig(serial), &merged, save, change)
}

// listDirectoryOwners returns the current instances, and the workers if they have a directory.
func (d *Deployment) listDirectoryOwners() []*Instance {
	if !d.HasWorkerDirectory() {
		return d.Instances
	}
	return append(slices.Clone(d.Instances), d.GetWorker())
}

// ListVoterAddresses returns the peer address of each voting replica.
func (d *Deployment) ListVoterAddresses() (addresses []string) {
	for _, voter := range d.getVoters(Node) {
		addresses = append(addresses, voter.PeerAddress)
	}
	return addresses
}

// ReplaceWorkerCredential calls revoke for every certificate that the worker directory has ever had, and then writes a
// new one, with its token. The revocation comes first, so that it does not depend on the authority's key.
func (d *Deployment) ReplaceWorkerCredential(revoke func(serial protocol.Hash) error) (*x509.Certificate, error) {
	if !d.HasWorkerDirectory() {
		return nil, ErrNoWorkerDirectory
	}
	worker := d.GetWorker()
	certificates, err := d.ListCertificates()
	if err != nil {
		return nil, err
	}
	for _, certificate := range certificates {
		if pki.GetRole(certificate) == pki.RoleWorker && pki.GetName(certificate) == worker.Name {
			if err := revoke(pki.GetSerial(certificate)); err != nil {
				return nil, err
			}
		}
	}
	certificate, err := d.issueWorkerCertificate()
	if err != nil {
		return nil, err
	}
	settings := executor.DefaultWorkerConfig()
	if err := config.Decode(worker.GetConfigPath(), &settings); err != nil {
		return nil, err
	}
	for index, url := range settings.RollupURLs {
		if baseURL, _, hasToken := gateway.SplitWorkerURL(url); hasToken {
			settings.RollupURLs[index] = d.formatWorkerURL(baseURL, pki.GetSerial(certificate))
		}
	}
	return certificate, worker.saveConfig(&settings)
}
