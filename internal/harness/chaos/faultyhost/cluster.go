package faultyhost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"arbiter/internal/bridge"
	"arbiter/internal/harness/history"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	window = 5 * time.Second
	// proofCost lets the attacker's forged proof arrive before the honest proof against the attacker's claim.
	proofCost = 700 * time.Millisecond
	// waitTimeout is the time after which a deployment counts as stalled.
	waitTimeout   = time.Minute
	retryInterval = 100 * time.Millisecond
	// refusalTimeout is the time for which a request that must never succeed is retried.
	refusalTimeout = 2 * time.Second
)

var hosts = []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"}

// cluster is one deployment. One goroutine owns it.
type cluster struct {
	*devnet.Devnet
	logger *slog.Logger
	report *Report

	// rollup reads directly from the nodes of the honest hosts, which define the correct roots.
	rollup *opstack.Client
	// proxies maps each host to the proxy through which the voters and the agents read its rollup node.
	proxies map[string]*rollupproxy.Proxy
	bridges []*bridge.Client

	// attacker is an identity without a role, and the target of every forged payment. It is never bonded.
	attacker *protocol.Signer
	// forgery is a withdrawal that the rollup does not have, with its proof against forgedRoot.
	forgery    bridge.WithdrawalClaim
	forgedRoot protocol.Hash

	faultKind          string
	lastViolatingFault map[history.Promise]string
	// exposedBonds lists the agents whose bonds the faults so far may cost.
	exposedBonds []*devnet.Process
	// isLogUntrusted is set once a wrong root may resolve.
	isLogUntrusted bool
	// checkedEpoch is the last epoch whose root has been compared.
	checkedEpoch protocol.Uint64
}

// openCluster starts no process. The caller must call close unless it returns an error.
func openCluster(options Options, directory string, report *Report) (*cluster, error) {
	layout := devnet.DefaultOptions()
	layout.SetHosts(hosts)
	layout.Genesis.Window = config.Duration(window)
	layout.Genesis.BlocksPerEpoch = 8
	layout.Genesis.BlocksPerSegment = 2
	layout.Rollup.EpochInterval = config.Duration(time.Second)
	layout.Rollup.Chain.Seed = options.Seed
	layout.Executor.ProofCost = config.Duration(proofCost)
	layout.Bridge.Hold = config.Duration(retryInterval)
	network, err := devnet.Open(options.Binary, directory, layout)
	if err != nil {
		return nil, err
	}
	return &cluster{
		Devnet: network, logger: options.Logger, report: report, proxies: map[string]*rollupproxy.Proxy{},
		attacker: protocol.GenerateSigner(), lastViolatingFault: map[history.Promise]string{},
	}, nil
}

func (c *cluster) start(ctx context.Context) (err error) {
	c.forgery, err = ForgeWithdrawal(c.attacker.Address())
	if err != nil {
		return err
	}
	c.forgedRoot = c.forgery.OutputRootProof.Hash()
	for _, process := range c.GetProcesses(deployment.Bridge) {
		connection, err := bridge.NewClient(process.GetRPCURL())
		if err != nil {
			return err
		}
		c.bridges = append(c.bridges, connection)
	}
	var honestURLs []string
	for _, process := range c.listHonestProcesses(deployment.Rollup) {
		honestURLs = append(honestURLs, process.GetRPCURL())
	}
	c.rollup, err = opstack.NewFailoverClient(honestURLs, &c.Domain.Genesis)
	if err := errors.Join(err, c.insertProxies()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*waitTimeout)
	defer cancel()
	return c.Start(ctx, deployment.Services...)
}

// insertProxies changes only addresses, so each service keeps the nodes that init gave it.
func (c *cluster) insertProxies() error {
	var replacements []string
	for _, process := range c.GetProcesses(deployment.Rollup) {
		proxy, err := rollupproxy.Listen(process.GetRPCURL(), &c.Domain.Genesis)
		if err != nil {
			return err
		}
		c.proxies[process.Host] = proxy
		replacements = append(replacements, process.GetRPCURL(), proxy.URL, "https://"+process.RPCAddress, proxy.URL)
	}
	readers := c.GetProcesses(
		deployment.Node, deployment.Proposer, deployment.Prover, deployment.Monitor, deployment.Bridge)
	for _, process := range readers {
		content, err := os.ReadFile(process.GetConfigPath())
		if err != nil {
			return err
		}
		redirected := strings.NewReplacer(replacements...).Replace(string(content))
		if err := os.WriteFile(process.GetConfigPath(), []byte(redirected), 0o600); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) close() error {
	err := c.Close()
	if c.rollup != nil {
		c.rollup.Close()
	}
	for _, proxy := range c.proxies {
		proxy.Close()
	}
	return err
}

func (c *cluster) isOnFaultyHost(process *devnet.Process) bool {
	return process.Host == c.report.FaultyHost
}

func (c *cluster) listHonestProcesses(services ...deployment.Service) []*devnet.Process {
	return slices.DeleteFunc(c.GetProcesses(services...), c.isOnFaultyHost)
}

// findVictim returns the faulty host's process of one of the services, or another host's if it has none.
func (c *cluster) findVictim(services ...deployment.Service) *devnet.Process {
	processes := c.GetProcesses(services...)
	return processes[max(0, slices.IndexFunc(processes, c.isOnFaultyHost))]
}

func (c *cluster) listBondedAgents() []*devnet.Process {
	return c.GetProcesses(deployment.Proposer, deployment.Prover)
}

// waitUntil repeats check until it returns nil. description names the condition in the error.
func waitUntil(ctx context.Context, description string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	if err := service.WaitUntil(ctx, retryInterval, func() error { return check(ctx) }); err != nil {
		return fmt.Errorf("wait until %s: %w", description, err)
	}
	return nil
}

// settleWithdrawal returns once a new withdrawal is paid, which needs its epoch sealed, resolved and certified.
func (c *cluster) settleWithdrawal(ctx context.Context) error {
	user, err := c.GetAdminKey(deployment.UserKey).Load()
	if err != nil {
		return err
	}
	var included *opstack.IncludedWithdrawal
	err = waitUntil(ctx, "the rollup has a withdrawal", func(ctx context.Context) (err error) {
		included, err = c.rollup.StartWithdrawal(ctx, user, user.Address(), protocol.NewAmount(1))
		return err
	})
	if err != nil {
		return err
	}
	claim := bridge.WithdrawalClaim{Withdrawal: included.Withdrawal, Epoch: c.Domain.EpochOfBlock(included.BlockNumber)}
	return waitUntil(ctx, "an honest withdrawal is paid", func(ctx context.Context) (err error) {
		if c.report.ReleasedWithdrawals%2 == 0 { // Every second withdrawal gets no claim.
			release, err := c.bridges[0].GetRelease(ctx, claim.Withdrawal.Hash())
			if release == nil {
				return cmp.Or(err, errors.New("the bridge has not paid it"))
			}
			c.report.ReleasedWithdrawals++
			return nil
		}
		claim.Proof, err = c.rollup.BuildProof(ctx, claim.Withdrawal.Hash(), c.Domain.EpochEndBlock(claim.Epoch))
		if err != nil {
			return err
		}
		_, err = c.bridges[0].ClaimWithdrawal(ctx, claim)
		if err != nil && protocol.GetReason(err) != bridge.ReasonAlreadyReleased {
			return err
		}
		c.report.ReleasedWithdrawals++
		return nil
	})
}
