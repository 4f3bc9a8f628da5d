// Package l1chaos is `arbiter-bench chaos --l1`. It injects faults into a deployment's L1 while withdrawals and bonds
// are in flight, and then checks the ETH on L1, the delay of each root and of each automatic payment, the
// relayers' fees and the finalizers' gas.
package l1chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/agent/monitor"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/internal/relayer"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

const (
	pollInterval = 50 * time.Millisecond
	// setupTimeout is reached only by a deployment that hangs.
	setupTimeout     = 5 * time.Minute
	backlogRootCount = 200
	// maxSettlementBlockCount bounds the wait for what is in flight after the last fault.
	maxSettlementBlockCount = 120
)

// Options configures a run.
type Options struct {
	// Binary and GethBinary are the paths of the programs. Directory is empty.
	Binary, GethBinary, Directory string
	Seed                          uint64
	ReplicaCount                  int
	// Duration is the least time for which faults are injected.
	Duration time.Duration
	// BlockTime is at least a second, because timestamps are whole seconds.
	BlockTime time.Duration
	// FaultKinds defaults to ListFaultKinds.
	FaultKinds []string
	Logger     *slog.Logger
}

// run is one deployment. The goroutine of Run builds its blocks and injects its faults.
type run struct {
	*devnet.Devnet
	options Options
	random  *rand.Rand
	rollup  *opstack.Client
	// proxyURL serves interceptRequest. nodeFault is nil while that node works.
	proxyURL  string
	nodeFault atomic.Pointer[geth.Interceptor]
	builder   *builder
	// outages are the blocks in which a fault kept every root from L1.
	outages []blockRange
	// resolutionHeads[epoch] is L1's head when the epoch's certified root was first served. Only followRoots writes it,
	// and it is read after that has returned.
	resolutionHeads map[protocol.Uint64]uint64
	// automatic belongs to the workload until that has ended.
	automatic automaticLoad
	report    Report
}

// Run returns an error only if the run could not be completed.
func Run(ctx context.Context, options Options) (_ Report, err error) {
	if len(options.FaultKinds) == 0 {
		options.FaultKinds = ListFaultKinds()
	}
	if err := options.validate(); err != nil {
		return Report{}, err
	}
	r := &run{
		options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), resolutionHeads: map[protocol.Uint64]uint64{},
		report: Report{Violations: []string{}, FaultsInjected: map[string]int{}},
	}
	r.Devnet, err = devnet.Open(options.Binary, options.Directory, options.newDeployment())
	if err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	if err := r.StartL1(ctx, options.GethBinary); err != nil {
		return Report{}, err
	}
	proxy := geth.StartProxy(r.L1.URL, r.interceptRequest)
	defer proxy.Close()
	r.proxyURL = proxy.URL
	r.rollup, err = opstack.NewFailoverClient(r.GetNetwork().GetRollupURLs(), &r.Domain.Genesis)
	if err != nil {
		return Report{}, err
	}
	defer r.rollup.Close()
	for _, phase := range []func(context.Context) error{
		r.startServices, r.createBacklog, r.deliverBacklog, r.runFaultsUnderLoad, r.checkPause, r.checkChain,
	} {
		if err := phase(ctx); err != nil {
			return Report{}, err
		}
	}
	return r.report, nil
}

func (o Options) validate() error {
	for _, kind := range o.FaultKinds {
		if faults[kind] == nil {
			return fmt.Errorf("unknown L1 fault kind %q, expected one of %v", kind, ListFaultKinds())
		}
	}
	return config.CheckRange("the L1 block time",
		config.Duration(o.BlockTime), config.Duration(time.Second), config.Duration(30*time.Second))
}

func (o Options) newDeployment() deployment.Options {
	options := devnet.DefaultOptions()
	options.Counts[deployment.Node] = o.ReplicaCount
	options.Counts[deployment.Relayer] = 2
	options.Counts[deployment.Finalizer] = 2
	options.Genesis.BlocksPerEpoch = 20
	options.Genesis.BlocksPerSegment = 10
	options.Genesis.Window = config.Duration(time.Second)
	options.Rollup.EpochInterval = config.Duration(40 * time.Millisecond) // createBacklog then raises it.
	devnet.EnableL1(&options)
	return options
}

// startServices starts what resolves epochs, and puts every service's L1 behind the proxy.
func (r *run) startServices(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	err := errors.Join(
		editConfigs(r, deployment.Node, func(c *node.Config) { c.L1URL = r.proxyURL }),
		editConfigs(r, deployment.Monitor, func(c *monitor.Config) { c.L1URL = r.proxyURL }),
		editConfigs(r, deployment.Relayer, func(c *relayer.Config) { c.L1URL = r.proxyURL }),
		r.configureFinalizers(),
	)
	if err == nil {
		err = r.Start(ctx, deployment.Node)
	}
	if err != nil {
		return err
	}
	// The rollup seals quickly at first, so the proposer must not wait for its bond after the rollup's start.
	for _, proposer := range r.GetProcesses(deployment.Proposer) {
		if err := r.DepositBond(ctx, proposer.Signer); err != nil {
			return err
		}
	}
	return r.Start(ctx, deployment.Rollup, deployment.Proposer)
}

func editConfigs[C any, P interface {
	*C
	config.Validator
}](r *run, name deployment.Service, edit func(*C)) (err error) {
	for _, instance := range r.GetInstances(name) {
		err = errors.Join(err, deployment.EditConfig[C, P](instance, edit))
	}
	return err
}

// createBacklog lets backlogRootCount epochs resolve, and then slows the rollup to about two epochs in three blocks.
func (r *run) createBacklog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := r.waitForSummary(ctx,
		func(s protocol.Summary) bool { return s.SealedEpoch >= backlogRootCount }); err != nil {
		return err
	}
	// The interval is no multiple of the block time, so that roots resolve at every phase of a block.
	interval := config.Duration(r.options.BlockTime * 137 / 100)
	err := editConfigs(r, deployment.Rollup, func(c *rollup.Config) { c.EpochInterval = interval })
	for _, process := range r.GetProcesses(deployment.Rollup) {
		err = errors.Join(err, process.Stop())
	}
	if err != nil {
		return err
	}
	if err := r.Start(ctx, deployment.Rollup, deployment.Monitor); err != nil {
		return err
	}
	return r.waitForSummary(ctx, func(s protocol.Summary) bool { return s.ResolvedEpoch >= backlogRootCount })
}

func (r *run) waitForSummary(ctx context.Context, isDone func(protocol.Summary) bool) error {
	return service.WaitUntil(ctx, pollInterval, func() error {
		summary, err := r.Client.GetSummary(ctx)
		if err == nil && !isDone(summary) {
			return fmt.Errorf("epoch %d is sealed and epoch %d resolved", summary.SealedEpoch, summary.ResolvedEpoch)
		}
		return err
	})
}

// deliverBacklog takes the block production over, and starts the relayers on a chain with no other traffic.
func (r *run) deliverBacklog(ctx context.Context) error {
	r.L1.SetSchedule(geth.Schedule{})
	owner, err := r.GetAdminKey(deployment.L1OwnerKey).Load()
	if err != nil {
		return err
	}
	r.builder, err = newBuilder(ctx, r.L1.L1Chain, owner, r.options.BlockTime)
	if err != nil {
		return err
	}
	r.builder.batcher = r.L1.Contracts.BindBatcher().Address
	for _, process := range r.GetProcesses(deployment.Relayer) {
		if err := process.Start(); err != nil {
			return err
		}
	}
	start := r.builder.headNumber.Load()
	err = r.builder.buildUntil(ctx, func() error {
		progress, err := r.L1.Contracts.GetProgress(ctx, nil)
		if err == nil && progress.NextEpoch <= backlogRootCount {
			return fmt.Errorf("the backlog is delivered only up to epoch %d", progress.NextEpoch-1)
		}
		return err
	})
	r.report.BacklogBlocks = r.builder.headNumber.Load() - start
	return err
}

// runFaultsUnderLoad injects the faults while the users work, and checks their ETH once they have finished.
func (r *run) runFaultsUnderLoad(ctx context.Context) error {
	users, err := newWorkload(ctx, r)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result atomic.Pointer[error]
	group.Go(func() { r.followRoots(ctx) })
	group.Go(func() { result.Store(new(users.runUsers(ctx))) })
	if err := r.injectFaults(ctx); err != nil {
		return err
	}
	users.isEnding.Store(true)
	err = r.builder.buildUntil(ctx, func() error {
		if result.Load() == nil {
			return errors.New("a withdrawal or a bond is still in flight")
		}
		return nil
	})
	cancel()
	group.Wait()
	if err := errors.Join(err, *result.Load()); err != nil {
		r.report.addViolation("the users did not finish: %v", err)
	}
	return users.checkBalances(context.WithoutCancel(ctx))
}

func (r *run) followRoots(ctx context.Context) {
	for epoch := protocol.Uint64(backlogRootCount + 1); ctx.Err() == nil; {
		if root, _ := r.Client.GetRoot(ctx, epoch); root == nil {
			service.Sleep(ctx, pollInterval/5)
			continue
		}
		r.resolutionHeads[epoch] = r.builder.headNumber.Load()
		epoch++
	}
}
