package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Create generates a deployment in directory. It overwrites no file, and leaves none behind if an option is invalid.
func Create(directory string, options Options) (*Deployment, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	staging, err := os.MkdirTemp(directory, ".staging-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(staging)
	d := &Deployment{FormatVersion: formatVersion, Directory: staging, BasePort: options.BasePort, RewardAddress: options.RewardAddress}
	if err := d.generateFiles(options); err != nil {
		return nil, err
	}
	if err := moveEntries(staging, directory); err != nil {
		return nil, err
	}
	return d, d.setDirectory(directory)
}

// AddNode generates the directory of a further replica. Its data directory is empty, so the replica takes its state
// from the cluster once an operator has added it as a member. No other instance's files change.
func (d *Deployment) AddNode(host string) (*Instance, error) {
	authority, err := pki.LoadAuthority(d.getAuthorityDirectory())
	if err := errors.Join(checkHost(host), err); err != nil {
		return nil, err
	}
	instance := d.appendInstance(Node, host)
	if err := instance.generateCredentials(authority); err != nil {
		return nil, err
	}
	if err := d.writeConfig(instance, DefaultOptions().Templates); err != nil {
		return nil, err
	}
	return instance, d.saveManifest()
}

func (d *Deployment) generateFiles(options Options) error {
	for _, service := range Services {
		for range options.Counts[service] {
			d.appendInstance(service, options.Hosts[len(d.Instances)%len(options.Hosts)])
		}
	}
	if err := d.generateCredentials(&options); err != nil {
		return err
	}
	if err := d.writeGenesis(options); err != nil {
		return err
	}
	var group errgroup.Group
	for _, instance := range d.Instances {
		group.Go(func() error { return d.writeConfig(instance, options.Templates) })
	}
	group.Go(d.bootstrapReplicas)
	group.Go(d.saveManifest)
	group.Go(func() error {
		return config.Save(filepath.Join(d.Directory, config.NetworkFileName), "Pass this file to a client command with --network.", d.GetNetwork())
	})
	return group.Wait()
}

// generateCredentials writes every key and certificate, and sets the addresses in options that are zero.
func (d *Deployment) generateCredentials(options *Options) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	_, err = authority.Issue(filepath.Dir(string(d.GetOperatorTLS().Key)), "operator", pki.RoleOperator)
	if err := errors.Join(err, authority.Save(d.getAuthorityDirectory()), authority.SaveCertificate(string(pki.GetFiles(d.Directory).CA))); err != nil {
		return err
	}
	var group errgroup.Group
	chain := &options.Rollup.Chain
	chain.FundedUsers = append([]protocol.Address{{}}, chain.FundedUsers...)
	adminAddresses := map[string]*protocol.Address{
		CustodianKey: &options.Genesis.Custodian,
		TreasuryKey:  &options.Genesis.Treasury,
		RewardKey:    &d.RewardAddress,
		UserKey:      &chain.FundedUsers[0],
	}
	for name, address := range adminAddresses {
		if *address == (protocol.Address{}) {
			group.Go(func() error { return generateKey(d.GetAdminKey(name), address) })
		}
	}
	for _, instance := range d.Instances {
		group.Go(func() error { return instance.generateCredentials(authority) })
	}
	return group.Wait()
}

func (d *Deployment) writeGenesis(options Options) (err error) {
	genesis := options.Genesis
	genesis.Sequencer = d.GetInstances(Rollup)[0].Signer
	genesis.Executors = mapInstances(d, Executor, getSigner)
	if genesis.GenesisRoot, err = options.Rollup.Chain.ComputeGenesisRoot(); err != nil {
		return err
	}
	if err := genesis.Validate(); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	if d.Domain, err = protocol.NewDomain(genesis.ToProtocol()); err != nil {
		return err
	}
	return config.SaveGenesis(d.GetGenesisPath(), d.Domain.Genesis)
}

// moveEntries moves every entry of source to target, or none if a name is taken. The manifest moves last, so that
// Load never accepts an incomplete deployment.
func moveEntries(source, target string) error {
	names, err := fs.Glob(os.DirFS(source), "*")
	if err != nil {
		return err
	}
	names = append(slices.DeleteFunc(names, func(name string) bool { return name == manifestName }), manifestName)
	for _, name := range slices.Backward(names) {
		if _, err := os.Lstat(filepath.Join(target, name)); err == nil {
			return fmt.Errorf("create %s: %w; choose another directory", filepath.Join(target, name), fs.ErrExist)
		}
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(source, name), filepath.Join(target, name)); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(target)
}
