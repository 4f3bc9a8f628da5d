package admission

import "time"

// class is a share of the replica's capacity. A class without work leaves its share to the others.
type class int32

const (
	// classReserved holds the sequencer and the custodian.
	classReserved class = iota
	// classProver holds the clients that have delivered a proof that took effect.
	classProver
	classBonded
	// classNewcomer holds the clients that have proved nothing and have sent little junk.
	classNewcomer
	// classBulk holds the senders of extra proposals or of many costly queries, and bonded senders of junk.
	classBulk
	// classSuspect holds the other senders of junk.
	classSuspect
	classCount
)

var classParameters = [classCount]struct {
	name   string
	weight Cost
	// logWindowCount is the number of log windows that may be in flight when a job of the class starts.
	logWindowCount int
}{
	classReserved: {"reserved", 4, 4},
	classProver:   {"prover", 8, 4},
	classBonded:   {"bonded", 8, 3},
	classNewcomer: {"newcomer", 4, 2},
	classBulk:     {"bulk", 2, 1},
	classSuspect:  {"suspect", 1, 1},
}

func (c class) hasPriority() bool { return c < classNewcomer }

// A flow is demoted while it has more than toleratedStrikes. Honest agents get a few by losing races and by retrying.
const (
	toleratedStrikes = 16
	maxStrikes       = 32
	strikeLifetime   = time.Second
)

// flow is the unit of fairness: all connections of one authenticated identity, or one anonymous connection.
// scheduler.mutex guards its fields.
type flow struct {
	jobs []job
	// sessionCount counts the sessions of an identity.
	sessionCount int

	isReserved, hasProved, isBonded bool
	// strikesExpireAt is when the last strike expires. Strikes expire one after another.
	strikesExpireAt time.Time
	// isLastStrikeJunk is false if the last strike was for valid bulk work.
	isLastStrikeJunk bool

	// class is the queue that holds the flow while it has jobs, and heapIndex its position there.
	class     class
	heapIndex int
	// startTags holds, for each class, the virtual time at which the flow's next job starts.
	startTags [classCount]Cost
}

func (f *flow) selectClass(now time.Time) class {
	isDemoted := f.strikesExpireAt.Sub(now) > toleratedStrikes*strikeLifetime
	switch {
	case f.isReserved:
		return classReserved
	case isDemoted && f.isLastStrikeJunk && !f.isBonded:
		return classSuspect
	case isDemoted:
		return classBulk
	case f.hasProved:
		return classProver
	case f.isBonded:
		return classBonded
	}
	return classNewcomer
}

func (f *flow) addStrike(now time.Time, isJunk bool) {
	remaining := max(0, f.strikesExpireAt.Sub(now))
	f.strikesExpireAt, f.isLastStrikeJunk = now.Add(min(remaining+strikeLifetime, maxStrikes*strikeLifetime)), isJunk
}

// creditEffect rewards a submission that took effect and was not an extra proposal.
func (f *flow) creditEffect(isProof bool) {
	if isProof {
		f.hasProved, f.strikesExpireAt = true, time.Time{}
	} else {
		f.strikesExpireAt = f.strikesExpireAt.Add(-strikeLifetime)
	}
}

func (f *flow) getFinishTag() Cost { return f.startTags[f.class] + f.jobs[0].cost }

// flowHeap implements heap.Interface. It orders flows by the virtual time at which their next job finishes.
type flowHeap []*flow

func (h *flowHeap) Len() int           { return len(*h) }
func (h *flowHeap) Less(i, j int) bool { return (*h)[i].getFinishTag() < (*h)[j].getFinishTag() }

func (h *flowHeap) Swap(i, j int) {
	flows := *h
	flows[i], flows[j] = flows[j], flows[i]
	flows[i].heapIndex, flows[j].heapIndex = i, j
}

func (h *flowHeap) Push(element any) {
	element.(*flow).heapIndex = len(*h)
	*h = append(*h, element.(*flow))
}

func (h *flowHeap) Pop() any {
	flows, lastIndex := *h, len(*h)-1
	last := flows[lastIndex]
	flows[lastIndex], *h = nil, flows[:lastIndex]
	return last
}
