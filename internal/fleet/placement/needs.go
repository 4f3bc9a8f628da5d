package placement

import (
	"cmp"
	"slices"

	"arbiter/protocol"
)

const (
	// maxNeedCount is the number of missing objects among which a member's next transfer is chosen. With more than one,
	// two holders of a stripe get different objects from the rollup nodes, and exchange them.
	maxNeedCount = 4
	// maxGapLength is the number of segments whose blocks are no larger than a full-size ledger.
	maxGapLength = 3
)

// need is a missing object of a member.
type need struct {
	Object
	member      *member
	isRequested bool
	// round counts the member's earlier stripes in the epoch, and offset the earlier objects of the stripe.
	round, offset int
}

// compareNeeds orders needs by urgency. Members that can pass an object on come first, so that it leaves the rollup
// nodes once.
func compareNeeds(a, b need) int {
	return cmp.Or(
		compareFlags(a.isRequested, b.isRequested),
		compareFlags(a.member.failureCount < maxFailureCount, b.member.failureCount < maxFailureCount),
		cmp.Compare(a.Epoch, b.Epoch), a.round-b.round, a.offset-b.offset,
		compareFlags(a.member.isServing(), b.member.isServing()))
}

// compareFlags orders true before false.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}

// countMissing returns how many existing blocks of an object a member lacks. A ledger counts as one.
func (p *Placer) countMissing(m *member, object Object) int {
	existingCount := p.window.CountBlocks(p.layout, object.Segment)
	if object.IsLedger {
		existingCount = min(1, p.window.countBlocksFrom(p.layout, object.Segment)+1)
	}
	return max(0, existingCount-p.measureObject(m, object))
}

// listMissing appends the objects that a member needs to prove a range of segments.
func (p *Placer) listMissing(needs []need, template need, epoch protocol.Uint64, segments Range) []need {
	for offset := range 1 + segments.End - segments.Start {
		template.Object = Object{Segment{epoch, segments.Start + max(0, offset-1)}, offset == 0}
		template.offset = offset
		if p.countMissing(template.member, template.Object) > 0 {
			needs = append(needs, template)
		}
	}
	return needs
}

// selectFirstSegment returns the segment from whose ledger a member derives that of a requested one. A ledger that no
// member has comes from the start of its stripe, so that requests add nothing to what the rollup nodes send.
func (p *Placer) selectFirstSegment(m *member, requested Segment) int {
	held := m.Inventory[requested.Epoch]
	for index := requested.Index; index >= max(0, requested.Index-maxGapLength); index-- {
		if held.hasLedger(p.layout, index) {
			return index
		}
	}
	isHolder := func(other *member) bool {
		p.scanCount++
		return !other.HasLocalNode && other.Inventory[requested.Epoch].hasLedger(p.layout, requested.Index)
	}
	if p.canScanFor(m) && slices.ContainsFunc(p.sorted, isHolder) {
		return requested.Index
	}
	return p.layout.getStripe(p.layout.findStripe(requested.Index)).Start
}

// updateNeeds sets the fields that member.isStale describes.
func (p *Placer) updateNeeds(m *member) {
	m.needs, m.missingCount, m.isUrgent, m.isStale = m.needs[:0], 0, !m.isPlanned, false
	for _, requested := range m.Requests {
		if len(m.needs) >= p.getShare(m) {
			break
		}
		segments := Range{p.selectFirstSegment(m, requested), requested.Index + 1}
		m.needs = p.listMissing(m.needs, need{member: m, isRequested: true}, requested.Epoch, segments)
	}
	requestedCount, round := len(m.needs), 0
	for index, stripe := range m.stripes {
		if round++; index == 0 || stripe.epoch != m.stripes[index-1].epoch {
			round = 0
		}
		needCount := len(m.needs)
		m.needs = p.listMissing(m.needs, need{member: m, round: round}, stripe.epoch, p.layout.getStripe(stripe.index))
		m.missingCount += len(m.needs) - needCount
		if index == 0 && stripe.epoch == p.window.FirstEpoch && m.failureCount < maxFailureCount {
			m.isUrgent = slices.ContainsFunc(m.needs[needCount:], func(missing need) bool {
				return !m.Inventory.IsReady(p.layout, p.window, missing.Segment)
			})
		}
		m.needs = m.needs[:min(len(m.needs), requestedCount+maxNeedCount)]
	}
}
