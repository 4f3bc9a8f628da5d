package placement

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"arbiter/protocol"
)

const (
	// Each stripe of the next epoch to resolve has firstHolderCount holders, and each other laterHolderCount. With
	// four, 16 members hold two stripes each, so that work can move between any two of them.
	firstHolderCount = 4
	laterHolderCount = 2
	// The first spreadEpochCount epochs are spread over all idle members, so that a free slot has the data of some job
	// whichever of them are disputed. At full size those stripes take 2.9 GB of a worker's cache. Only the first epoch
	// gets more than maxSlotsPerSegment, beyond which a proof is hardly faster.
	spreadEpochCount   = 8
	maxSlotsPerSegment = 20
	// A member beside a rollup node that has less than 1/minLocalShare of the slots proves so few segments of an epoch
	// that downloading each at its task's start costs its host less than caching all.
	minLocalShare = 4
)

type stripeID struct {
	epoch protocol.Uint64
	index int
}

// candidate is a member in the plan of one epoch.
type candidate struct {
	*member
	// mask has a bit for each of its stripes in the epoch.
	mask uint
	// load counts its stripes in all epochs.
	load *int
}

// stripeSupply describes the reliable holders of a stripe.
type stripeSupply struct {
	holderCount int
	// slotsPerSegment is the holders' share of slots for each of its segments.
	slotsPerSegment float64
}

// epochPlan assigns the stripes of one epoch.
type epochPlan struct {
	layout Layout
	epoch  protocol.Uint64
	// candidates are the reliable members that have space.
	candidates []*candidate
	supplies   []stripeSupply
	// participantCount and participantSlots count the candidates that have a stripe.
	participantCount, participantSlots int
}

// assignStripes computes every member's stripes. A member keeps those that it has started, so a join moves data only
// to the new member, and a loss only the lost stripes.
func (p *Placer) assignStripes(now time.Time) {
	epochCount := min(p.window.countEpochs(p.layout), MaxEpochCount)
	hasReliable := slices.ContainsFunc(p.sorted, func(m *member) bool { return !m.HasLocalNode && m.isReliable(now) })
	loads := make([]int, len(p.sorted))
	slotCount := 0
	for index, m := range p.sorted {
		slotCount += m.SlotCount
		m.expirePenalties(now)
		m.stripes, m.isPlanned, m.isStale = m.stripes[:0], true, true
		for epoch := range m.Inventory {
			if p.window.countBlocksFrom(p.layout, Segment{Epoch: epoch}) > 0 {
				loads[index] = min(loads[index]+len(p.listStartedStripes(m, epoch)), p.getShare(m))
			}
			if loads[index] == p.getShare(m) {
				break
			}
		}
	}
	for position := range epochCount {
		plan := epochPlan{
			layout: p.layout, epoch: p.window.FirstEpoch + protocol.Uint64(position),
			supplies: make([]stripeSupply, p.layout.countStripes()),
		}
		last := Segment{plan.epoch, p.layout.SegmentCount - 1}
		isComplete := p.window.CountBlocks(p.layout, last) == p.layout.BlocksPerSegment
		for index, m := range p.sorted {
			isPaused := isComplete && m.HasLocalNode && m.IsBusy && minLocalShare*m.SlotCount < slotCount
			if position >= m.EpochCount || !m.hasSpace(plan.epoch, now) || isPaused || len(m.stripes) >= p.getShare(m) {
				continue
			}
			started := p.listStartedStripes(m, plan.epoch)
			if !m.HasLocalNode && (m.isReliable(now) || !hasReliable) {
				plan.addCandidate(&candidate{member: m, load: &loads[index]}, started)
				continue
			}
			// Nobody relies on this member's stripes. It gets one with which it can prove itself.
			if len(started) == 0 && position == 0 {
				started = []int{int(mixBits(uint64(m.id), plan.epoch) % uint64(len(plan.supplies)))}
			}
			for _, stripe := range started {
				m.stripes = append(m.stripes, stripeID{plan.epoch, stripe})
			}
		}
		plan.addHolders(position)
	}
}

// listStartedStripes returns the stripes of whose first segment a member has or receives anything, the fullest first.
// A member with a local node has started all, in order.
func (p *Placer) listStartedStripes(m *member, epoch protocol.Uint64) (started []int) {
	held, isHeld := m.Inventory[epoch]
	if !isHeld && !m.HasLocalNode && (m.running == nil || m.running.Epoch != epoch) {
		return nil
	}
	var blockCounts [maxStripeCount]int
	for stripe := range p.layout.countStripes() {
		segments := p.layout.getStripe(stripe)
		start := segments.Start * p.layout.BlocksPerSegment
		blockCounts[stripe] = min(held.findBlocks(start).End, segments.End*p.layout.BlocksPerSegment) - start
		isReceiving := m.running != nil && m.running.Segment == Segment{epoch, segments.Start}
		if m.HasLocalNode || isReceiving || blockCounts[stripe] > 0 || slices.Contains(held.Ledgers, segments.Start) {
			started = append(started, stripe)
		}
	}
	if !m.HasLocalNode {
		slices.SortStableFunc(started, func(a, b int) int { return blockCounts[b] - blockCounts[a] })
	}
	return started
}

func (e *epochPlan) addCandidate(c *candidate, started []int) {
	e.candidates = append(e.candidates, c)
	for _, stripe := range started {
		e.addHolder(c, stripe, len(started))
	}
}

// addHolder adds a stripe to a candidate that divides its slots among stripeCount of them.
func (e *epochPlan) addHolder(c *candidate, stripe, stripeCount int) {
	if c.mask == 0 {
		e.participantCount++
		e.participantSlots += c.SlotCount
	}
	c.mask |= 1 << stripe
	c.stripes = append(c.stripes, stripeID{e.epoch, stripe})
	segments := e.layout.getStripe(stripe)
	e.supplies[stripe].holderCount++
	e.supplies[stripe].slotsPerSegment += float64(c.SlotCount) / float64(stripeCount*(segments.End-segments.Start))
}

// addHolders gives each stripe the holders that it needs. Idle members then get further copies of the first epochs, and
// a long backlog stays in few copies. A busy member gains nothing from a further copy.
func (e *epochPlan) addHolders(position int) {
	e.addCopies(laterHolderCount, 0, func(*candidate) bool { return true })
	slotCount, hasBusy := 0, false
	for _, c := range e.candidates {
		slotCount += c.SlotCount
		hasBusy = hasBusy || c.IsBusy
	}
	holderCount, spreadSlotCount := laterHolderCount, 0
	if position == 0 {
		holderCount, spreadSlotCount = firstHolderCount, slotCount
	} else if position < spreadEpochCount {
		spreadSlotCount = min(slotCount, maxSlotsPerSegment*e.layout.SegmentCount)
	}
	e.addCopies(holderCount, spreadSlotCount, func(c *candidate) bool {
		isBelowShare := bits.OnesCount(c.mask)*slotCount < holderCount*len(e.supplies)*c.SlotCount
		return !hasBusy || (!c.IsBusy && isBelowShare)
	})
}

// addCopies stops at holderCount holders of each stripe and slotCount participating slots, or if no member is eligible.
func (e *epochPlan) addCopies(holderCount, slotCount int, isEligible func(*candidate) bool) {
	holderCount = min(holderCount, len(e.candidates))
	for {
		stripe := e.selectStripe(holderCount)
		if e.supplies[stripe].holderCount >= holderCount && e.participantSlots >= slotCount &&
			e.participantCount >= min(len(e.candidates), laterHolderCount*len(e.supplies)) {
			return
		}
		c := e.selectCandidate(stripe, isEligible)
		if c == nil {
			return
		}
		*c.load++
		e.addHolder(c, stripe, bits.OnesCount(c.mask)+1)
	}
}

// selectStripe returns the stripe with the fewest holders below holderCount, or else that with the fewest slots.
func (e *epochPlan) selectStripe(holderCount int) (selected int) {
	for stripe, supply := range e.supplies {
		best := e.supplies[selected]
		if cmp.Or(min(supply.holderCount, holderCount)-min(best.holderCount, holderCount),
			cmp.Compare(supply.slotsPerSegment, best.slotsPerSegment)) < 0 {
			selected = stripe
		}
	}
	return selected
}

// selectCandidate returns the candidate without the stripe that has the fewest stripes for each slot: in this epoch,
// and then in all. Ties are broken differently for each stripe, so that the same members are not always paired.
func (e *epochPlan) selectCandidate(stripe int, isEligible func(*candidate) bool) (selected *candidate) {
	getTieBreaker := func(c *candidate) uint64 { return mixBits(uint64(c.id)*maxStripeCount+uint64(stripe), e.epoch) }
	for _, c := range e.candidates {
		if c.mask&(1<<stripe) != 0 || !isEligible(c) {
			continue
		}
		if selected == nil || cmp.Or(
			bits.OnesCount(c.mask)*selected.SlotCount-bits.OnesCount(selected.mask)*c.SlotCount,
			*c.load*selected.SlotCount-*selected.load*c.SlotCount,
			cmp.Compare(getTieBreaker(c), getTieBreaker(selected))) < 0 {
			selected = c
		}
	}
	return selected
}

// mixBits is a fixed hash function, so that a plan depends only on its inputs.
func mixBits(value uint64, epoch protocol.Uint64) uint64 {
	high, low := bits.Mul64(value^0xa0761d6478bd642f, (uint64(epoch)+1)*0x9e3779b97f4a7c15)
	return high ^ low
}
