package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/harness/history"
	"arbiter/internal/node"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

const retentionTime = 2 * time.Second

// shortRetention compacts the log continuously. The log must still outlast the installation of a snapshot.
var shortRetention = storage.Retention{Interval: retentionTime / 20, PassCount: 20, EntryCount: 10}

// cluster is a devnet in which every link that can fail is a proxy, and every client's traffic to the replicas is
// recorded.
type cluster struct {
	*devnet.Devnet
	timing
	options  Options
	logger   *slog.Logger
	recorder *history.Recorder

	// replicas are the voters. hosts holds them, followed by the non-voting replica if there is one.
	replicas, hosts                         []*host
	rollups                                 []*rollupNode
	bridges                                 []*bridgeNode
	proposers, provers, executors, monitors []*devnet.Process
	// workers are the honest ones. workerFaults maps the ID of each other one to its testworker.Fault.
	workers      []*devnet.Process
	workerFaults sync.Map

	// rollupIndex is the index in rollups of the node that answered last.
	rollupIndex atomic.Int64

	// firstEventNumber is that of the last restored cluster, or 0.
	firstEventNumber atomic.Uint64

	governors []*protocol.Signer
	operator  *pki.Identity
	admin     replica.Admin
	closers   []func() error
	// governanceMutex keeps two schedules from giving their actions the same number.
	governanceMutex sync.Mutex
	// faultLock is held for reading by each fault, and for writing by one that affects several schedules' processes.
	faultLock sync.RWMutex
	// sourceLock is held for writing while a fault impairs the agents' sources, and for reading by a wait for an agent.
	sourceLock sync.RWMutex
}

// openCluster starts no service. The caller must call close unless it returns an error.
func openCluster(ctx context.Context, options Options) (*cluster, error) {
	binary := options.Binary
	if !options.isNewDeployment() {
		binary = options.OldBinary
		if err := createOldDeployment(ctx, options); err != nil {
			return nil, err
		}
	}
	network, err := devnet.Open(binary, options.Directory, options.newDeploymentOptions())
	if err != nil {
		return nil, err
	}
	c := &cluster{
		Devnet:    network,
		timing:    options.getTiming(),
		options:   options,
		logger:    options.Logger,
		recorder:  history.NewRecorder(),
		proposers: network.GetProcesses(deployment.Proposer),
		provers:   network.GetProcesses(deployment.Prover),
		executors: network.GetProcesses(deployment.Executor),
		monitors:  network.GetProcesses(deployment.Monitor),
	}
	steps := []func() error{c.loadGovernors, c.addHosts, c.addRollups, c.addBridges, c.redirectClients, c.createClients}
	if options.isRemote() {
		steps = slices.Insert(steps, 0, c.placeRemoteVoters)
	} else if options.isNewDeployment() {
		steps = slices.Insert(steps, 0, c.prepareNewDeployment)
	}
	if options.hasArchive() && !options.isRemote() {
		steps = append(steps, c.createArchiveDirectory)
	}
	for _, prepare := range steps {
		if err := prepare(); err != nil {
			return nil, errors.Join(err, c.close())
		}
	}
	return c, nil
}

func (c *cluster) hasShortRetention() bool { return c.options.Seed%3 != 0 }

func (c *cluster) loadGovernors() error {
	for index := range c.Domain.Governors {
		governor, err := c.GetAdminKey(deployment.GetGovernorKeyName(index + 1)).Load()
		if err != nil {
			return err
		}
		c.governors = append(c.governors, governor)
	}
	return nil
}

// prepareNewDeployment generates a non-voting replica that each voter lists as a peer.
func (c *cluster) prepareNewDeployment() error {
	voters := c.GetInstances(deployment.Node)
	nonVoter, err := c.AddNonVotingNode(deployment.Loopback)
	if err != nil {
		return err
	}
	c.Processes = append(c.Processes, devnet.NewProcess(nonVoter))
	for _, process := range c.Processes {
		process.Command = c.getCommand(process)
	}
	addPeer := func(config *node.Config) { config.Peers[nonVoter.Name] = nonVoter.PeerAddress }
	for _, voter := range voters {
		err = errors.Join(err, deployment.EditConfig(voter, addPeer))
	}
	return err
}

func (c *cluster) addHosts() error {
	if c.options.isRemote() {
		return c.addRemoteHosts()
	}
	for _, process := range c.GetProcesses(deployment.Node) {
		if err := c.addHost(process); err != nil {
			return err
		}
	}
	c.replicas = slices.Clip(c.hosts[:c.options.ReplicaCount])
	return nil
}

// newRecordedClient returns a client, authenticated as the custodian, that uses the recording proxies of hosts.
func (c *cluster) newRecordedClient(hosts ...*host) (*client.Client, error) {
	signers := c.GetNetwork().Signers[:c.options.ReplicaCount]
	return client.New(client.Options{Endpoints: listRecordedURLs(hosts), Signers: signers, Identity: c.Custodian})
}

func (c *cluster) createClients() error {
	recorded, err := c.newRecordedClient(c.replicas...)
	if err != nil {
		return err
	}
	c.Client.Close()
	c.Client = recorded
	c.operator, err = c.GetOperatorTLS().Load(pki.RoleOperator)
	if err != nil {
		return err
	}
	c.admin.TLS = c.operator.NewClientConfig(pki.RoleReplica, "")
	for _, voter := range c.replicas {
		c.admin.Addresses = append(c.admin.Addresses, voter.PeerAddress)
	}
	return nil
}

func (c *cluster) listBondedAgents() []*devnet.Process { return slices.Concat(c.proposers, c.provers) }

// findLeader returns nil unless a ready replica reports itself as the leader.
func (c *cluster) findLeader(ctx context.Context) *host { return findLeaderAmong(ctx, c.replicas) }

func findLeaderAmong(ctx context.Context, hosts []*host) *host {
	for _, h := range hosts {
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

// logUsage logs the CPU time of each process over all its runs.
func (c *cluster) logUsage() {
	attributes := []any{"at", c.recorder.Now()}
	for _, process := range c.Processes {
		attributes = append(attributes, process.Name, process.GetUsage().CPUTime.Round(retryInterval))
	}
	c.logger.Info("measured the CPU time", attributes...)
}

// addCleanup makes close call a function that cannot fail.
func (c *cluster) addCleanup(cleanUp func()) {
	c.closers = append(c.closers, func() error {
		cleanUp()
		return nil
	})
}

func (c *cluster) close() error {
	err := c.Close()
	for _, closeResource := range c.closers {
		err = errors.Join(err, closeResource())
	}
	return err
}
