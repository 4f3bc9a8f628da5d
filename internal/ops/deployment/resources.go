package deployment

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"

	"arbiter/internal/platform/pki"
)

// resources is what an instance of a service needs besides its configuration and its metrics listener.
type resources struct {
	key, rpcListener, peerListener bool
	// role is that of its certificate, or "" for no certificate.
	role pki.Role
}

var serviceResources = map[Service]resources{
	Node:     {key: true, rpcListener: true, peerListener: true, role: pki.RoleReplica},
	Rollup:   {key: true, rpcListener: true, peerListener: true, role: pki.RoleRollup},
	Executor: {key: true, peerListener: true, role: pki.RoleExecutor},
	Proposer: {key: true},
	Prover:   {key: true, role: pki.RoleProver},
	Monitor:  {key: true},
	Relayer:  {key: true},
	Sealer:   {key: true},
	Bridge:   {key: true, rpcListener: true},

	Finalizer: {key: true, rpcListener: true},
}

// CountPorts returns the number of ports from BasePort to the last one that an instance on host uses.
func (d *Deployment) CountPorts(host string) (count int) {
	for _, instance := range d.Instances {
		addresses := []string{
			instance.RPCAddress, instance.PeerAddress, instance.MetricsAddress, instance.PrivateAddress,
			instance.WorkerAddress,
		}
		for _, address := range addresses {
			_, portText, _ := net.SplitHostPort(address)
			if port, err := strconv.Atoi(portText); err == nil && instance.Host == host {
				count = max(count, port-d.BasePort+1)
			}
		}
	}
	return count
}

// countInstances returns the number of instances that a service has ever had.
func (d *Deployment) countInstances(service Service) (count int) {
	for _, instance := range slices.Concat(d.Instances, d.RetiredInstances) {
		if instance.Service == service {
			count++
		}
	}
	return count
}

// appendInstance assigns the next name and the host's next ports to a new instance.
func (d *Deployment) appendInstance(service Service, host string) *Instance {
	instance := &Instance{
		Service: service,
		Name:    fmt.Sprintf("%s-%d", service, d.countInstances(service)+1),
		Host:    host,
	}
	instance.setDirectory(d.Directory)
	d.Instances = append(d.Instances, instance)
	d.assignPorts(instance)
	return instance
}

// assignPorts gives an element of Instances each listener that it needs and lacks.
func (d *Deployment) assignPorts(instance *Instance) {
	assignPort := func(address *string, host string) {
		if *address == "" {
			*address = net.JoinHostPort(host, strconv.Itoa(d.BasePort+d.CountPorts(instance.Host)))
		}
	}
	required := serviceResources[instance.Service]
	if required.rpcListener || instance.Service == Executor && d.HasOpenExecutors {
		assignPort(&instance.RPCAddress, instance.Host)
	}
	if required.peerListener {
		assignPort(&instance.PeerAddress, instance.Host)
	}
	metricsHost := Loopback
	if net.ParseIP(instance.Host).IsLoopback() {
		metricsHost = instance.Host // Hosts such as 127.0.0.2 share a machine, and reuse its port numbers.
	}
	assignPort(&instance.MetricsAddress, metricsHost)
}

func (d *Deployment) generateInstanceCredentials(instance *Instance, authority *pki.Authority) (err error) {
	if err := os.MkdirAll(instance.Directory, 0o700); err != nil {
		return err
	}
	required := serviceResources[instance.Service]
	switch {
	case instance.IsNonVoting:
		_, err = authority.IssueNonVoting(instance.Directory, instance.Name)
	case required.role != "":
		_, err = authority.Issue(instance.Directory, instance.Name, required.role)
	default:
		err = authority.SaveCertificate(string(instance.GetTLS().CA))
	}
	if required.key {
		err = errors.Join(err, d.generateInstanceKey(instance))
	}
	if instance.hasPublicTLS() {
		instance.ServesTLS = instance.Service == Rollup
		err = errors.Join(err, instance.issuePublicCertificate(authority))
	}
	return err
}

// generateInstanceKey writes a new key. Each instance that may seal gets the sequencer's instead.
func (d *Deployment) generateInstanceKey(instance *Instance) (err error) {
	if err := os.MkdirAll(instance.Directory, 0o700); err != nil {
		return err
	}
	switch {
	case d.isSealing(instance):
		instance.Signer, err = copyKey(d.GetAdminKey(SequencerKey), instance.GetKey())
		return err
	case instance.IsNonVoting: // Its key signs no certificate, so it need not be external.
		return d.createKey(instance.Name, "", instance.GetKey(), &instance.Signer)
	}
	return d.createKey(instance.Name, instance.Service, instance.GetKey(), &instance.Signer)
}
