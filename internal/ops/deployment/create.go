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
	"arbiter/internal/platform/pki"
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
	d := &Deployment{
		Directory: staging, BasePort: options.BasePort, RewardAddress: options.RewardAddress,
		HasOpenExecutors: options.HasOpenExecutors, Chain: options.Chain,
	}
	if err := d.SetExternalKeys(options.ExternalKeys); err != nil {
		return nil, err
	}
	if err := d.generateFiles(options); err != nil {
		return nil, err
	}
	if err := d.CheckExternalKeys(); err != nil {
		return nil, err
	}
	d.keyPlan = nil
	if err := moveEntries(staging, directory); err != nil {
		return nil, err
	}
	return d, d.setDirectory(directory)
}

func (d *Deployment) generateFiles(options Options) error {
	if options.Chain != nil && options.Genesis.Vault != nil {
		options.Counts[Bridge] = 0 // The chain's portal and the vault make every payment.
	}
	if err := d.placeInstances(options); err != nil {
		return err
	}
	if err := d.generateCredentials(&options); err != nil {
		return err
	}
	if err := d.writeGenesis(options); err != nil {
		return err
	}
	var group errgroup.Group
	for _, instance := range d.Instances {
		group.Go(func() error { return d.writeConfig(instance, d.buildConfig(instance, options.Templates)) })
	}
	group.Go(func() error { return d.bootstrapReplicas(options.isAnchored()) })
	group.Go(func() error { return d.writeWorkerDirectory(options.Executor.GetProving()) })
	group.Go(d.saveManifest)
	group.Go(func() error { return d.saveNetwork(d.GetNetwork()) })
	return group.Wait()
}

// generateCredentials writes every key and certificate, and sets the addresses in options that are zero.
func (d *Deployment) generateCredentials(options *Options) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	if err := authority.Save(d.getAuthorityDirectory()); err != nil {
		return err
	}
	_, err = authority.Issue(filepath.Dir(string(d.GetOperatorTLS().Key)), "operator", pki.RoleOperator)
	if err := errors.Join(err, authority.SaveCertificate(string(pki.GetFiles(d.Directory).CA))); err != nil {
		return err
	}
	if err := d.generateAdminKeys(options); err != nil {
		return err
	}
	var group errgroup.Group
	for _, instance := range d.Instances {
		group.Go(func() error { return d.generateInstanceCredentials(instance, authority) })
	}
	return group.Wait()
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
