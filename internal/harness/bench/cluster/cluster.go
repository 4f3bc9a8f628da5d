// Package cluster adapts a devnet to measurements: the caller seals the epochs, and knows every key.
package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"arbiter/internal/fleet/cost"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

const startTimeout = 2 * time.Minute

// The dimensions of the full-size rollup.
const (
	fullAccountCount      = 4_000_000
	fullTransfersPerBlock = 30_000
	// FullBlocksPerEpoch must be a multiple of Options.Segments.
	FullBlocksPerEpoch = 3600
)

// Options describes a cluster.
type Options struct {
	Binary, Directory string
	Logger            *slog.Logger
	Replicas          int
	// Seed determines the reference rollup's traffic, unless ChainCache has the chain.
	Seed uint64
	// ReplicaRoundTrip is added to every link between two replicas.
	ReplicaRoundTrip time.Duration
	// HasPeerProxies relays those links through proxies even if ReplicaRoundTrip is 0.
	HasPeerProxies bool
	// Segments is the number of checkpoints per epoch. For BlocksPerEpoch, see GetBlocksPerEpoch.
	Segments, BlocksPerEpoch int
	IsFullSize               bool
	HasTLS                   bool
	// HasPrivateListeners lets the services bypass the replicas' public listeners, as those of arbiter init do.
	HasPrivateListeners bool
	// OpGeth is nil for the reference rollup.
	OpGeth *OpGethOptions
	// ReplicaProcessors, if positive, is GOMAXPROCS of each replica.
	ReplicaProcessors int
	// HasRollup announces that the caller will call StartRollup. Otherwise the voters sign roots unchecked.
	HasRollup bool
	// HasAgents announces that the caller will start the agents, which are then the default of Vanguards.
	HasAgents      bool
	Vanguards      config.AddressList
	FallbackWindow config.Duration
	Window         time.Duration
	// MaxExtraProposals raises the default of the genesis.
	MaxExtraProposals int
	// ProofCost, ProofProfile and ExecutorSlots matter only once an executor runs.
	ProofCost      time.Duration
	ProofProfile   cost.Profile
	ExecutorSlots  int
	ProvesValidity bool
	// Executors, Provers and RollupNodes of 0 are the defaults of arbiter init.
	Executors, Provers, RollupNodes int
	// Hosts, if above 1, selects the layout of `arbiter init --hosts` on loopback addresses. HostCores, if positive,
	// confines each host to that many CPUs, counting from CPU 0.
	Hosts, HostCores int
	// On several hosts, the rollup nodes produce and seal EpochCount epochs, each in EpochInterval. If LiveBlocks is
	// positive, they start with all but that many blocks. ChainCache, if set, keeps those earlier blocks between runs.
	EpochCount, LiveBlocks int
	EpochInterval          time.Duration
	ChainCache             string
	// Withdrawals is the number that the caller will start in the first epoch. ExtraHold extends the bridges' hold.
	Withdrawals int
	ExtraHold   time.Duration
}

// SealsOwnEpochs reports whether the rollup nodes produce their epochs by the clock, and seal them.
func (o *Options) SealsOwnEpochs() bool { return o.Hosts > 1 || o.Withdrawals > 0 }

// Cluster is a devnet whose replicas are running.
type Cluster struct {
	*devnet.Devnet
	Replicas                 []*devnet.Process
	Proposer, Prover, Bridge *devnet.Process
	// URLs holds the public API of each replica.
	URLs                []string
	TLS                 *tls.Config
	Sequencer, Executor *protocol.Signer
	// InitialTerm is the Raft term in which all replicas first were ready.
	InitialTerm protocol.Uint64

	// lifetime closes the clients and the proxies.
	lifetime context.Context
	cancel   context.CancelFunc
	// killed holds the processes whose exit is expected.
	killed sync.Map
	// peerProxies holds the proxies of the links from and to each replica.
	peerProxies map[*devnet.Process][]*tcpproxy.Proxy
}

// Start generates a deployment and returns once its replicas are ready.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	flags := options.listInitFlags()
	earlierBlocks, err := options.continueEarlierBlocks(ctx, flags)
	if err != nil {
		return nil, err
	}
	network, err := options.initializeDevnet(ctx, flags)
	if err != nil {
		return nil, err
	}
	return newCluster(ctx, network, func(c *Cluster) error {
		for _, replica := range c.Replicas {
			if options.ReplicaProcessors > 0 {
				replica.Environment = append(replica.Environment, fmt.Sprint("GOMAXPROCS=", options.ReplicaProcessors))
			}
		}
		c.confineHosts(options.ListHosts(), options.HostCores)
		if !options.HasRollup {
			if err := c.DisableRootChecks(); err != nil {
				return err
			}
		}
		if !options.HasPrivateListeners {
			if err := c.usePublicListeners(); err != nil {
				return err
			}
		}
		if options.HasPeerProxies || options.ReplicaRoundTrip > 0 {
			if err := c.proxyLinks(options.ReplicaRoundTrip); err != nil {
				return err
			}
		}
		if options.SealsOwnEpochs() {
			if err := c.prepareSequencing(ctx, &options, earlierBlocks); err != nil {
				return err
			}
		}
		return c.StartServices(ctx, deployment.Node)
	})
}

const testMarkerName = "no-real-funds"

// Attach returns the running deployment that `arbiter init` wrote to directory, which must still hold all keys.
// The cluster's processes are never started or signalled. A benchmark deposits bonds that nobody has paid, so the
// directory must have the file testMarkerName, which no command writes.
func Attach(ctx context.Context, directory string) (*Cluster, error) {
	if _, err := os.Stat(filepath.Join(directory, testMarkerName)); err != nil {
		return nil, fmt.Errorf("a benchmark deposits bonds that nobody has paid; if %s holds no real funds, "+
			"create the empty file %s in it: %w", directory, testMarkerName, err)
	}
	network, err := devnet.Attach(directory)
	if err != nil {
		return nil, err
	}
	if network.Custodian == nil || len(network.GetInstances(deployment.Prover)) == 0 {
		return nil, errors.Join(fmt.Errorf("%s needs a custodian and a prover", directory), network.Close())
	}
	return newCluster(ctx, network, func(*Cluster) error { return nil })
}

// newCluster takes ownership of network. Its replicas are ready once startReplicas has returned.
func newCluster(ctx context.Context, network *devnet.Devnet, startReplicas func(*Cluster) error) (*Cluster, error) {
	c := &Cluster{
		Devnet: network, Replicas: network.GetProcesses(deployment.Node), URLs: network.GetNetwork().ArbiterURLs,
		Proposer: cmp.Or(network.GetProcesses(deployment.Proposer)...),
		Prover:   cmp.Or(network.GetProcesses(deployment.Prover)...),
		Bridge:   cmp.Or(network.GetProcesses(deployment.Bridge)...),
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	err := c.loadKeys()
	if err == nil {
		err = startReplicas(c)
	}
	if err == nil {
		err = c.readInitialTerm(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) loadKeys() error {
	var sequencerError, executorError, tlsError error
	c.Sequencer, sequencerError = c.GetProcesses(deployment.Rollup, deployment.Sealer)[0].GetKey().Load()
	c.Executor, executorError = c.GetInstances(deployment.Executor)[0].GetKey().Load()
	c.TLS, tlsError = pki.LoadPublicClientConfig(c.GetEndpoints().ArbiterCA)
	return errors.Join(sequencerError, executorError, tlsError)
}

// proxyLinks makes the replicas dial each other through one proxy per ordered pair.
func (c *Cluster) proxyLinks(roundTrip time.Duration) (err error) {
	c.peerProxies = map[*devnet.Process][]*tcpproxy.Proxy{}
	for _, source := range c.Replicas {
		addresses := map[string]string{}
		for _, target := range c.Replicas {
			proxy, err := tcpproxy.Listen(deployment.Loopback+":0", target.PeerAddress)
			if err != nil {
				return err
			}
			context.AfterFunc(c.lifetime, func() { _ = proxy.Close() })
			proxy.SetDelay(roundTrip / 2)
			addresses[target.Name] = proxy.Address()
			c.peerProxies[source] = append(c.peerProxies[source], proxy)
			c.peerProxies[target] = append(c.peerProxies[target], proxy)
		}
		err = errors.Join(err, editConfig(source, func(keys map[string]any) { keys["peers"] = addresses }))
	}
	return err
}

// ListPeerProxies returns the proxies of the links from and to replica. It needs Options.HasPeerProxies.
func (c *Cluster) ListPeerProxies(replica *devnet.Process) []*tcpproxy.Proxy {
	return c.peerProxies[replica]
}

// IsolateReplica silently blocks all traffic between replica and its peers. It needs Options.HasPeerProxies.
func (c *Cluster) IsolateReplica(replica *devnet.Process) {
	for _, proxy := range c.peerProxies[replica] {
		proxy.SetBlocked(true)
	}
}

func (c *Cluster) readInitialTerm(ctx context.Context) error {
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

// KillProcesses is KillProcess for several at once.
func (c *Cluster) KillProcesses(processes []*devnet.Process) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() { c.KillProcess(process) })
	}
	group.Wait()
}

// CheckProcesses returns an error for each process that has exited by itself.
func (c *Cluster) CheckProcesses() (err error) {
	for _, process := range slices.Concat(c.Processes, c.Workers) {
		if _, isKilled := c.killed.Load(process); process.GetPID() != 0 && !process.IsRunning() && !isKilled {
			err = errors.Join(err, process.DescribeExit())
		}
	}
	return err
}

// Close kills the processes and closes the clients.
func (c *Cluster) Close() {
	c.cancel()
	c.KillProcesses(c.Workers)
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
