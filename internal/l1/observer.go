package l1

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	observerInterval = time.Second
	observerTimeout  = 15 * time.Second
	// maxDeliveryBlockCount is five times the number of blocks that a root normally needs at most.
	maxDeliveryBlockCount = 10
)

// ObserverOptions configures an Observer.
type ObserverOptions struct {
	Locator *Locator
	// MinPortalBalance is the balance at which the portal counts as underfunded. Zero means a tenth of its peak
	// balance, which the file at PeakBalancePath keeps.
	MinPortalBalance protocol.Amount
	PeakBalancePath  string
	// GetResolvedEpoch returns the arbiter's last resolved epoch. The goroutine of Observer.Run calls it.
	GetResolvedEpoch func() protocol.Uint64
}

// Observer follows whether roots reach the portal and whether the portal pays, and exports the result as metrics.
type Observer struct {
	options ObserverOptions
	poller  *service.Poller
	// status is replaced, and never modified.
	status   atomic.Pointer[protocol.L1Status]
	problems *prometheus.GaugeVec
	balance  prometheus.Gauge

	// The other fields belong to Run. headHash is the block of the last complete read.
	headHash protocol.Hash
	// waitingEpoch is the first resolved epoch that L1 lacks, or 0. It has been that since the block waitingSince.
	waitingEpoch protocol.Uint64
	waitingSince uint64
	peak         peakTracker
}

// NewObserver returns an observer that reports L1Unavailable until its first read.
func NewObserver(options ObserverOptions, runtime *service.Runtime) *Observer {
	o := &Observer{options: options}
	o.peak.file = statefile.File[peakBalance]{
		FS: runtime.FS, Path: options.PeakBalancePath, OnDamage: statefile.Recompute, Logger: runtime.Logger,
	}
	o.poller = service.NewPoller(service.PollerOptions{
		Task: "observing L1", Logger: runtime.Logger, Interval: observerInterval, Timeout: observerTimeout,
	}, o.runRound)
	o.problems = promauto.With(runtime.Registry).NewGaugeVec(prometheus.GaugeOpts{
		Name: "arbiter_l1_problem",
		Help: "1 while this kind of problem keeps roots from the portal or stops its payments.",
	}, []string{"kind"})
	o.balance = promauto.With(runtime.Registry).NewGauge(prometheus.GaugeOpts{
		Name: "arbiter_l1_portal_balance_ether", Help: "ETH from which the portal pays withdrawals.",
	})
	o.publishStatus(protocol.L1Status{Problems: newProblem(protocol.L1Unavailable, "L1 has not been read yet")})
	return o
}

// Run reads L1 once per block until ctx ends.
func (o *Observer) Run(ctx context.Context) error { return o.poller.Run(ctx) }

// GetStatus returns the latest result, which the caller must not modify. It is safe for concurrent use.
func (o *Observer) GetStatus() *protocol.L1Status { return o.status.Load() }

// GetWithdrawalState is Contracts.GetWithdrawalState. It is safe for concurrent use.
func (o *Observer) GetWithdrawalState(ctx context.Context, hash protocol.Hash) (WithdrawalState, error) {
	contracts, err := o.options.Locator.GetContracts(ctx)
	if err != nil {
		return WithdrawalState{}, err
	}
	return contracts.GetWithdrawalState(ctx, hash)
}

func (o *Observer) runRound(ctx context.Context) error {
	err := o.readStatus(ctx)
	if err != nil {
		o.headHash = protocol.Hash{}
		status := *o.GetStatus()
		// The status is public, so it omits the error, which names the L1 node. The poller logs it.
		status.Problems = newProblem(protocol.L1Unavailable, "the L1 node fails or lags, or lacks the contracts")
		o.publishStatus(status)
	}
	return err
}

func (o *Observer) readStatus(ctx context.Context) error {
	head, err := o.options.Locator.Client.GetHead(ctx)
	if err != nil {
		return err
	}
	if err := CheckHeadAge(head); err != nil || head.Hash() == o.headHash {
		return err
	}
	contracts, err := o.options.Locator.RefreshContracts(ctx)
	if err != nil {
		return err
	}
	minBalance, err := o.getMinBalance(ctx, contracts)
	if err != nil {
		return err
	}
	status, err := contracts.GetStatus(ctx, minBalance)
	if err != nil {
		return err
	}
	status.Problems = append(status.Problems, o.findDelay(status, head.Number.Uint64())...)
	o.headHash = head.Hash()
	o.publishStatus(status)
	return nil
}

func (o *Observer) getMinBalance(ctx context.Context, contracts *Contracts) (protocol.Amount, error) {
	if !o.options.MinPortalBalance.IsZero() {
		return o.options.MinPortalBalance, nil
	}
	balance, err := contracts.GetPortalBalance(ctx)
	if err != nil {
		return protocol.Amount{}, err
	}
	return o.peak.computeMinBalance(contracts.Portal.Address, balance), nil
}

func (o *Observer) findDelay(status protocol.L1Status, headNumber uint64) []protocol.L1Problem {
	nextEpoch := status.RelayedEpoch + 1
	switch {
	case o.options.GetResolvedEpoch() < nextEpoch || status.HasProblem(protocol.L1NotAttached):
		o.waitingEpoch = 0
	case o.waitingEpoch != nextEpoch:
		o.waitingEpoch = nextEpoch
		o.waitingSince = headNumber
	case headNumber >= o.waitingSince+maxDeliveryBlockCount:
		return newDelayProblem(nextEpoch, o.waitingSince)
	}
	return nil
}

func newDelayProblem(epoch protocol.Uint64, firstBlock uint64) []protocol.L1Problem {
	return newProblem(protocol.L1RootsDelayed,
		"no relayer has delivered the root of epoch %d, which has waited since L1 block %d", epoch, firstBlock)
}

// WaitForDelivery applies the Observer's rule once. It returns nothing if L1 has resolvedEpoch or receives another
// root, and L1RootsDelayed if maxDeliveryBlockCount blocks pass first.
func (c *Contracts) WaitForDelivery(ctx context.Context, resolvedEpoch protocol.Uint64) ([]protocol.L1Problem, error) {
	var waitingEpoch, firstBlock uint64
	for {
		head, err := c.Client.GetHead(ctx)
		if err != nil {
			return nil, err
		}
		nextEpoch, readError := Read(ctx, c.Relay.AtBlock(head.Number),
			bindings.Relay.PackNextEpoch(), bindings.Relay.UnpackNextEpoch)
		switch err := CheckHeadAge(head); {
		case readError != nil || nextEpoch > uint64(resolvedEpoch):
			return nil, readError
		case err != nil:
			return nil, err
		case waitingEpoch == 0:
			waitingEpoch = nextEpoch
			firstBlock = head.Number.Uint64()
		case nextEpoch > waitingEpoch:
			return nil, nil
		case head.Number.Uint64() >= firstBlock+maxDeliveryBlockCount:
			return newDelayProblem(protocol.Uint64(waitingEpoch), firstBlock), nil
		}
		if !service.Sleep(ctx, observerInterval) {
			return nil, fmt.Errorf("wait for the root of epoch %d on L1: %w", waitingEpoch, context.Cause(ctx))
		}
	}
}

func (o *Observer) publishStatus(status protocol.L1Status) {
	o.status.Store(&status)
	for _, kind := range protocol.L1ProblemKinds {
		var value float64
		if status.HasProblem(kind) {
			value = 1
		}
		o.problems.WithLabelValues(string(kind)).Set(value)
	}
	balanceWei, _ := ToWei(status.PortalBalance).Float64()
	o.balance.Set(balanceWei / params.Ether)
}
