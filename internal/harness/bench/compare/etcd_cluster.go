package compare

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"arbiter/internal/agent"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

const (
	etcdStartTimeout = 30 * time.Second
	etcdQuotaBytes   = 64 << 30
	// etcdHeartbeatsPerTimeout is the ratio of etcd's defaults.
	etcdHeartbeatsPerTimeout = 10
)

type etcdSystem struct {
	directory   string
	processes   []*devnet.Process
	connections []*etcd.Client
	workload    *workload
	// links is nil without proxies.
	links *etcdLinks
}

// newEtcdStarter starts etcd with its defaults, except for a larger quota and a non-zero electionTimeout.
func (c *comparison) newEtcdStarter(electionTimeout time.Duration, hasPeerProxies bool) startFunc {
	command := []string{c.EtcdBinary, fmt.Sprint("--quota-backend-bytes=", etcdQuotaBytes)}
	if timeoutMs := electionTimeout.Milliseconds(); timeoutMs > 0 {
		command = append(command, fmt.Sprint("--election-timeout=", timeoutMs),
			fmt.Sprint("--heartbeat-interval=", timeoutMs/etcdHeartbeatsPerTimeout))
	}
	return func(ctx context.Context, directory string, size workloadSize) (system, error) {
		// Only the size of etcd's values depends on the domain.
		domain := &protocol.Domain{
			Genesis: protocol.Genesis{BlocksPerEpoch: protocol.Uint64(size.segmentCount), BlocksPerSegment: 1},
		}
		s := &etcdSystem{directory: directory, workload: newWorkload(c.Seed, domain, new(agent.Claim), size.writeCount)}
		err := s.startProcesses(command, hasPeerProxies)
		if err == nil {
			err = s.connectClients(ctx, c.Connections)
		}
		if err != nil {
			s.destroy()
			return nil, err
		}
		return s, nil
	}
}

// findFreeAddresses returns distinct loopback addresses that were free a moment ago.
func findFreeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", deployment.Loopback+":0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func (s *etcdSystem) startProcesses(command []string, hasPeerProxies bool) error {
	addresses, err := findFreeAddresses(2 * replicaCount)
	if err != nil {
		return err
	}
	advertised := slices.Clone(addresses[replicaCount:])
	if hasPeerProxies {
		if s.links, err = startEtcdLinks(advertised); err != nil {
			return err
		}
		for index, listener := range s.links.listeners {
			advertised[index] = listener.Addr().String()
		}
	}
	var members []string
	for index := range replicaCount {
		name := fmt.Sprint("etcd-", index+1)
		instance := &deployment.Instance{
			Name: name, Directory: filepath.Join(s.directory, name), RPCAddress: addresses[index],
			PeerAddress: addresses[replicaCount+index],
		}
		s.processes = append(s.processes, devnet.NewProcess(instance))
		members = append(members, name+"=http://"+advertised[index])
	}
	for index, process := range s.processes {
		process.Command = append(
			slices.Clone(command),
			"--name",
			process.Name,
			"--data-dir",
			process.GetDataDirectory(),
			"--listen-client-urls",
			process.GetRPCURL(),
			"--advertise-client-urls",
			process.GetRPCURL(),
			"--listen-peer-urls",
			"http://"+process.PeerAddress,
			"--initial-advertise-peer-urls",
			"http://"+advertised[index],
			"--initial-cluster",
			strings.Join(members, ","),
		)
		err = errors.Join(err, os.MkdirAll(process.Directory, 0o700), process.Start())
	}
	return err
}

func (s *etcdSystem) connectClients(ctx context.Context, count int) error {
	ctx, cancel := context.WithTimeout(ctx, etcdStartTimeout)
	defer cancel()
	for index := range count {
		process := s.processes[index%replicaCount]
		connection, err := etcd.New(etcd.Config{Endpoints: []string{process.GetRPCURL()}, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		s.connections = append(s.connections, connection)
		if _, err := connection.Put(ctx, latestRootKey, latestRootValue); err != nil {
			return fmt.Errorf("first write to %s: %w; its log ends with:\n%s", process.Name, err, process.ReadLogTail())
		}
	}
	return nil
}

func (s *etcdSystem) getReplicas() []*devnet.Process { return s.processes }

func (s *etcdSystem) listLinks(replica int) []*tcpproxy.Proxy { return s.links.listLinks(replica) }

func (s *etcdSystem) destroy() {
	for _, connection := range s.connections {
		_ = connection.Close() // It always reports its own cancellation.
	}
	for _, process := range s.processes {
		process.Kill()
	}
	if s.links != nil {
		s.links.close()
	}
	_ = os.RemoveAll(s.directory) // The owner of the parent directory reports what is left.
}
