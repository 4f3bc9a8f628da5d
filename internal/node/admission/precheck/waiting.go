package precheck

import "sync"

// waitingSet holds the proposals and seals of one origin that wait for a read barrier or for another submission. They
// are neither in the state nor in flight, so the rejection of their successors in a chain is not yet final.
type waitingSet struct {
	mutex  sync.Mutex
	groups map[conflictKey]*waitingGroup
}

// waitingGroup describes the waiting candidates with one key.
type waitingGroup struct {
	candidateCount int
	successors     []*candidate
}

// addCandidate must run in the origin's order, so that it precedes the next check of any successor.
func (set *waitingSet) addCandidate(c *candidate) {
	if c.isWaiting || c.Propose == nil && c.Seal == nil {
		return
	}
	c.isWaiting = true
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.groups == nil {
		set.groups = map[conflictKey]*waitingGroup{}
	}
	key := makeConflictKey(c)
	if set.groups[key] == nil {
		set.groups[key] = new(waitingGroup)
	}
	set.groups[key].candidateCount++
}

// deferSuccessor reports whether the predecessor of c is waiting. If so, c is checked again after that wait.
func (set *waitingSet) deferSuccessor(c *candidate) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	var predecessor *waitingGroup
	if c.Propose != nil {
		predecessor = set.groups[makeProposalKey(c.Sender, c.Propose.Parent)]
	} else if c.Seal != nil {
		predecessor = set.groups[makeSealKey(c.Seal.Epoch-1)]
	}
	if predecessor != nil {
		predecessor.successors = append(predecessor.successors, c)
	}
	return predecessor != nil
}

// removeCandidate forgets a candidate that is in flight or has finished, and resumes its successors.
func (set *waitingSet) removeCandidate(c *candidate) {
	if !c.isWaiting {
		return
	}
	c.isWaiting = false
	key := makeConflictKey(c)
	set.mutex.Lock()
	group := set.groups[key]
	successors := group.successors
	group.successors = nil
	group.candidateCount--
	if group.candidateCount == 0 {
		delete(set.groups, key)
	}
	if len(set.groups) == 0 {
		set.groups = nil // An idle connection must not retain the map's capacity.
	}
	set.mutex.Unlock()
	for _, successor := range successors {
		successor.scheduleInOrder(successor.checkState)
	}
}
