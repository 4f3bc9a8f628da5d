package placement

import (
	"net"
	"slices"
	"strconv"
	"time"
)

const (
	// nodeTransferCount transfers keep a rollup node's link busy while it rebuilds a ledger for one of them.
	nodeTransferCount = 2
	// peerTransferCount is 1, because an object then reaches all its holders in the fewest rounds.
	peerTransferCount = 1
)

// round is the state of one call of orderTransfers.
type round struct {
	*Placer
	now time.Time
	// nodeLoads and peerLoads count the running transfers of each source that are not overdue.
	nodeLoads []int
	peerLoads map[*member]int
	// receivers holds the reliable members that are receiving each object.
	receivers map[Object][]*member
	// holders caches the result of listHolders.
	holders map[Object][]holding
}

// holding is the result of measureObject for a member that can be a source.
type holding struct {
	member *member
	size   int
}

// orderTransfers gives each idle member the most urgent of its needs that has a free source.
func (p *Placer) orderTransfers(now time.Time) {
	r := round{
		Placer: p, now: now, nodeLoads: make([]int, p.nodeCount), peerLoads: map[*member]int{},
		receivers: map[Object][]*member{}, holders: map[Object][]holding{},
	}
	var needs []need
	for _, m := range p.sorted {
		if m.running != nil {
			r.countTransfer(m)
		} else if m.IsFollowing && !now.Before(m.retryTime) {
			needs = append(needs, m.needs...)
		}
	}
	slices.SortStableFunc(needs, compareNeeds)
	for _, missing := range needs {
		m := missing.member
		if m.running != nil || !p.canScanFor(m) || (!missing.isRequested && !m.hasSpace(missing.Epoch, now)) {
			continue
		}
		if m.running = r.findSource(missing); m.running != nil {
			p.lastTransferID++
			m.running.ID, m.running.Object = p.lastTransferID, missing.Object
			m.running.deadline, m.running.contactTime = now.Add(transferTimeout), now
			if m.HasStore {
				m.running.deadline = now.Add(storeTransferTimeout)
			}
			if missing.IsLedger {
				m.running.BlockCount = 0
			}
			r.countTransfer(m)
		}
	}
}

func (r *round) countTransfer(m *member) {
	switch t := m.running; {
	case t.isOverdue(r.now) || m.HasLocalNode:
		return
	case t.Source == SourceRollup:
		r.nodeLoads[t.NodeIndex]++
	case t.Source == SourcePeer:
		r.peerLoads[t.holder]++
	}
	if m.isReliable(r.now) {
		r.receivers[m.running.Object] = append(r.receivers[m.running.Object], m)
	}
}

func (r *round) listHolders(object Object) []holding {
	holders, isListed := r.holders[object]
	if !isListed {
		r.scanCount += len(r.sorted)
		for _, m := range r.sorted {
			if m.Port == 0 && !m.HasStore {
				continue
			}
			if size := r.measureObject(m, object); size > 0 {
				holders = append(holders, holding{m, size})
			}
		}
		r.holders[object] = holders
	}
	r.scanCount += len(holders) + len(r.receivers[object])
	return holders
}

// findSource returns a transfer without its ID, object and time, or nil if the member should wait. A request may
// exceed each source's limit by one.
func (r *round) findSource(missing need) *runningTransfer {
	m, extraCount := missing.member, 0
	if missing.isRequested {
		extraCount = 1
	}
	selected, hasHolder := r.selectHolder(missing, peerTransferCount+extraCount)
	isAwaited := func(receiver *member) bool { return receiver.selectSource(m, r.now) != SourceRollup }
	if hasHolder || slices.ContainsFunc(r.receivers[missing.Object], isAwaited) {
		return selected
	}
	transfer := Transfer{Source: SourceRollup, BlockCount: r.window.CountBlocks(r.layout, missing.Segment)}
	for step := range r.nodeCount {
		// Equally loaded nodes take turns.
		index := (int(r.lastTransferID%uint64(r.nodeCount)) + step) % r.nodeCount
		if step == 0 || r.nodeLoads[index] < r.nodeLoads[transfer.NodeIndex] {
			transfer.NodeIndex = index
		}
	}
	if m.HasStore {
		extraCount = 1 // The transfer includes the upload, during which the node is idle.
	}
	if !m.HasLocalNode && r.nodeLoads[transfer.NodeIndex] >= nodeTransferCount+extraCount {
		return nil
	}
	return &runningTransfer{Transfer: transfer}
}

// selectHolder returns a transfer from the usable holder that has the lowest load below maxLoad, and whether any usable
// holder has more of the object than the member.
func (r *round) selectHolder(missing need, maxLoad int) (_ *runningTransfer, hasHolder bool) {
	var best holding
	ownSize := r.measureObject(missing.member, missing.Object)
	for _, held := range r.listHolders(missing.Object) {
		if held.size <= ownSize || (hasHolder && r.peerLoads[held.member] >= maxLoad) {
			continue
		}
		source := held.member.selectSource(missing.member, r.now)
		if source == SourceRollup || (source == SourceStore && !r.isInStore(held, missing.Object)) {
			continue
		}
		hasHolder = true
		// The accusers decide before the load, so that a suspect holder is used only if the others are busy.
		getCost := func(m *member) int { return r.peerLoads[m] + maxLoad*len(m.accusers) }
		if r.peerLoads[held.member] < maxLoad && (best.member == nil || getCost(held.member) < getCost(best.member)) {
			best = held
		}
	}
	if best.member == nil {
		return nil, hasHolder
	}
	transfer := Transfer{
		Source:     best.member.selectSource(missing.member, r.now),
		BlockCount: min(best.size, r.window.CountBlocks(r.layout, missing.Segment)),
	}
	if transfer.Source == SourcePeer {
		transfer.PeerAddress = net.JoinHostPort(best.member.host, strconv.Itoa(best.member.Port))
	}
	return &runningTransfer{Transfer: transfer, holder: best.member}, true
}

// isInStore reports whether a holder with a store has written the object there, or has read it from there.
func (r *round) isInStore(held holding, object Object) bool {
	if running := held.member.running; running != nil && running.Object == object {
		return false
	}
	return !object.IsLedger || slices.Contains(held.member.Inventory[object.Epoch].Ledgers, object.Index)
}
