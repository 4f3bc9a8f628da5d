package fleet

import (
	"cmp"
	"time"

	"arbiter/internal/fleet/cost"
	"arbiter/protocol"
)

// Job asks for the proof of one segment.
type Job struct {
	Epoch, Segment protocol.Uint64
	// InputsRoot is the epoch's seal. It is zero if IsBeforeSeal is set.
	InputsRoot  protocol.Hash
	PreRoot     protocol.Hash
	Beneficiary protocol.Address
	// IsBeforeSeal stores the result for the job with the seal, and leaves the receipt unsigned.
	IsBeforeSeal bool
}

// RemoveSeal returns the job that can prove the same segment before the seal. Jobs that agree in it share their tasks.
func (j Job) RemoveSeal() Job {
	j.InputsRoot = protocol.Hash{}
	j.IsBeforeSeal = true
	return j
}

// Class is the urgency of a job. A lower value is more urgent.
type Class uint8

// The classes.
const (
	// ClassRequired is a job of the deployment's provers without which an epoch does not resolve.
	ClassRequired Class = iota
	// ClassOptional is a job of theirs that only lets a sealed epoch resolve earlier.
	ClassOptional
	ClassBeforeSeal
	ClassGuest
)

// Rank orders jobs by class, then by epoch, and then by Turn. The epoch of a guest's job does not count.
type Rank struct {
	Class Class
	Epoch protocol.Uint64
	Turn  uint64
}

// CompareGroups returns 0 for the jobs of one group, whose last one to finish is the only one that matters.
func (r Rank) CompareGroups(other Rank) int {
	if r.Class != other.Class || r.Class == ClassGuest {
		return cmp.Compare(r.Class, other.Class)
	}
	return cmp.Compare(r.Epoch, other.Epoch)
}

// Compare returns a negative number if r is more urgent than other.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(r.CompareGroups(other), cmp.Compare(r.Turn, other.Turn))
}

// Kind is a node type of a proof's graph.
type Kind uint8

// The kinds.
const (
	KindExecute Kind = iota
	KindLeaf
	KindJoin
	KindWrap
	// KindConfirm computes a Trace. It is no part of the proof, and runs only in the slots of the executor that signs.
	KindConfirm
)

// String returns the name that task records use.
func (k Kind) String() string { return [...]string{"execute", "leaf", "join", "wrap", "confirm"}[k] }

// Range is the blocks from index Start of a segment up to, and excluding, index End.
type Range struct{ Start, End int }

// CountBlocks returns the length of the range.
func (r Range) CountBlocks() int { return r.End - r.Start }

// TaskID identifies a task. A worker runs each at most once at a time.
type TaskID struct {
	Job  Job
	Kind Kind
	Range
	// IsFallback marks a second proof of the job, which only executors compute.
	IsFallback bool
}

// GetCost returns the CPU time that model charges for the task. A confirmation costs only its real work.
func (id TaskID) GetCost(model cost.Model, segmentBlockCount int) time.Duration {
	switch id.Kind {
	case KindExecute:
		return cost.Prorate(model.Execute(), id.CountBlocks(), segmentBlockCount)
	case KindLeaf:
		return model.Leaf(id.CountBlocks(), segmentBlockCount)
	case KindJoin:
		return model.Join()
	case KindWrap:
		return model.Wrap()
	default:
		return 0
	}
}

// Task is the work for one slot.
type Task struct {
	TaskID
	Rank Rank
	// Before is the state in which a leaf starts.
	Before Boundary
	// Inputs are the two parts of a join, or the one of a wrap.
	Inputs []Part
	// QueueTime is for how long the task could have run before it was ordered.
	QueueTime time.Duration
	// AwaitedEnd is the block index from which leaves wait for the progress of a pass.
	AwaitedEnd int
	// IsProtected lets no other planner cancel the task. It does not leave the process.
	IsProtected bool
}

// Part is the proof of a range of blocks.
type Part struct {
	Range
	PreRoot, PostRoot protocol.Hash
	// Data belongs to the proof system, and has at most MaxPartSize bytes.
	Data []byte
}

// MaxPartSize limits Part.Data. Every executor retains every result, even one that a stolen executor has invented, so
// a proof system stores a longer proof elsewhere and passes its hash.
const MaxPartSize = 128
