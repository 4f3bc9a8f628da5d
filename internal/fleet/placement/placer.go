package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// New members get stripes once none has joined or left for quietDelay, or maxPlanDelay after the first, so that a
	// fleet that starts at once divides the stripes evenly.
	quietDelay   = 300 * time.Millisecond
	maxPlanDelay = 1500 * time.Millisecond
	// planInterval is the time after which a plan is computed again from the members' inventories.
	planInterval = 2 * time.Second
)

// MemberID identifies one connection of a member.
type MemberID uint64

// Placer is not safe for concurrent use.
type Placer struct {
	layout Layout
	// nodeCount is the number of rollup nodes.
	nodeCount int
	window    Window
	members   map[MemberID]*member
	// sorted holds the members in the order of their IDs.
	sorted         []*member
	lastTransferID uint64
	// scanCount is what the current phase of a step has used of maxScanCount.
	scanCount int
	// planTime is when the next plan is due. firstChangeTime is zero unless members have come or gone since the last.
	planTime, firstChangeTime time.Time
}

// New returns a placer without members.
func New(layout Layout, nodeCount int) *Placer {
	return &Placer{layout: layout, nodeCount: max(1, nodeCount), members: map[MemberID]*member{}}
}

// SetWindow updates the part of the chain that is placed.
func (p *Placer) SetWindow(window Window) {
	if window == p.window {
		return
	}
	isMoved := window.FirstEpoch != p.window.FirstEpoch
	if (isMoved || window.countEpochs(p.layout) != p.window.countEpochs(p.layout)) && p.firstChangeTime.IsZero() {
		p.planTime = time.Time{}
	}
	p.window = window
	for _, m := range p.sorted {
		m.isStale = true
		if isMoved {
			m.fullUntil = time.Time{}
		}
	}
}

// Announce adds a member, or updates it. host is the IP address from which it has connected.
func (p *Placer) Announce(id MemberID, host string, announcement Announcement, now time.Time) {
	m := p.members[id]
	if m == nil {
		m = &member{id: id, failedSources: map[*member]time.Time{}, accusers: map[*member]time.Time{}}
		p.members[id], p.sorted = m, slices.Insert(p.sorted, p.findIndex(id), m)
		p.recordChange(now)
	}
	m.Announcement, m.host, m.isStale = announcement, host, true
	if m.running != nil {
		m.running.contactTime = now
	}
	switch {
	case !m.IsFollowing:
		m.running = nil
	case m.running != nil && m.running.ID == m.FinishedID:
		p.finishTransfer(m, now)
	}
}

// RemoveMember forgets a member. Its stripes go to others.
func (p *Placer) RemoveMember(id MemberID, now time.Time) {
	if p.members[id] != nil {
		index := p.findIndex(id)
		p.sorted = slices.Delete(p.sorted, index, index+1)
		delete(p.members, id)
		p.recordChange(now)
	}
}

// findIndex returns the index in sorted that a member has, or would have.
func (p *Placer) findIndex(id MemberID) int {
	index, _ := slices.BinarySearchFunc(p.sorted, id, func(m *member, id MemberID) int { return cmp.Compare(m.id, id) })
	return index
}

func (p *Placer) recordChange(now time.Time) {
	if p.firstChangeTime.IsZero() {
		p.firstChangeTime = now
	}
	p.planTime = now.Add(min(quietDelay, maxPlanDelay-now.Sub(p.firstChangeTime)))
}

// Step orders the transfers that can start. The caller calls it after each batch of changes, and several times a
// second, and then sends each member's directive if it has changed.
func (p *Placer) Step(now time.Time) {
	if !now.Before(p.planTime) {
		p.assignStripes(now)
		p.planTime, p.firstChangeTime = now.Add(planInterval), time.Time{}
	}
	p.scanCount = 0
	for _, m := range p.sorted {
		if m.isStale {
			p.updateNeeds(m)
		}
	}
	p.scanCount = 0
	p.orderTransfers(now)
}

// GetDirective returns a member's directive as of the last Step, without a Rank.
func (p *Placer) GetDirective(id MemberID) Directive {
	directive := Directive{Window: p.window, IsUrgent: true}
	if m := p.members[id]; m != nil {
		directive.IsUrgent = m.isUrgent
		if m.running != nil {
			directive.Transfer = m.running.Transfer
		}
	}
	return directive
}

// Status summarizes a placer.
type Status struct {
	MemberCount int
	// AvailableSegmentCount is the number of complete segments in the window.
	AvailableSegmentCount int
	// MissingObjectCount is 0 once every member has all that exists of its stripes.
	MissingObjectCount int
	// UnheldSegmentCount is the number of complete segments of the first epoch for which no member is ready, apart
	// from those beside a rollup node.
	UnheldSegmentCount int
}

// GetStatus counts one missing object while a plan is overdue.
func (p *Placer) GetStatus() Status {
	status := Status{
		MemberCount: len(p.members), AvailableSegmentCount: p.window.BlockCount / p.layout.BlocksPerSegment,
	}
	if !p.firstChangeTime.IsZero() || p.planTime.IsZero() {
		status.MissingObjectCount++
	}
	for _, m := range p.sorted {
		status.MissingObjectCount += m.missingCount
	}
	for index := range min(status.AvailableSegmentCount, p.layout.SegmentCount) {
		isReady := func(m *member) bool {
			return !m.HasLocalNode && m.Inventory.IsReady(p.layout, p.window, Segment{p.window.FirstEpoch, index})
		}
		if !slices.ContainsFunc(p.sorted, isReady) {
			status.UnheldSegmentCount++
		}
	}
	return status
}
