package witness

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/coordinator"
	"arbiter/internal/fleet/placement"
	"arbiter/protocol"
)

const (
	// placerTimeout is the time without a directive after which a member obeys another placer.
	placerTimeout = 3 * placement.HeartbeatInterval
	// requestTimeout ends a request that nobody repeats.
	requestTimeout = 15 * time.Second
	// busyDuration covers the gaps between the tasks of a backlog.
	busyDuration = 3 * time.Second
	// warningInterval is the least time between two log messages about failed transfers.
	warningInterval = 10 * time.Second
)

// member is the state of a Source toward the placers. Source.mutex guards it.
type member struct {
	links []*link
	// leader is the link to the placer that the member obeys, or nil.
	leader   *link
	requests []segmentRequest
	// busyTime is when most of the slots last had a task.
	busyTime time.Time
	// announcement has the fields that are equal for all links. Nobody modifies its inventory or its requests.
	announcement placement.Announcement
}

type segmentRequest struct {
	placement.Segment
	deadline time.Time
}

type link struct {
	// isOwn is set for the placer in this process.
	isOwn       bool
	directive   placement.Directive
	receiveTime time.Time
	finishedID  uint64
	outcome     placement.Outcome
	// changed has a value if the placer needs an announcement.
	changed chan struct{}
}

func notify(changed chan<- struct{}) {
	select {
	case changed <- struct{}{}:
	default:
	}
}

// Follow offers the cache to a placer until the link fails or ctx ends. The link must end with ctx.
func (s *Source) Follow(ctx context.Context, placer coordinator.Link, isOwn bool) {
	l := &link{isOwn: isOwn, changed: make(chan struct{}, 1)}
	s.updateMember(func(m *member) { m.links = append(m.links, l) })
	defer s.updateMember(func(m *member) {
		m.links = slices.DeleteFunc(m.links, func(other *link) bool { return other == l })
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for placer.Send(s.buildAnnouncement(l)) == nil {
			select {
			case <-l.changed:
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		directive, err := placer.Receive()
		if err != nil {
			return
		}
		s.mutex.Lock()
		isChanged := directive != l.directive || s.member.leader == nil
		l.directive, l.receiveTime = directive, time.Now()
		s.mutex.Unlock()
		if isChanged {
			s.updateMember(func(*member) {})
		}
	}
}

func (s *Source) buildAnnouncement(l *link) placement.Announcement {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	announcement := s.member.announcement
	announcement.IsFollowing = l == s.member.leader
	announcement.FinishedID, announcement.Outcome = l.finishedID, l.outcome
	return announcement
}

// updateMember applies change, and then everything that follows from the member's state, the cache and the time.
func (s *Source) updateMember(change func(*member)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m := &s.member
	change(m)
	previousLeader := m.leader
	m.selectLeader(s.hasLocalNode())
	window := m.getWindow()
	if window != (placement.Window{}) {
		s.cache.dropEpochs(func(epoch protocol.Uint64) bool { return epoch < window.FirstEpoch })
	}
	next := placement.Announcement{
		SlotCount: s.options.SlotCount, EpochCount: s.options.CacheEpochs, Port: s.peerPort,
		HasStore: s.options.Store != nil, HasLocalNode: s.hasLocalNode(), Inventory: s.cache.getInventory(),
		IsBusy: time.Since(m.busyTime) < busyDuration,
	}
	m.requests = slices.DeleteFunc(m.requests, func(request segmentRequest) bool {
		return time.Now().After(request.deadline) || s.hasBlocks(request.Segment, s.layout.BlocksPerSegment)
	})
	for _, request := range m.requests {
		next.Requests = append(next.Requests, request.Segment)
	}
	if m.leader != previousLeader || !next.IsEqual(m.announcement) {
		m.announcement = next
		for _, l := range m.links {
			notify(l.changed)
		}
	}
	s.holdings.Store(s.computeHoldings())
	notify(s.ordered)
}

// selectLeader lets no other process direct a cache beside a rollup node, which needs no peer.
func (m *member) selectLeader(hasLocalNode bool) {
	isUsable := func(l *link) bool { return time.Since(l.receiveTime) <= placerTimeout && (l.isOwn || !hasLocalNode) }
	if m.leader != nil && (!isUsable(m.leader) || !slices.Contains(m.links, m.leader)) {
		m.leader = nil
	}
	for _, l := range m.links {
		if isUsable(l) && (m.leader == nil || l.directive.Rank < m.leader.directive.Rank) {
			m.leader = l
		}
	}
}

func (m *member) getWindow() placement.Window {
	if m.leader == nil {
		return placement.Window{}
	}
	return m.leader.directive.Window
}

func (s *Source) getLeaderWindow() placement.Window {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.member.getWindow()
}

// computeHoldings needs the mutex. Without a placer that knows the chain, tasks download their own data.
func (s *Source) computeHoldings() *fleet.Holdings {
	m := &s.member
	window := m.getWindow()
	switch {
	case s.options.CacheEpochs == 0 || s.hasLocalNode():
		return new(fleet.Holdings)
	case s.options.IsWorker && time.Since(s.startTime) < placerTimeout && window == (placement.Window{}) &&
		(s.isStarting() || s.isPlaced()):
		return &fleet.Holdings{IsPartial: true, IsFetching: true}
	case window == (placement.Window{}) || !s.isPlaced():
		return new(fleet.Holdings)
	}
	inventory := m.announcement.Inventory
	holdings := &fleet.Holdings{IsPartial: true}
	holdings.IsFetching = m.leader.directive.IsUrgent || slices.ContainsFunc(m.requests, func(r segmentRequest) bool {
		return window.CountBlocks(s.layout, r.Segment) > 0 && !inventory.IsReady(s.layout, window, r.Segment)
	})
	for _, epoch := range slices.Sorted(maps.Keys(inventory)) {
		for index := range s.layout.SegmentCount {
			segment, last := protocol.Uint64(index), len(holdings.Ranges)-1
			switch {
			case !inventory.IsReady(s.layout, window, placement.Segment{Epoch: epoch, Index: index}):
			case last >= 0 && holdings.Ranges[last].Epoch == epoch && holdings.Ranges[last].End == segment:
				holdings.Ranges[last].End++
			default:
				holdings.Ranges = append(holdings.Ranges,
					fleet.SegmentRange{Epoch: epoch, Start: segment, End: segment + 1})
			}
		}
	}
	return holdings
}

// GetHoldings implements worker.DataSource.
func (s *Source) GetHoldings() fleet.Holdings { return *s.holdings.Load() }

// Fetch implements worker.DataSource.
func (s *Source) Fetch(job fleet.Job) {
	s.requestSegment(placement.Segment{Epoch: job.Epoch, Index: int(job.Segment)})
}

// requestSegment reports whether a placer will order the segment.
func (s *Source) requestSegment(segment placement.Segment) (isAccepted bool) {
	s.updateMember(func(m *member) {
		window := m.getWindow()
		if s.options.CacheEpochs == 0 || window == (placement.Window{}) || segment.Epoch < window.FirstEpoch {
			return
		}
		index := slices.IndexFunc(m.requests, func(r segmentRequest) bool { return r.Segment == segment })
		if index < 0 && len(m.requests) < placement.MaxRequestCount {
			index, m.requests = len(m.requests), append(m.requests, segmentRequest{Segment: segment})
		}
		if isAccepted = index >= 0; isAccepted {
			m.requests[index].deadline = time.Now().Add(requestTimeout)
		}
	})
	return isAccepted
}

// SetBusySlotCounter precedes Run. A busy process gets only the data that no other can take.
func (s *Source) SetBusySlotCounter(countBusySlots func() int) { s.countBusySlots = countBusySlots }

// obeyOrders runs the leader's transfers until ctx ends.
func (s *Source) obeyOrders(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for ticker := time.Tick(placement.HeartbeatInterval / 2); ctx.Err() == nil; {
			select {
			case <-ticker:
				isBusy := 2*s.countBusySlots() > s.options.SlotCount
				s.updateMember(func(m *member) {
					if isBusy {
						m.busyTime = time.Now()
					}
					if m.leader != nil && m.leader.directive.Transfer.ID != 0 {
						notify(m.leader.changed)
					}
				})
			case <-ctx.Done():
			}
		}
	})
	for ctx.Err() == nil {
		l, ordered := s.takeOrder()
		if l == nil {
			select {
			case <-s.ordered:
			case <-ctx.Done():
			}
			continue
		}
		err := s.runTransfer(ctx, ordered, func(int) {})
		s.reportOutcome(l, ordered, err)
		if err != nil && !errors.Is(err, errNotFound) && ctx.Err() == nil {
			s.warnOfFailure(err)
		}
		if err == nil {
			s.completeEpoch(ctx, ordered.Segment)
		}
	}
}

func (s *Source) warnOfFailure(err error) {
	s.warnings.Do(func() {
		s.options.Logger.Warn("a transfer failed, so tasks may have to wait for their data", "error", err)
	})
}

// takeOrder returns the leader's transfer, or a nil link if that has none that is new.
func (s *Source) takeOrder() (*link, placement.Transfer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l := s.member.leader; l != nil && l.directive.Transfer.ID != 0 && l.directive.Transfer.ID != l.finishedID {
		return l, l.directive.Transfer
	}
	return nil, placement.Transfer{}
}

func (s *Source) reportOutcome(l *link, ordered placement.Transfer, err error) {
	s.updateMember(func(m *member) {
		switch l.finishedID = ordered.ID; {
		case err == nil:
			l.outcome = placement.OutcomeSuccess
		case errors.Is(err, errFull):
			l.outcome = placement.OutcomeFull
			m.requests = slices.DeleteFunc(m.requests, func(r segmentRequest) bool { return r.Epoch >= ordered.Epoch })
		case errors.Is(err, errNoManifest):
			l.outcome = placement.OutcomeNoManifest
		default:
			l.outcome = placement.OutcomeSourceFailed
		}
		notify(l.changed)
	})
}

// completeEpoch adds what follows from a transfer: derived ledgers, and the segment hashes of complete epochs. With
// those, a task needs no rollup node.
func (s *Source) completeEpoch(ctx context.Context, segment placement.Segment) {
	for s.cache.storeNextLedger(ctx, segment) {
		s.updateMember(func(*member) {})
	}
	window := s.getLeaderWindow()
	last := placement.Segment{Epoch: segment.Epoch, Index: s.layout.SegmentCount - 1}
	if window.CountBlocks(s.layout, last) < s.layout.BlocksPerSegment ||
		s.cache.getSegmentHashes(segment.Epoch) != nil {
		return
	}
	target := s.describeSegmentHashes(segment.Epoch)
	data, err := s.voteOnObject(ctx, target, func(data []byte) error {
		_, err := decodeSegmentHashes(target, data)
		return err
	})
	if err == nil {
		s.cache.setSegmentHashes(segment.Epoch, protocol.BytesToHashes(data))
	}
}
