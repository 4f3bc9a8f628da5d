package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/harness/withdrawalload"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	maxWithdrawalCount = 4_000_000
	// The epoch has room for withdrawalsPerBlock in each block, which is a quarter of a block's capacity, and lasts
	// long enough for a load of minWithdrawalRate a second. It ends at once after the load.
	withdrawalsPerBlock = 256
	minWithdrawalRate   = 2000
	// holdPerWithdrawal stands for the two hours in which a bridge normally reads an epoch's withdrawals.
	holdPerWithdrawal = 100 * time.Microsecond
	// laterEpochInterval spaces the roots whose delay during the payment is measured.
	laterEpochInterval  = 2 * time.Second
	paymentPollInterval = 10 * time.Millisecond
	// bridgeReadTimeout keeps a frozen bridge from delaying the reads of the others.
	bridgeReadTimeout = time.Second
	// checkedBalanceCount is the number of targets whose balance is read from each bridge.
	checkedBalanceCount = 2000
)

// deriveWithdrawalEpoch sizes the first epoch and the hold for the withdrawals.
func (s *Scenario) deriveWithdrawalEpoch() {
	if s.Withdrawals == 0 {
		return
	}
	if !s.IsFullSize {
		s.BlocksPerEpoch = cmp.Or(s.BlocksPerEpoch, (2+s.Withdrawals/withdrawalsPerBlock/s.Segments)*s.Segments)
	}
	s.EpochInterval += time.Duration(s.Withdrawals) * time.Second / minWithdrawalRate
	s.ExtraHold = time.Duration(s.Withdrawals) * holdPerWithdrawal
}

// startWithdrawals fills the first epoch with withdrawals, and then lets the chain continue with short epochs.
func (r *runner) startWithdrawals(ctx context.Context) (err error) {
	funder, err := r.cluster.GetAdminKey(deployment.UserKey).Load()
	if err != nil {
		return err
	}
	var urls []string
	for _, node := range r.cluster.GetProcesses(deployment.Rollup) {
		urls = append(urls, node.GetRPCURL())
	}
	start := time.Now()
	r.withdrawals, err = withdrawalload.Run(ctx, withdrawalload.Options{
		URLs: urls, ChainID: r.cluster.Domain.ChainID, Funder: funder, Seed: r.Seed, Count: r.Withdrawals,
	})
	if err != nil {
		return fmt.Errorf("start the withdrawals; raise --epoch-interval if their epoch has ended: %w", err)
	}
	r.report.WithdrawalsStartedPerSecond = int(float64(r.Withdrawals) / time.Since(start).Seconds())
	if err := r.confirmUnsealed(ctx); err != nil {
		return err
	}
	return r.cluster.ContinueChain(ctx, laterEpochInterval)
}

// payer is a bridge whose payments the run follows.
type payer struct {
	*devnet.Process
	client *bridge.Client
	// status is the last one that was read.
	status bridge.Status
}

func (p *payer) countPaid() int {
	return int(p.status.ReleaseCount - p.status.HeldCount - p.status.UnpaidCount - p.status.UncreditedCount)
}

// paymentRun measures the payment of the first epoch, whose root has reached a bridge.
type paymentRun struct {
	*runner
	// payers omits a bridge that is frozen.
	payers  []*payer
	holdEnd time.Time
	// rootTimes holds when all payers had each root that they have accepted after holdEnd.
	rootTimes map[protocol.Uint64]time.Time
}

func (r *runner) measurePayments(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout+4*r.ExtraHold)
	defer cancel()
	run := &paymentRun{runner: r, rootTimes: map[protocol.Uint64]time.Time{}}
	for _, step := range []func(context.Context) error{
		run.waitForHold, run.waitForPayments, run.reportRootDelays, run.verifyReleases,
	} {
		if err := step(ctx); err != nil {
			r.violations.Addf("the payment of the withdrawals cannot be verified: %v", err)
			return
		}
	}
}

// waitForHold returns at the earliest time at which a bridge's hold can have ended.
func (p *paymentRun) waitForHold(ctx context.Context) error {
	for _, process := range p.cluster.GetProcesses(deployment.Bridge) {
		connection, err := bridge.NewClient(process.GetRPCURL())
		if err != nil {
			return err
		}
		p.payers = append(p.payers, &payer{Process: process, client: connection})
	}
	p.removeFrozenPayers()
	p.holdEnd = time.Now()
	for {
		readTime, holdLeft := time.Now(), maxDuration
		for _, source := range p.payers {
			root, err := source.client.WaitForRoot(ctx, p.firstEpoch)
			if err != nil {
				return err
			}
			holdLeft = min(holdLeft, time.Duration(root.HoldLeftMs)*time.Millisecond)
		}
		if holdLeft == 0 {
			return nil
		}
		p.holdEnd = readTime.Add(holdLeft)
		service.Sleep(ctx, min(holdLeft, time.Second))
	}
}

func (p *paymentRun) removeFrozenPayers() {
	p.payers = slices.DeleteFunc(p.payers, func(source *payer) bool {
		return slices.Contains(p.frozen, source.Process)
	})
}

// waitForPayments returns once every running bridge has credited all withdrawals.
func (p *paymentRun) waitForPayments(ctx context.Context) error {
	replicas, bridges := p.cluster.Replicas, p.cluster.GetProcesses(deployment.Bridge)
	replicaUsage, bridgeUsage := cluster.CombineUsage(replicas), cluster.CombineUsage(bridges)
	var acceptedEpoch protocol.Uint64
	err := service.WaitUntil(ctx, paymentPollInterval, func() error {
		paidCount, epoch, err := p.readProgress(ctx)
		if err != nil {
			return err
		}
		for ; acceptedEpoch != 0 && acceptedEpoch < epoch; acceptedEpoch++ {
			p.rootTimes[acceptedEpoch+1] = time.Now()
		}
		acceptedEpoch, p.report.WithdrawalsPaid = epoch, paidCount
		if p.LoseHost && len(p.frozen) == 0 && 2*paidCount >= p.Withdrawals {
			err = p.freezeHostAt(ctx, time.Now())
			p.removeFrozenPayers()
		}
		if paidCount < p.Withdrawals {
			return fmt.Errorf("a bridge has paid %d of %d", paidCount, p.Withdrawals)
		}
		return err
	})
	p.report.HoldToLastPaymentMs = measure.ToMilliseconds(time.Since(p.holdEnd))
	p.report.PaymentReplicaCPUSeconds = getCPUSecondsSince(replicaUsage, replicas)
	p.report.PaymentBridgeCPUSeconds = getCPUSecondsSince(bridgeUsage, bridges)
	return err
}

func getCPUSecondsSince(earlier devnet.Usage, processes []*devnet.Process) float64 {
	return float64((cluster.CombineUsage(processes).CPUTime - earlier.CPUTime).Milliseconds()) / 1000
}

// readProgress returns the lowest number of payments and the lowest accepted epoch among the payers.
func (p *paymentRun) readProgress(ctx context.Context) (paidCount int, epoch protocol.Uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, bridgeReadTimeout)
	defer cancel()
	for index, source := range p.payers {
		if source.status, err = source.client.GetStatus(ctx); err != nil {
			return 0, 0, err
		}
		if index == 0 {
			paidCount, epoch = source.countPaid(), source.status.Epoch
		}
		paidCount, epoch = min(paidCount, source.countPaid()), min(epoch, source.status.Epoch)
	}
	return paidCount, epoch, nil
}

// reportRootDelays measures from the deadline of each root that was due during the payment until all payers had it.
func (p *paymentRun) reportRootDelays(ctx context.Context) error {
	for epoch, acceptedTime := range p.rootTimes {
		root, err := p.payers[0].client.GetRoot(ctx, epoch)
		if err != nil {
			return err
		}
		claim, err := p.lastRound.waitForClaim(ctx, root.ClaimID)
		if err != nil {
			return err
		}
		deadline := p.recorder.estimateLocalTime(claim.DeadlineMs)
		if deadline.After(p.holdEnd) {
			delayMs := measure.ToMilliseconds(acceptedTime.Sub(deadline))
			p.report.MaxRootDelayDuringPaymentMs = max(p.report.MaxRootDelayDuringPaymentMs, delayMs)
			p.report.RootsDuringPayment++
		}
	}
	return nil
}

// verifyReleases compares the arbiter's list with the withdrawals, and then a sample of each bridge's balances.
func (p *paymentRun) verifyReleases(ctx context.Context) error {
	type payment struct {
		target protocol.Address
		value  protocol.Amount
	}
	missingCounts, balances := map[payment]int{}, map[protocol.Address]protocol.Amount{}
	for _, withdrawal := range p.withdrawals {
		missingCounts[payment{withdrawal.Target, withdrawal.Value}]++
		balances[withdrawal.Target], _ = balances[withdrawal.Target].Add(withdrawal.Value)
	}
	isListed := map[protocol.Hash]bool{}
	for release, err := range client.IterateItems(ctx, p.custodian.GetPackedReleases, 1) {
		if err != nil {
			return err
		}
		key := payment{release.Target, release.Value}
		if missingCounts[key]--; missingCounts[key] < 0 || isListed[release.WithdrawalHash] {
			return fmt.Errorf("release %d matches no unpaid withdrawal", release.Number)
		}
		isListed[release.WithdrawalHash] = true
	}
	if len(isListed) != p.Withdrawals {
		return fmt.Errorf("the arbiter lists %d releases, expected %d", len(isListed), p.Withdrawals)
	}
	// The sample follows the traffic, so it has the busiest targets and many others.
	for index := 0; index < p.Withdrawals; index += max(1, p.Withdrawals/checkedBalanceCount) {
		target := p.withdrawals[index].Target
		for _, source := range p.payers {
			balance, err := source.client.GetBalance(ctx, target)
			if err != nil || balance != balances[target] {
				return cmp.Or(err,
					fmt.Errorf("%s has paid %s to %s, expected %s", source.Name, balance, target, balances[target]))
			}
		}
	}
	return nil
}
