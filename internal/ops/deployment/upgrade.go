package deployment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"strings"

	"arbiter/internal/platform/pki"
)

// addedKeys lists the configuration keys that this version generates and arbiter 2 did not.
var addedKeys = map[Service][]string{
	Node:     {"rollup_urls", "signers", "timeline"},
	Bridge:   {"rollup_urls", "peer_urls"},
	Rollup:   {"sequencer.signers", "rpc_tls"},
	Executor: {"peers"},
}

// deleteEqualKey removes a dotted key from before if after has the same value, so that a merge considers that key too.
func deleteEqualKey(before, after table, key string) {
	name, rest, isNested := strings.Cut(key, ".")
	if isNested {
		nestedBefore, _ := before[name].(table)
		nestedAfter, _ := after[name].(table)
		deleteEqualKey(nestedBefore, nestedAfter, rest)
	} else if reflect.DeepEqual(before[key], after[key]) {
		delete(before, key)
	}
}

var errArbiter1Directory = errors.New(
	"the directory is from the first version: run the second version's arbiter init --upgrade first")

// Upgrade adds the settings and certificates that this version generates to a deployment of arbiter 2 or later.
func (d *Deployment) Upgrade() (*Change, error) {
	return d.upgrade(func(*Instance) bool { return false })
}

// UpgradeRunning is Upgrade that also moves the services to TLS at each rollup node that answers with it.
func (d *Deployment) UpgradeRunning(ctx context.Context) (*Change, error) {
	return d.upgrade(func(node *Instance) bool { return node.probeTLS(ctx) })
}

func (d *Deployment) upgrade(isServingTLS func(*Instance) bool) (*Change, error) {
	if d.isFromArbiter1() {
		return nil, errArbiter1Directory
	}
	if err := d.checkFilesPresent(); err != nil {
		return nil, err
	}
	authority, err := pki.LoadAuthority(d.getAuthorityDirectory())
	if err != nil {
		return nil, err
	}
	previous := d.clone()
	for _, instance := range d.Instances {
		d.assignPorts(instance)
		if err := markNonVotingCertificate(instance, authority); err != nil {
			return nil, err
		}
	}
	if err := d.upgradeRollupTLS(authority, isServingTLS); err != nil {
		return nil, err
	}
	d.assignPrivateAddresses(d.Instances)
	return d.applyChange(previous, &Change{isUpgrade: true})
}

// isFromArbiter1 relies on arbiter 2's upgrade, which gives the rollup node a replication address.
func (d *Deployment) isFromArbiter1() bool {
	nodes := d.GetInstances(Rollup)
	return len(nodes) > 0 && nodes[0].PeerAddress == ""
}

// checkFilesPresent also requires the certificates, because one that is lost with its host could never be revoked.
func (d *Deployment) checkFilesPresent() error {
	var failures []error
	for _, instance := range d.Instances {
		paths := []string{instance.GetConfigPath()}
		if serviceResources[instance.Service].role != "" {
			paths = append(paths, string(instance.GetTLS().Cert))
		}
		for _, path := range paths {
			_, err := os.Stat(path)
			if errors.Is(err, fs.ErrNotExist) {
				err = fmt.Errorf("%s is absent: copy it back from %s", path, instance.Host)
			}
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// markNonVotingCertificate replaces the certificate of a non-voting replica if it could also be a voter's.
func markNonVotingCertificate(instance *Instance, authority *pki.Authority) error {
	if !instance.IsNonVoting {
		return nil
	}
	certificate, err := pki.LoadCertificate(string(instance.GetTLS().Cert))
	if err == nil && !pki.IsNonVoting(certificate) {
		_, err = authority.IssueNonVoting(instance.Directory, instance.Name)
	}
	return err
}
