package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/junk"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// hostLossLead is the production time of the blocks that the epoch still lacks when a host is lost before the seal.
const hostLossLead = time.Second

// startHosts starts every service of a deployment on several hosts, and returns once that has sealed all its epochs.
func (r *runner) startHosts(ctx context.Context) error {
	if r.CountEarlierBlocks() > 0 {
		guardian, err := r.cluster.ImportNoReleases(ctx)
		if err != nil {
			return err
		}
		r.recorder.senders[guardian] = true
	}
	// No window can start before an agent runs.
	r.sealTimes = slices.Repeat([]time.Time{time.Now()}, r.EpochCount)
	if err := r.cluster.StartServices(ctx, deployment.Services...); err != nil {
		return err
	}
	if err := errors.Join(r.startWorkers(ctx), r.startJunkBeforeSeal(ctx)); err != nil {
		return err
	}
	r.Logger.Info("all services are ready")
	if err := r.confirmUnsealed(ctx); err != nil {
		return err
	}
	if r.Withdrawals > 0 {
		if err := r.startWithdrawals(ctx); err != nil {
			return fmt.Errorf("--withdrawals: %w", err)
		}
	} else if r.LoseHost && r.HostLossDelay == 0 {
		if err := r.freezeHostBeforeSeal(ctx); err != nil {
			return fmt.Errorf("--lose-host: %w", err)
		}
	}
	return r.selectSealedEpochs(ctx)
}

// confirmUnsealed returns an error if the last epoch is sealed. Otherwise it advances that epoch's seal time.
func (r *runner) confirmUnsealed(ctx context.Context) error {
	r.sealTimes[r.EpochCount-1] = time.Now()
	summary, err := r.custodian.GetSummary(ctx)
	if err != nil || summary.SealedEpoch >= r.getLastEpoch() {
		return cmp.Or(err,
			errors.New("the epoch was sealed before the run was ready; raise --epoch-interval or --live-blocks"))
	}
	return nil
}

// startJunkBeforeSeal derives the junk from a random claim, until the round replaces that with the correct one.
func (r *runner) startJunkBeforeSeal(ctx context.Context) error {
	chain := r.cluster.NewGenesisChain()
	chain.AppendEpoch(r.seed.Derive("unsealed").NewHashes(r.Segments))
	receipts := &adversary.ReceiptSigner{
		Domain: r.cluster.Domain, Executor: r.cluster.Executor, Correct: chain.Claims[0],
	}
	return r.updateJunk(ctx, junk.Target{Receipts: receipts, Prover: r.cluster.Prover.Signer})
}

func (r *runner) freezeHostBeforeSeal(ctx context.Context) error {
	rollup, err := connect.NewRollupClient(
		r.cluster.GetNetwork().GetRollupURLs(), r.cluster.GetEndpoints().ArbiterCA, &r.cluster.Domain.Genesis)
	if err != nil {
		return err
	}
	defer rollup.Close()
	blockCount := r.cluster.Domain.BlocksPerEpoch
	leadCount := max(1, protocol.Uint64(hostLossLead*time.Duration(blockCount)/max(r.EpochInterval, hostLossLead)))
	err = service.WaitUntil(ctx, hostLossLead/20, func() error {
		_, err := rollup.GetFinalizedRoot(ctx, r.cluster.Domain.EpochEndBlock(r.getLastEpoch())-leadCount)
		return err
	})
	if err != nil {
		return err
	}
	host, err := r.selectLostHost(ctx)
	if err := cmp.Or(err, r.confirmUnsealed(ctx)); err != nil {
		return err
	}
	// The time of the seal must not depend on this client's failover.
	survivor := slices.IndexFunc(r.cluster.Replicas, func(replica *devnet.Process) bool { return replica.Host != host })
	r.custodian = r.connectClient(survivor, r.cluster.Custodian)
	r.freezeHost(ctx, host)
	return nil
}

// freezeHostAt loses the host during the attack.
func (r *runner) freezeHostAt(ctx context.Context, lossTime time.Time) error {
	host, err := r.selectLostHost(ctx)
	if err == nil && service.Sleep(ctx, time.Until(lossTime)) {
		r.freezeHost(ctx, host)
	}
	return err
}

func (r *runner) selectLostHost(ctx context.Context) (string, error) {
	if r.LostHost > 0 {
		return r.ListHosts()[r.LostHost-1], nil
	}
	leader, err := r.cluster.FindLeader(ctx)
	if err != nil {
		return "", err
	}
	return leader.Host, nil
}

// freezeHost pauses all processes on a host, so that they fall silent without closing a connection.
func (r *runner) freezeHost(ctx context.Context, host string) {
	r.collector.PollSources(ctx)
	for _, process := range r.cluster.Processes {
		if process.Host == host {
			process.Signal(syscall.SIGSTOP)
			r.frozen = append(r.frozen, process)
		}
	}
	r.Logger.Info("froze a host", "host", host)
	r.report.LostHost = host
}
