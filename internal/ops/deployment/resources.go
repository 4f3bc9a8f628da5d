package deployment

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// resources is what an instance of a service needs besides its configuration and its metrics listener.
type resources struct {
	key, rpcListener, peerListener bool
	// role is that of its certificate, or "" for no certificate.
	role pki.Role
}

var serviceResources = map[Service]resources{
	Node:     {key: true, rpcListener: true, peerListener: true, role: pki.RoleReplica},
	Rollup:   {key: true, rpcListener: true},
	Executor: {key: true, peerListener: true, role: pki.RoleExecutor},
	Proposer: {key: true},
	Prover:   {key: true, role: pki.RoleProver},
	Monitor:  {key: true},
	Bridge:   {key: true, rpcListener: true},
}

// CountPorts returns the number of consecutive ports, from BasePort, that the instances on host use.
func (d *Deployment) CountPorts(host string) (count int) {
	for _, instance := range d.Instances {
		for _, address := range []string{instance.RPCAddress, instance.PeerAddress, instance.MetricsAddress} {
			if instance.Host == host && address != "" {
				count++
			}
		}
	}
	return count
}

// appendInstance assigns the next name and the host's next ports to a new instance.
func (d *Deployment) appendInstance(service Service, host string) *Instance {
	instance := &Instance{Service: service, Name: fmt.Sprintf("%s-%d", service, len(d.GetInstances(service))+1), Host: host}
	instance.setDirectory(d.Directory)
	d.Instances = append(d.Instances, instance)
	getNextPort := func() string { return strconv.Itoa(d.BasePort + d.CountPorts(host)) }
	if serviceResources[service].rpcListener {
		instance.RPCAddress = net.JoinHostPort(host, getNextPort())
	}
	if serviceResources[service].peerListener {
		instance.PeerAddress = net.JoinHostPort(host, getNextPort())
	}
	metricsHost := Loopback
	if net.ParseIP(host).IsLoopback() {
		metricsHost = host // Hosts such as 127.0.0.2 share a machine, and reuse its port numbers.
	}
	instance.MetricsAddress = net.JoinHostPort(metricsHost, getNextPort())
	return instance
}

func (i *Instance) generateCredentials(authority *pki.Authority) (err error) {
	if err := os.MkdirAll(i.Directory, 0o700); err != nil {
		return err
	}
	required := serviceResources[i.Service]
	if required.role != "" {
		_, err = authority.Issue(i.Directory, i.Name, required.role)
	} else {
		err = authority.SaveCertificate(string(i.GetTLS().CA))
	}
	if required.key {
		err = errors.Join(err, generateKey(i.GetKey(), &i.Signer))
	}
	if i.hasPublicTLS() {
		err = errors.Join(err, authority.IssuePublic(i.Host, filepath.Join(i.Directory, publicCertName), filepath.Join(i.Directory, publicKeyName)))
	}
	return err
}

func generateKey(file keys.File, address *protocol.Address) error {
	signer := protocol.GenerateSigner()
	*address = signer.Address()
	return file.Create(signer)
}
