package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// renewalPeriod is the remaining validity below which a certificate in use is reported.
const renewalPeriod = 30 * 24 * time.Hour

// Difference is one disagreement between the files, the cluster and L1.
type Difference struct {
	Subject Subject `json:"subject"`
	Detail  string  `json:"detail"`
}

// Differences is a list in the order of discovery.
type Differences []Difference

func (d *Differences) addf(subject Subject, format string, arguments ...any) {
	*d = append(*d, Difference{subject, fmt.Sprintf(format, arguments...)})
}

func (r *Reconciler) compareSigners(cluster *governance.Cluster, found *Differences) {
	signers := cluster.ListSigners()
	for _, instance := range r.files.GetInstances(deployment.Node) {
		isInstance := func(member protocol.Member) bool { return member.Name == instance.Name }
		switch {
		case !slices.ContainsFunc(cluster.Members, isInstance):
			found.addf(SubjectSigners, "%s is not a member of the cluster", instance.Name)
		case !instance.IsNonVoting && !slices.Contains(signers, instance.Signer):
			found.addf(SubjectSigners, "the key %s of %s is not a voter's", instance.Signer, instance.Name)
		}
	}
	for _, member := range cluster.Members {
		if !hasName(r.files.Instances, member.Name) {
			found.addf(SubjectSigners, "the cluster has the member %q, which the deployment lacks", member.Name)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(r.files.Pins)) {
		if pins := r.files.Pins[path]; !protocol.AreSignersEqual(pins, signers) {
			found.addf(SubjectSigners, "%s pins %v, but the cluster has %v", path, pins, signers)
		}
	}
}

func (r *Reconciler) compareRoles(cluster *governance.Cluster, found *Differences) {
	future := cluster.GetFutureParameters()
	r.compareInstanceKeys(cluster, found)
	for _, role := range []struct {
		name string
		keys []protocol.Address
	}{
		{"sequencer", []protocol.Address{future.Sequencer}}, {"executor", future.Executors},
		{"vanguard", future.Vanguards}, {"bridge", future.Bridges}, {"monitor", future.Monitors},
	} {
		for _, key := range role.keys {
			// The genesis may name outside vanguards.
			isOutsider := role.name == "vanguard" && slices.Contains(cluster.Domain.Vanguards, key)
			if retired := r.files.FindHolder(r.files.RetiredInstances, key); retired != nil {
				found.addf(SubjectRoles, "the retired %s has the key of %s %s", retired.Name, role.name, key)
			} else if r.files.FindHolder(r.files.Instances, key) == nil && !isOutsider {
				found.addf(SubjectRoles, "no instance has the key of %s %s", role.name, key)
			}
		}
	}
}

func (r *Reconciler) compareCertificates(cluster *governance.Cluster, found *Differences) {
	for _, certificate := range r.files.Certificates {
		name := pki.GetName(certificate)
		serial := pki.GetSerial(certificate)
		installed, isHolderKnown := r.files.InstalledSerials[name]
		isRevoked := slices.Contains(cluster.Rules.RevokedCertificates, serial)
		switch {
		case serial == installed && isRevoked:
			found.addf(SubjectCertificates, "%s has the revoked certificate %s", name, serial)
		case serial == installed && time.Until(certificate.NotAfter) < renewalPeriod:
			found.addf(SubjectCertificates, "that of %s expires at %s", name, certificate.NotAfter.Format(time.RFC3339))
		case serial == installed, isRevoked, certificate.NotAfter.Before(time.Now()):
		case hasName(r.files.RetiredInstances, name):
			found.addf(SubjectCertificates, "certificate %s of the retired %s is not revoked", serial, name)
		case isHolderKnown:
			found.addf(SubjectCertificates, "the earlier certificate %s of %s is not revoked", serial, name)
		}
	}
}
