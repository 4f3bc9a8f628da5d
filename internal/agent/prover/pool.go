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
	"arbiter/internal/platform/mailbox"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

const (
	// queuedJobsPerSlot lets the executor see that further rounds of jobs follow, so that it splits only the last one.
	queuedJobsPerSlot = 3
	// maxQueueLength leaves room in a session for the required jobs that pass a full queue of optional ones.
	maxQueueLength = executor.MaxSessionJobCount / 4
)

var (
	errNoExecutor = errors.New("no executor is usable")
	errNotChecked = errors.New("the first health check has not finished")
)

// executorClient is the methods of executor.Client that the pool uses.
type executorClient interface {
	RunSession(ctx context.Context, requests *mailbox.Mailbox[executor.Request], observer executor.Observer) error
	Close() error
}

// member is one executor. The pool's mutex guards the fields after client.
type member struct {
	pool    *pool
	address string
	client  executorClient

	// requests belongs to the current session, and unsent waits for sendRequests.
	requests   *mailbox.Mailbox[executor.Request]
	unsent     []executor.Request
	info       executor.Info
	leaderJobs schedule.LeaderJobs
	// err is why the executor gets no jobs, or nil.
	err error
	// isPlanner is set if the executor gets every job, because it reaches the slots of the others.
	isPlanner bool
	attempts  map[uint64]*attempt
	// queuedCount counts the attempts with a seal that may wait for a slot, and placementCount those before the seal.
	queuedCount, placementCount int
	stalledCount                int
	// penaltyEndTime is the time until which other executors are preferred, after this one has failed a job.
	penaltyEndTime time.Time
	// timeout replaces job_timeout once it is longer. It doubles whenever it expires.
	timeout time.Duration
	// progressTime is when info.Fleet.Progress last changed, and usableTime when err last became nil.
	progressTime, usableTime time.Time
	// jobDuration is a slowly decaying maximum of the durations of the finished jobs.
	jobDuration time.Duration
}

// hasQueue reports whether the executor serves its jobs by urgency, and reports their progress together.
func (m *member) hasQueue() bool { return m.info.Fleet.SlotCount > 0 }

func (m *member) getProofTime() time.Duration { return max(m.info.ProofCost, m.jobDuration) }

func (m *member) hasPenalty() bool { return time.Now().Before(m.penaltyEndTime) || m.stalledCount > 0 }

// hasRoom reports whether a further job may wait in the executor's queue.
func (m *member) hasRoom() bool {
	if m.isPlanner {
		return m.queuedCount < executor.MaxSessionJobCount-maxQueueLength
	}
	return m.queuedCount < queuedJobsPerSlot*max(1, m.info.Slots, m.info.Fleet.SlotCount)
}

// pool runs jobs on the usable executors. It is safe for concurrent use.
//
// If one executor reaches the slots of all, the pool gives every job to that planner, in one session. Planners that
// are active at once race for the same slots, so all jobs follow a change of the first. Without a planner, the pool
// spreads the jobs over the executors' own slots.
type pool struct {
	config *Config
	domain *protocol.Domain
	// getRules returns the rules in force.
	getRules func() *protocol.Rules
	logger   *slog.Logger
	members  []*member
	// changed holds a value after a change of the capacity or of the leader's jobs.
	changed chan struct{}
	// reportContradiction receives the epoch of a correctly signed receipt that has another post-root than its job.
	reportContradiction func(epoch protocol.Uint64)
	// fatalErrors ends run.
	fatalErrors chan error

	mutex sync.Mutex
	// planners and others hold the usable members, in the order that listRing explains.
	planners, others []*member
	// firstPlanner is the first of the ring, or nil if that is no planner.
	firstPlanner *member
	capacity     schedule.Capacity
	// isStarting is set while the prover may still learn of a better planner than the first that has answered.
	isStarting bool
	// jobs holds those with a seal. Each has an attempt.
	jobs       map[*poolJob]bool
	placements map[executor.Job]*placement
	// lastID is the ID of the last attempt.
	lastID uint64
}

func newPool(config *Config, domain *protocol.Domain, getRules func() *protocol.Rules, logger *slog.Logger) *pool {
	return &pool{
		config: config, domain: domain, getRules: getRules, logger: logger, changed: make(chan struct{}, 1),
		reportContradiction: func(protocol.Uint64) {}, fatalErrors: make(chan error, 1), isStarting: true,
		jobs: map[*poolJob]bool{}, placements: map[executor.Job]*placement{},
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
		pool: p, address: address, client: client, err: errNotChecked, attempts: map[uint64]*attempt{},
		requests: mailbox.New[executor.Request](),
	})
}

func (p *pool) close() {
	for _, m := range p.members {
		_ = m.client.Close()
	}
}

// rankMembers selects the planners and computes the capacity. It requires the mutex.
//
// A planner has at least as many slots as the executors own together, and at least half as many as any other executor,
// so one that the workers cannot reach gets no job. What an executor with a penalty states disqualifies no other.
func (p *pool) rankMembers() {
	usable := slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return m.err != nil || p.isStarting })
	slices.SortFunc(usable, func(a, b *member) int {
		return cmp.Or(a.info.Address.Cmp(b.info.Address), cmp.Compare(a.address, b.address))
	})
	ownSlotCount, maxSlotCount := 0, 0
	for _, m := range usable {
		if !m.hasPenalty() {
			ownSlotCount += m.info.Slots
			maxSlotCount = max(maxSlotCount, m.info.Fleet.SlotCount)
		}
	}
	for _, m := range p.members {
		m.isPlanner = m.err == nil && m.info.Fleet.SlotCount >= max(1, ownSlotCount, (maxSlotCount+1)/2)
	}
	p.planners = slices.DeleteFunc(slices.Clone(usable), func(m *member) bool { return !m.isPlanner })
	slices.SortStableFunc(p.planners, func(a, b *member) int {
		return cmp.Compare(a.info.Fleet.StartUnixMs, b.info.Fleet.StartUnixMs)
	})
	p.others = slices.DeleteFunc(usable, func(m *member) bool { return m.isPlanner })
	p.firstPlanner = nil
	if ring := p.listRing(0); len(ring) > 0 && ring[0].isPlanner {
		p.firstPlanner = ring[0]
	}
	if capacity := p.computeCapacity(); capacity != p.capacity {
		p.capacity = capacity
		p.notifySchedule()
	}
}

func (p *pool) notifySchedule() {
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

// ObserveLeader implements executor.Observer.
func (m *member) ObserveLeader(jobs map[[2]protocol.Uint64]bool) {
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	m.leaderJobs = jobs
	m.pool.notifySchedule()
}

// getLeaderJobs returns those of the first planner. The caller must not modify them.
func (p *pool) getLeaderJobs() schedule.LeaderJobs {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.firstPlanner == nil {
		return nil
	}
	return p.firstPlanner.leaderJobs
}

// listRing returns the usable executors in the order in which a segment tries them. It requires the mutex.
//
// The planners come first. The one that has run longest precedes the others, because it knows the most results, and a
// restarted one takes no jobs away. Among the remaining executors, consecutive segments start at consecutive ones, and
// a full executor passes its turn on by refusing the job.
//
// Apart from penalties, the order does not depend on the prover. So provers that share executors send an equal job to
// the same one, which computes it once.
func (p *pool) listRing(segment protocol.Uint64) []*member {
	offset := int(segment) % max(1, len(p.others))
	var preferred, penalized []*member
	for _, m := range slices.Concat(p.planners, p.others[offset:], p.others[:offset]) {
		if m.hasPenalty() {
			penalized = append(penalized, m)
		} else {
			preferred = append(preferred, m)
		}
	}
	return append(preferred, penalized...)
}

// computeCapacity counts the slots of the first planner. Without one it omits executors with a stalled job, unless all
// have one. The slots that the others free then go to the stalled jobs, not to less urgent new ones.
func (p *pool) computeCapacity() (capacity schedule.Capacity) {
	for _, m := range p.members {
		capacity.ProofTime = max(capacity.ProofTime, m.getProofTime())
	}
	if p.firstPlanner != nil {
		capacity.SlotCount = p.firstPlanner.info.Fleet.SlotCount
		capacity.QueueLength = min(queuedJobsPerSlot*capacity.SlotCount, maxQueueLength)
		return capacity
	}
	stalledSlotCount := 0
	for _, m := range p.listRing(0) {
		if m.stalledCount > 0 {
			stalledSlotCount += m.info.Slots
		} else {
			capacity.SlotCount += m.info.Slots
		}
	}
	capacity.SlotCount = cmp.Or(capacity.SlotCount, stalledSlotCount)
	return capacity
}

func (p *pool) getCapacity() schedule.Capacity {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.capacity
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
