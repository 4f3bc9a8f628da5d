package admission

// workKind selects one of a client's two flows, so that its submissions never pay for its queries.
type workKind int

const (
	queryWork workKind = iota
	submissionWork
	workKindCount
)

// job is a piece of work that does not block.
type job struct {
	session *Session
	cost    Cost
	run     func()
}

// flow is a FIFO queue of jobs that gets a fair share of its class.
type flow struct {
	kind workKind
	jobs []job
	// class is the queue that holds the flow while it has jobs, and heapIndex its position there.
	class     class
	heapIndex int
	// startTags holds, for each class, the virtual time at which the flow's next job starts.
	startTags [classCount]Cost
}

func (f *flow) sumCosts() (total Cost) {
	for index := range f.jobs {
		total += f.jobs[index].cost
	}
	return total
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
