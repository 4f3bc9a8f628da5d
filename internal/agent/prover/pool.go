package prover

import (
	"cmp"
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
	errNoExecutor = errors.New("no executor is usable")
	errNotChecked = errors.New("the first health check has not finished")
)

// executorClient is the methods of executor.Client that the pool uses.
type executorClient interface {
	GetInfo(ctx context.Context) (executor.Info, error)
	ProveWithOptions(ctx context.Context, job executor.Job, options executor.ProveOptions) (protocol.Receipt, error)
	Close() error
}

// member is one executor. The pool's mutex guards the fields after client.
type member struct {
	address string
	client  executorClient

	info executor.Info
	// err is why the executor gets no jobs, or nil.
	err error
	// attemptCount counts this prover's calls, and stalledCount those that have a slot and make no progress.
	attemptCount, stalledCount int
	// penaltyEndTime is the time until which other executors are preferred, after this one has failed a job.
	penaltyEndTime time.Time
	// timeout replaces job_timeout once it is longer. It doubles whenever it expires.
	timeout time.Duration
	// jobDuration is a slowly decaying maximum of the durations of the finished jobs.
	jobDuration time.Duration
}

func (m *member) getProofTime() time.Duration { return max(m.info.ProofCost, m.jobDuration) }

// pool runs jobs on the usable executors. It is safe for concurrent use.
type pool struct {
	config *Config
	domain *protocol.Domain
	// getRules returns the rules in force.
	getRules        func() *protocol.Rules
	logger          *slog.Logger
	members         []*member
	capacityChanged chan struct{}

	mutex sync.Mutex
}

func newPool(config *Config, domain *protocol.Domain, getRules func() *protocol.Rules, logger *slog.Logger) *pool {
	return &pool{
		config: config, domain: domain, getRules: getRules, logger: logger, capacityChanged: make(chan struct{}, 1),
	}
}

// dialExecutors authenticates with the prover's certificate, or as a guest with its bonded key if it has none.
func (p *pool) dialExecutors(signer *protocol.Signer) error {
	dial := func(address string) (*executor.Client, error) {
		return executor.NewGuestClient(address, p.domain.GenesisHash, signer)
	}
	if p.config.hasCertificate() {
		identity, err := p.config.TLS.Load(pki.RoleProver)
		if err != nil {
			return err
		}
		dial = func(address string) (*executor.Client, error) { return executor.NewClient(address, identity) }
	}
	for _, address := range p.config.Executors {
		client, err := dial(address)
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

// getCapacity omits executors with a stalled job, unless all have one. The slots that the others free then go to the
// stalled jobs, not to less urgent new ones.
func (p *pool) getCapacity() (capacity schedule.Capacity) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stalledSlotCount := 0
	for _, m := range p.members {
		capacity.ProofTime = max(capacity.ProofTime, m.getProofTime())
		switch {
		case m.err != nil:
		case m.stalledCount > 0:
			stalledSlotCount += m.info.Slots
		default:
			capacity.SlotCount += m.info.Slots
		}
	}
	capacity.SlotCount = cmp.Or(capacity.SlotCount, stalledSlotCount)
	return capacity
}

func (p *pool) notifyCapacityChange() {
	select {
	case p.capacityChanged <- struct{}{}:
	default:
	}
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

// acquireMember returns the best usable executor for a segment that is not in excluded, or nil.
// That is the first in the segment's ring that this prover has not filled and that has no penalty.
func (p *pool) acquireMember(segment protocol.Uint64, excluded []*member) *member {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ring := slices.DeleteFunc(p.listRing(segment), func(m *member) bool { return slices.Contains(excluded, m) })
	if len(ring) == 0 {
		return nil
	}
	now := time.Now()
	getRank := func(m *member) int {
		switch {
		case m.attemptCount >= m.info.Slots:
			return 2
		case now.Before(m.penaltyEndTime) || m.stalledCount > 0:
			return 1
		}
		return 0
	}
	best := slices.MinFunc(ring, func(a, b *member) int { return cmp.Compare(getRank(a), getRank(b)) })
	best.attemptCount++
	return best
}

// listRing returns the usable executors in the order in which a segment tries them. It requires the mutex.
//
// Each executor comes first for a contiguous range of segments, in proportion to its slots, so an epoch that fits the
// slots starts without a collision. The order does not depend on the prover. So provers that share executors send an
// equal job to the same one, which computes it once.
func (p *pool) listRing(segment protocol.Uint64) []*member {
	var ring []*member
	slotCount := 0
	for _, m := range p.members {
		if m.err == nil {
			ring = append(ring, m)
			slotCount += m.info.Slots
		}
	}
	slices.SortFunc(ring, func(a, b *member) int {
		return cmp.Or(a.info.Address.Cmp(b.info.Address), cmp.Compare(a.address, b.address))
	})
	slot := int(segment) * slotCount / p.domain.SegmentCount()
	for index, m := range ring {
		slot -= m.info.Slots
		if slot < 0 {
			return slices.Concat(ring[index:], ring[:index])
		}
	}
	return ring
}
