package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/agent/proposer"
	"arbiter/internal/agent/prover"
	"arbiter/internal/harness/history"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup"
)

const (
	window        = 3 * time.Second
	epochInterval = time.Second
	retentionTime = 2 * time.Second
	proofCost     = 20 * time.Millisecond
	// proofTime is P in the delay bound. It includes fetching the segment and committing the proof.
	proofTime       = 250 * time.Millisecond
	anyLoopbackPort = deployment.Loopback + ":0"
)

// shortRetention compacts the log continuously. The log must still outlast the installation of a snapshot.
var shortRetention = storage.Retention{Interval: retentionTime / 20, PassCount: 20, EntryCount: 10}

// cluster is a devnet in which every link between replicas is a proxy, and every client's traffic is recorded.
type cluster struct {
	*devnet.Devnet
	hasShortRetention bool

	logger   *slog.Logger
	recorder *history.Recorder

	replicas                      []*host
	rollup                        *devnet.Process
	proposers, provers, executors []*devnet.Process
	rollupClient                  *opstack.Client
	admin                         replica.Admin
	closers                       []func() error

	// acknowledgedSendTime is the time at which a recently acknowledged submission was first sent.
	acknowledgedSendTime atomic.Int64
}

func newDeploymentOptions(options Options) deployment.Options {
	result := devnet.DefaultOptions()
	result.Counts[deployment.Node], result.Counts[deployment.Prover], result.Counts[deployment.Executor] = options.ReplicaCount, 2, 2
	result.Genesis.Window = config.Duration(window)
	result.Genesis.BlocksPerEpoch, result.Genesis.BlocksPerSegment = 32, 4
	result.Rollup.EpochInterval, result.Rollup.Chain.Seed = config.Duration(epochInterval), options.Seed
	result.Executor.ProofCost = config.Duration(proofCost)
	// Validity proofs resolve each epoch before its window ends, so only a few seeds use them.
	result.Prover.Validity = options.Seed%5 == 0
	return result
}

// openCluster starts no process. The caller must call close unless it returns an error.
func openCluster(options Options) (*cluster, error) {
	network, err := devnet.Open(options.Binary, options.Directory, newDeploymentOptions(options))
	if err != nil {
		return nil, err
	}
	c := &cluster{
		Devnet: network, logger: options.Logger, recorder: history.NewRecorder(), rollup: network.GetProcesses(deployment.Rollup)[0],
		proposers: network.GetProcesses(deployment.Proposer), provers: network.GetProcesses(deployment.Prover),
		executors: network.GetProcesses(deployment.Executor),
	}
	conditions := hostConditions{Disk: healthyDisk}
	if c.hasShortRetention = options.Seed%3 != 0; c.hasShortRetention {
		conditions.Retention = shortRetention
	}
	for _, process := range network.GetProcesses(deployment.Node) {
		process.Command = append(slices.Clone(options.HostCommand), "--config", process.GetConfigPath())
		err = errors.Join(err, c.addHost(process, conditions))
	}
	if err == nil {
		err = errors.Join(c.redirectAgents(), c.createClients())
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) addHost(process *devnet.Process, initial hostConditions) error {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", anyLoopbackPort)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: c.recorder.NewProxy(process.Name, process.RPCAddress), ReadHeaderTimeout: recoveryTimeout}
	go server.Serve(listener) //nolint:errcheck // It returns when the server is closed.
	h := &host{Process: process, url: "http://" + listener.Addr().String(), links: map[string]*tcpproxy.Proxy{}}
	c.replicas, c.closers = append(c.replicas, h), append(c.closers, server.Close)

	peers := map[string]string{}
	for _, peer := range c.GetInstances(deployment.Node) {
		if peer == h.Instance {
			continue
		}
		link, err := tcpproxy.Listen(anyLoopbackPort, peer.PeerAddress)
		if err != nil {
			return err
		}
		h.links[peer.Name], peers[peer.Name], c.closers = link, link.Address(), append(c.closers, link.Close)
	}
	return errors.Join(
		deployment.EditConfig(h.Instance, func(config *node.Config) { config.Peers = peers }),
		h.updateConditions(func(conditions *hostConditions) { *conditions = initial }),
	)
}

// listURLs returns the URL of each replica's recording proxy, starting at the replica with firstIndex.
func (c *cluster) listURLs(firstIndex int) (urls []string) {
	for offset := range c.replicas {
		urls = append(urls, c.replicas[(firstIndex+offset)%len(c.replicas)].url)
	}
	return urls
}

func (c *cluster) redirectAgents() error {
	err := errors.Join(
		deployment.EditConfig(c.rollup.Instance, func(config *rollup.Config) { config.Sequencer.Endpoints = c.listURLs(0) }),
		deployment.EditConfig(c.proposers[0].Instance, func(config *proposer.Config) { config.ArbiterURLs = c.listURLs(0) }),
	)
	for index, process := range c.provers {
		err = errors.Join(err, deployment.EditConfig(process.Instance, func(config *prover.Config) { config.ArbiterURLs = c.listURLs(index + 1) }))
	}
	return err
}

func (c *cluster) createClients() error {
	recorded, err := client.New(client.Options{Endpoints: c.listURLs(0), Signers: c.GetNetwork().Signers, Identity: c.Custodian})
	if err != nil {
		return err
	}
	c.Client.Close()
	c.Client = recorded
	operator, err := c.GetOperatorTLS().Load(pki.RoleOperator)
	if err != nil {
		return err
	}
	c.admin.TLS = operator.NewClientConfig(pki.RoleReplica, "")
	for index, h := range c.replicas {
		h.client, c.admin.Addresses = recorded.SingleAttempt(index), append(c.admin.Addresses, h.PeerAddress)
	}
	c.rollupClient, err = opstack.NewClient(c.rollup.GetRPCURL(), &c.Domain.Genesis)
	return err
}

func (c *cluster) listAgents() []*devnet.Process {
	return slices.Concat([]*devnet.Process{c.rollup}, c.executors, c.proposers, c.provers)
}

// findLeader returns nil unless a ready replica reports itself as the leader.
func (c *cluster) findLeader(ctx context.Context) *host {
	for _, h := range c.replicas {
		if status, err := h.client.GetStatus(ctx); err == nil && status.Ready && status.Leader == h.Name {
			return h
		}
	}
	return nil
}

func (c *cluster) recordFailure(err error) {
	if err != nil {
		c.recorder.Add(history.Record{Failure: fmt.Sprintf("at %s: %v", c.recorder.Now(), err)})
	}
}

func (c *cluster) close() error {
	err := c.Close()
	if c.rollupClient != nil {
		c.rollupClient.Close()
	}
	for _, closeProxy := range c.closers {
		err = errors.Join(err, closeProxy())
	}
	return err
}
