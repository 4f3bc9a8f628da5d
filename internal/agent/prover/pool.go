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
	"arbiter/internal/fleet"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

const (
	// queuedJobsPerSlot lets the executor see that further rounds of jobs follow, so that it splits only the last one.
	queuedJobsPerSlot = 3
	// maxGuestQueueLength is half of the calls that an executor accepts from one guest.
	maxGuestQueueLength = 64
)

var (
	errNoExecutor = errors.New("no executor is usable")
	errNotChecked = errors.New("the first health check has not finished")
)

// executorClient is the methods of executor.Client that the pool uses.
type executorClient interface {
	GetInfo(ctx context.Context) (executor.Info, error)
	ProveWithOptions(ctx context.Context, job executor.Job, options executor.ProveOptions) (protocol.Receipt, error)
	Withdraw(ctx context.Context, job executor.Job) error
	Close() error
}

// member is one executor. The pool's mutex guards the fields after client.
type member struct {
	address string
	client  executorClient

	info executor.Info
	// err is why the executor gets no jobs, or nil.
	err error
	// stalledCount counts this prover's calls that have a slot and make no progress.
	stalledCount int
	// placementCounts counts the open calls before the seal, by their state.
	placementCounts [placementFinished]int
	// penaltyEndTime is the time until which other executors are preferred, after this one has failed a job.
	penaltyEndTime time.Time
	// timeout replaces job_timeout once it is longer. It doubles whenever it expires.
	timeout time.Duration
	// attemptCounts counts this prover's open calls with a seal by their rank, without its Turn.
	attemptCounts map[fleet.Rank]int
	// progressTime is when one of this prover's jobs last advanced.
	progressTime time.Time
	// jobDuration is a slowly decaying maximum of the durations of the finished jobs.
	jobDuration time.Duration
}

func (m *member) getProofTime() time.Duration { return max(m.info.ProofCost, m.jobDuration) }

// getStallTimeout leaves an executor that splits jobs the time to notice a stalled task, and to repeat it.
func (m *member) getStallTimeout() time.Duration {
	if m.info.Fleet.SlotCount > m.info.Slots {
		return 2 * stallTimeout
	}
	return stallTimeout
}

func (m *member) hasAttemptBefore(rank fleet.Rank) bool {
	for other := range m.attemptCounts {
		if other.CompareGroups(rank) < 0 {
			return true
		}
	}
	return false
}

func (m *member) hasPenalty() bool { return time.Now().Before(m.penaltyEndTime) || m.stalledCount > 0 }

// pool runs jobs on the usable executors. It is safe for concurrent use.
type pool struct {
	config *Config
	domain *protocol.Domain
	// getRules returns the rules in force.
	getRules        func() *protocol.Rules
	logger          *slog.Logger
	members         []*member
	capacityChanged chan struct{}
	// reportContradiction receives the epoch of a correctly signed receipt that has another post-root than its job.
	reportContradiction func(epoch protocol.Uint64)

	mutex sync.Mutex
	// placements holds the executors that have been given each job before the seal.
	placements map[executor.Job][]*placement
}

func newPool(config *Config, domain *protocol.Domain, getRules func() *protocol.Rules, logger *slog.Logger) *pool {
	return &pool{
		config: config, domain: domain, getRules: getRules, logger: logger, capacityChanged: make(chan struct{}, 1),
		reportContradiction: func(protocol.Uint64) {}, placements: map[executor.Job][]*placement{},
	}
}

// dialExecutors authenticates with the prover's certificate, or as a guest with its bonded key if it has none.
func (p *pool) dialExecutors(signer protocol.DigestSigner, getRevokedSerials func() []protocol.Hash) error {
	dial := func(address string) (*executor.Client, error) {
		return executor.NewGuestClient(address, p.domain.GenesisHash, signer)
	}
	if p.config.hasCertificate() {
		identity, err := p.config.TLS.Load(pki.RoleProver)
		if err != nil {
			return err
		}
		dial = func(address string) (*executor.Client, error) {
			return executor.NewClient(address, identity, getRevokedSerials)
		}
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
	p.members = append(p.members, &member{
		address: address, client: client, err: errNotChecked, attemptCounts: map[fleet.Rank]int{},
	})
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
	if slices.ContainsFunc(p.members, p.plansForAllSlots) {
		capacity.QueueLength = queuedJobsPerSlot * capacity.SlotCount
		if !p.config.hasCertificate() {
			capacity.QueueLength = min(capacity.QueueLength, maxGuestQueueLength)
		}
	}
	return capacity
}

// plansForAllSlots reports whether m is usable, and splits its jobs over the slots of all usable executors. It requires
// the mutex.
func (p *pool) plansForAllSlots(m *member) bool {
	if m.err != nil || m.info.Fleet.SlotCount == 0 {
		return false
	}
	slotCount := 0
	for _, other := range p.members {
		if other.err == nil {
			slotCount += other.info.Slots
		}
	}
	return m.info.Fleet.SlotCount >= slotCount
}

// isPlanner is plansForAllSlots for a caller that does not hold the mutex.
func (p *pool) isPlanner(m *member) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.plansForAllSlots(m)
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

// selectMember returns the best usable executor for a job that is not in excluded, or nil. That is the one that has
// come furthest with the segment before the seal, and otherwise the first in the segment's ring.
func (p *pool) selectMember(job executor.Job, excluded []*member) *member {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ring := slices.DeleteFunc(p.listRing(job.Segment), func(m *member) bool { return slices.Contains(excluded, m) })
	if len(ring) == 0 {
		return nil
	}
	return slices.MaxFunc(ring, func(a, b *member) int {
		return cmp.Compare(p.getPlacementState(job.RemoveSeal(), a), p.getPlacementState(job.RemoveSeal(), b))
	})
}

// listRing returns the usable executors in the order in which a segment tries them. It requires the mutex.
//
// The executors that plan for all slots come first. The one that has run longest precedes the others, because it knows
// the most results, and a restarted one takes no jobs away. Among the remaining executors, consecutive segments start
// at consecutive ones, and a full executor passes its turn on by refusing the job.
//
// Apart from penalties, the order does not depend on the prover. So provers that share executors send an equal job to
// the same one, which computes it once.
func (p *pool) listRing(segment protocol.Uint64) []*member {
	ring := slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return m.err != nil })
	slices.SortFunc(ring, func(a, b *member) int {
		return cmp.Or(a.info.Address.Cmp(b.info.Address), cmp.Compare(a.address, b.address))
	})
	planners := slices.DeleteFunc(slices.Clone(ring), func(m *member) bool { return !p.plansForAllSlots(m) })
	slices.SortStableFunc(planners, func(a, b *member) int {
		return cmp.Compare(a.info.Fleet.StartUnixMs, b.info.Fleet.StartUnixMs)
	})
	ring = slices.DeleteFunc(ring, p.plansForAllSlots)
	offset := int(segment) % max(1, len(ring))
	var preferred, penalized []*member
	for _, m := range slices.Concat(planners, ring[offset:], ring[:offset]) {
		if m.hasPenalty() {
			penalized = append(penalized, m)
		} else {
			preferred = append(preferred, m)
		}
	}
	return append(preferred, penalized...)
}
