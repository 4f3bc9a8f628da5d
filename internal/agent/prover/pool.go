package prover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

var (
	errNoExecutor   = errors.New("no executor is usable")
	errNotChecked   = errors.New("the first health check has not finished")
	errWrongReceipt = errors.New("the receipt does not state the job's transition")
)

// executorClient is the methods of executor.Client that the pool uses.
type executorClient interface {
	GetInfo(ctx context.Context) (executor.Info, error)
	Prove(ctx context.Context, job executor.Job) (protocol.Receipt, error)
	Close() error
}

// member is one executor. The pool's mutex guards the fields after client.
type member struct {
	address string
	client  executorClient

	info executor.Info
	// err is why the executor gets no jobs, or nil.
	err      error
	jobCount int
	// failureCount counts the failed jobs since the last finished one.
	failureCount int
}

// pool runs jobs on the usable executors. It is safe for concurrent use.
type pool struct {
	config          *Config
	domain          *protocol.Domain
	logger          *slog.Logger
	members         []*member
	capacityChanged chan struct{}

	mutex sync.Mutex
	// wasUsable is set once any executor has passed a health check.
	wasUsable bool
}

func newPool(config *Config, domain *protocol.Domain, logger *slog.Logger) *pool {
	return &pool{config: config, domain: domain, logger: logger, capacityChanged: make(chan struct{}, 1)}
}

func (p *pool) dialExecutors() error {
	identity, err := p.config.TLS.Load(pki.RoleProver)
	if err != nil {
		return err
	}
	for _, address := range p.config.Executors {
		client, err := executor.NewClient(address, identity)
		if err != nil {
			return fmt.Errorf("executor %s: %w", address, err)
		}
		p.addMember(address, client)
	}
	return nil
}

func (p *pool) addMember(address string, client executorClient) {
	p.members = append(p.members, &member{address: address, client: client, err: errNotChecked})
}

func (p *pool) close() {
	for _, m := range p.members {
		_ = m.client.Close()
	}
}

func (p *pool) getCapacity() (capacity schedule.Capacity) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, m := range p.members {
		capacity.ProofTime = max(capacity.ProofTime, m.info.ProofCost)
		if m.err == nil {
			capacity.SlotCount += m.info.Slots
		}
	}
	return capacity
}

// getErrors returns one error per unusable executor.
func (p *pool) getErrors() (errs []error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, m := range p.members {
		if m.err != nil {
			errs = append(errs, fmt.Errorf("executor %s: %w", m.address, m.err))
		}
	}
	return errs
}

func (p *pool) checkReadiness() error {
	if errs := p.getErrors(); len(errs) == len(p.members) {
		return errors.Join(errs...)
	}
	return nil
}

// computeReceipt runs a job on one executor and verifies the result.
func (p *pool) computeReceipt(ctx context.Context, job *schedule.Job) (*protocol.Receipt, error) {
	jobCtx, cancel := context.WithTimeout(ctx, time.Duration(p.config.JobTimeout))
	defer cancel()
	m := p.acquireSlot()
	if m == nil {
		return nil, errNoExecutor
	}
	receipt, err := m.client.Prove(jobCtx, executor.Job{
		Epoch: job.Epoch, Segment: job.Segment, InputsRoot: job.InputsRoot, PreRoot: job.PreRoot, Beneficiary: p.config.RewardAddress,
	})
	if err == nil {
		err = p.verifyReceipt(job, &receipt)
	}
	p.releaseSlot(m, err, ctx.Err() != nil)
	if err != nil {
		return nil, fmt.Errorf("epoch %d segment %d on executor %s: %w", job.Epoch, job.Segment, m.address, err)
	}
	return &receipt, nil
}

func (p *pool) verifyReceipt(job *schedule.Job, receipt *protocol.Receipt) error {
	if !job.IsProvenBy(receipt) || receipt.Beneficiary != p.config.RewardAddress {
		return fmt.Errorf("%w: it has postRoot %s, and the rollup node has %s", errWrongReceipt, receipt.PostRoot, job.PostRoot)
	}
	return p.domain.VerifyReceipt(receipt)
}

// acquireSlot returns nil if no executor is usable. Among those with a free slot it prefers the fewest failures, so
// that an executor that passes health checks but fails jobs doesn't get the most urgent job again and again.
// All slots can look busy for a moment, while a cancelled job has not returned yet.
func (p *pool) acquireSlot() (best *member) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	getRank := func(m *member) []int {
		load := m.jobCount - m.info.Slots
		return []int{max(load, -1), m.failureCount, load}
	}
	for _, m := range p.members {
		if m.err == nil && (best == nil || slices.Compare(getRank(m), getRank(best)) < 0) {
			best = m
		}
	}
	if best != nil {
		best.jobCount++
	}
	return best
}

// releaseSlot frees a slot. After a failure the executor gets no new job until its next health check passes.
func (p *pool) releaseSlot(m *member, err error, isCancelled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m.jobCount--
	if err == nil {
		m.failureCount = 0
	} else if !isCancelled {
		m.failureCount++
		p.setError(m, err)
	}
}
