// Package cluster adapts a devnet to measurements: the caller seals the epochs, and knows every key.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const startTimeout = 2 * time.Minute

// Options describes a cluster.
type Options struct {
	Binary, Directory string
	Logger            *slog.Logger
	Replicas          int
	// ReplicaRoundTrip is added to every link between two replicas.
	ReplicaRoundTrip time.Duration
	// Segments is the number of checkpoints per epoch. Each segment is one block.
	Segments int
	Window   time.Duration
	// MaxExtraProposals raises the default of the genesis.
	MaxExtraProposals int
	// ProofCost and ExecutorSlots matter only after StartRollup.
	ProofCost     time.Duration
	ExecutorSlots int
}

// Cluster is a devnet whose replicas are running.
type Cluster struct {
	*devnet.Devnet
	Replicas         []*devnet.Process
	Proposer, Prover *devnet.Process
	// URLs holds the public API of each replica.
	URLs                []string
	Sequencer, Executor *protocol.Signer
	// InitialTerm is the Raft term in which all replicas first were ready.
	InitialTerm protocol.Uint64

	// lifetime closes the clients and the proxies.
	lifetime context.Context
	cancel   context.CancelFunc
	// killed holds the processes whose exit is expected.
	killed sync.Map
}

// Start generates a deployment and returns once its replicas are ready.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	network, err := devnet.Open(options.Binary, options.Directory, options.describeDeployment())
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		Devnet: network, Replicas: network.GetProcesses(deployment.Node), URLs: network.GetNetwork().ArbiterURLs,
		Proposer: network.GetProcesses(deployment.Proposer)[0], Prover: network.GetProcesses(deployment.Prover)[0],
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	if err = errors.Join(c.loadKeys(), c.delayLinks(options.ReplicaRoundTrip)); err == nil {
		err = c.startReplicas(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (o *Options) describeDeployment() deployment.Options {
	options := devnet.DefaultOptions()
	options.Counts[deployment.Node], options.Counts[deployment.Monitor], options.Counts[deployment.Bridge] = o.Replicas, 0, 0
	genesis := &options.Genesis
	genesis.BlocksPerEpoch, genesis.BlocksPerSegment, genesis.Window = uint64(o.Segments), 1, config.Duration(o.Window)
	genesis.MaxExtraProposals = max(genesis.MaxExtraProposals, uint64(o.MaxExtraProposals))
	options.Executor.Slots, options.Executor.ProofCost = cmp.Or(o.ExecutorSlots, 1), config.Duration(o.ProofCost)
	return options
}

func (c *Cluster) loadKeys() (err error) {
	if c.Sequencer, err = c.GetInstances(deployment.Rollup)[0].GetKey().Load(); err == nil {
		c.Executor, err = c.GetInstances(deployment.Executor)[0].GetKey().Load()
	}
	return err
}

// delayLinks makes the replicas dial each other through proxies.
func (c *Cluster) delayLinks(roundTrip time.Duration) (err error) {
	if roundTrip == 0 {
		return nil
	}
	addresses := map[string]string{}
	for _, replica := range c.Replicas {
		proxy, err := tcpproxy.Listen(deployment.Loopback+":0", replica.PeerAddress)
		if err != nil {
			return err
		}
		context.AfterFunc(c.lifetime, func() { _ = proxy.Close() })
		proxy.SetDelay(roundTrip / 2)
		addresses[replica.Name] = proxy.Address()
	}
	for _, replica := range c.Replicas {
		err = errors.Join(err, deployment.EditConfig(replica.Instance, func(settings *node.Config) {
			for name := range settings.Peers {
				settings.Peers[name] = addresses[name]
			}
		}))
	}
	return err
}

func (c *Cluster) startReplicas(ctx context.Context) error {
	if err := c.StartServices(ctx, deployment.Node); err != nil {
		return err
	}
	statuses, err := c.GetStatuses(ctx)
	for _, status := range statuses {
		c.InitialTerm = max(c.InitialTerm, status.Term)
	}
	return err
}

// StartServices is Devnet.Start with a timeout.
func (c *Cluster) StartServices(ctx context.Context, services ...deployment.Service) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return c.Start(ctx, services...)
}

// KillProcess sends SIGKILL, and exempts the process from CheckProcesses.
func (c *Cluster) KillProcess(process *devnet.Process) {
	c.killed.Store(process, true)
	process.Kill()
}

// CheckProcesses returns an error for each process that has exited by itself.
func (c *Cluster) CheckProcesses() (err error) {
	for _, process := range c.Processes {
		if _, isKilled := c.killed.Load(process); process.GetPID() != 0 && !process.IsRunning() && !isKilled {
			err = errors.Join(err, process.DescribeExit())
		}
	}
	return err
}

// Close kills the processes and closes the clients.
func (c *Cluster) Close() {
	c.cancel()
	for _, process := range slices.Backward(c.Processes) {
		process.Kill()
	}
	_ = c.Devnet.Close() // It reports only processes that were still running.
}

// Destroy closes the cluster and deletes its directory.
func (c *Cluster) Destroy() {
	c.Close()
	_ = os.RemoveAll(c.Directory) // The owner of the parent directory reports what is left.
}
