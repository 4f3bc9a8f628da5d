// Package coordinator runs a placement.Placer in an executor, and connects caches to it, in the process or over gRPC.
package coordinator

import (
	"context"
	"math"
	"sync"
	"time"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// idleStepInterval bounds the delay after a new block or an expired timeout.
	idleStepInterval = 50 * time.Millisecond
	// minStepInterval batches announcements. A step is also followed by a pause of its own duration, so the placer
	// uses at most half a core whatever its members send.
	minStepInterval = 2 * time.Millisecond
)

// Link connects a member to one placer. Send and Receive may run concurrently, and fail once the link has ended.
type Link interface {
	Send(placement.Announcement) error
	Receive() (placement.Directive, error)
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	domain    *protocol.Domain
	layout    placement.Layout
	startTime time.Time
	changed   chan struct{}

	// mutex guards the following fields, and those of the sessions.
	mutex    sync.Mutex
	placer   *placement.Placer
	sessions map[placement.MemberID]*session
	lastID   placement.MemberID
}

// New returns a coordinator for a deployment with nodeCount rollup nodes.
func New(domain *protocol.Domain, nodeCount int) *Coordinator {
	layout := placement.NewLayout(&domain.Genesis)
	return &Coordinator{
		domain: domain, layout: layout, startTime: time.Now(), changed: make(chan struct{}, 1),
		placer: placement.New(layout, nodeCount), sessions: map[placement.MemberID]*session{},
	}
}

// Run places the epochs that getWindow returns, until ctx ends.
func (c *Coordinator) Run(ctx context.Context, getWindow func() placement.Window) {
	ticker := time.NewTicker(idleStepInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		startTime := time.Now()
		c.runStep(getWindow(), startTime)
		service.Sleep(ctx, max(minStepInterval, time.Since(startTime)))
		select {
		case <-c.changed:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (c *Coordinator) runStep(window placement.Window, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.placer.SetWindow(window)
	c.placer.Step(now)
	// Members obey the executor that has run longest. One that no other process has joined comes last, and so does one
	// that knows nothing to place.
	rank := uint64(c.startTime.UnixNano())
	if len(c.sessions) < 2 || window == (placement.Window{}) {
		rank = math.MaxUint64
	}
	for id, s := range c.sessions {
		directive := c.placer.GetDirective(id)
		directive.Rank = rank
		// A member that obeys another placer does not need each new block.
		previous := s.directive
		if !s.isFollowing {
			previous.Window.BlockCount = window.BlockCount
		}
		if directive != previous || now.Sub(s.sendTime) >= placement.HeartbeatInterval-idleStepInterval {
			s.directive, s.sendTime = directive, now
			notify(s.changed)
		}
	}
}

// GetStatus returns the placer's status.
func (c *Coordinator) GetStatus() placement.Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.placer.GetStatus()
}

// OpenLink returns a link that lasts until ctx ends. host is a worker's IP address, or empty for the executor
// itself, whose address depends on the peer.
func (c *Coordinator) OpenLink(ctx context.Context, host string) Link {
	return c.openSession(ctx, host, host == "")
}

func (c *Coordinator) openSession(ctx context.Context, host string, isExecutor bool) *session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastID++
	s := &session{
		coordinator: c, ctx: ctx, id: c.lastID, host: host, isExecutor: isExecutor, changed: make(chan struct{}, 1),
	}
	c.sessions[s.id] = s
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.sessions, s.id)
		c.placer.RemoveMember(s.id, time.Now())
	})
	return s
}

// session is the coordinator's end of a Link.
type session struct {
	coordinator *Coordinator
	ctx         context.Context
	id          placement.MemberID
	host        string
	isExecutor  bool
	changed     chan struct{}
	isFollowing bool
	directive   placement.Directive
	sendTime    time.Time
}

func (s *session) Send(announcement placement.Announcement) error {
	c := s.coordinator
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		return err
	}
	s.isFollowing, announcement.IsExecutor = announcement.IsFollowing, s.isExecutor
	c.placer.Announce(s.id, s.host, announcement, time.Now())
	if s.isFollowing {
		notify(c.changed)
	}
	return nil
}

func (s *session) Receive() (placement.Directive, error) {
	select {
	case <-s.changed:
	case <-s.ctx.Done():
		return placement.Directive{}, s.ctx.Err()
	}
	s.coordinator.mutex.Lock()
	defer s.coordinator.mutex.Unlock()
	return s.directive, nil
}

func notify(changed chan<- struct{}) {
	select {
	case changed <- struct{}{}:
	default:
	}
}
