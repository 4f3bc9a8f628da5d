package chaos

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
)

const anyLoopbackPort = deployment.Loopback + ":0"

// replaceInConfig replaces text in the configuration file of a process. Unlike deployment.EditConfig it adds no key,
// so the previous version can still read a file that it wrote.
func replaceInConfig(process *devnet.Process, old, replacement string) error {
	path := process.GetConfigPath()
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !strings.Contains(string(content), old) {
		return fmt.Errorf("%s does not contain %q", path, old)
	}
	return os.WriteFile(path, []byte(strings.ReplaceAll(string(content), old, replacement)), 0o600)
}

// serveHTTP serves handler until the cluster closes.
func (c *cluster) serveHTTP(handler http.Handler) (address string, err error) {
	return c.serveHTTPAt(anyLoopbackPort, handler)
}

func (c *cluster) serveHTTPAt(listenAddress string, handler http.Handler) (address string, err error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", listenAddress)
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: recoveryTimeout}
	go server.Serve(listener) //nolint:errcheck // It returns when the server is closed.
	c.closers = append(c.closers, server.Close)
	return listener.Addr().String(), nil
}

// insertLink makes a process dial a new proxy to target, instead of the address in its configuration.
func (c *cluster) insertLink(process *devnet.Process, configured, target string) (*tcpproxy.Proxy, error) {
	link, err := tcpproxy.Listen(anyLoopbackPort, target)
	if err != nil {
		return nil, err
	}
	c.closers = append(c.closers, link.Close)
	return link, replaceInConfig(process, configured, link.Address())
}

// insertPeerLinks returns, by the peer's name, a link from a process to each other instance of its service.
func (c *cluster) insertPeerLinks(process *devnet.Process) (map[string]*tcpproxy.Proxy, error) {
	links := map[string]*tcpproxy.Proxy{}
	for _, peer := range c.GetInstances(process.Service) {
		if peer == process.Instance {
			continue
		}
		link, err := c.insertLink(process, peer.PeerAddress, peer.PeerAddress)
		if err != nil {
			return nil, err
		}
		links[peer.Name] = link
	}
	return links, nil
}

func (c *cluster) addHost(process *devnet.Process) (err error) {
	h := &host{Process: process, isRemote: c.options.isRemote()}
	c.hosts = append(c.hosts, h)
	h.recordedAddress, err = c.serveHTTP(c.recorder.NewProxy(process.Name, process.RPCAddress))
	if err != nil {
		return err
	}
	recorded, err := c.newRecordedClient(h)
	if err != nil {
		return err
	}
	c.addCleanup(recorded.Close)
	h.client = recorded.SingleAttempt(0)
	if h.isRemote {
		return nil
	}
	h.links, err = c.insertPeerLinks(process)
	if err != nil {
		return err
	}
	return h.updateConditions(func(conditions *hostConditions) {
		conditions.Disk = healthyDisk
		if c.hasShortRetention() {
			conditions.Retention = shortRetention
		}
	})
}

// redirectClients puts the recording proxies into each service's list of replicas, and rotates the lists so that the
// services start on different replicas. A bonded agent also gets a link of its own to each proxy.
func (c *cluster) redirectClients() error {
	processes := c.GetProcesses(
		deployment.Rollup, deployment.Proposer, deployment.Prover, deployment.Monitor, deployment.Bridge)
	for offset, process := range processes {
		for index, configured := range c.GetInstances(deployment.Node)[:len(c.replicas)] {
			target := c.replicas[(index+offset)%len(c.replicas)]
			address := cmp.Or(configured.PrivateAddress, configured.RPCAddress)
			if err := c.redirectClient(process, address, target); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cluster) redirectClient(process *devnet.Process, configured string, target *host) error {
	if !slices.Contains(c.listBondedAgents(), process) {
		return replaceInConfig(process, configured, target.recordedAddress)
	}
	link, err := c.insertLink(process, configured, target.recordedAddress)
	target.agentLinks = append(target.agentLinks, link)
	return err
}
