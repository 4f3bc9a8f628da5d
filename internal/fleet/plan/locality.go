package plan

import (
	"slices"
	"time"

	"arbiter/internal/fleet"
	"arbiter/protocol"
)

// fetchInterval is the time that a worker has to report that it is following an Order.Fetch.
const fetchInterval = time.Second

// locality is the part of a round that knows where the segments are.
type locality struct {
	// complete holds the free workers with every segment, and holders the ranges of the other free ones, by epoch.
	complete []*Worker
	holders  map[protocol.Uint64][]holder
	// shortages holds the requests that found no slot with their data, the most urgent first.
	shortages []request
}

type holder struct {
	fleet.SegmentRange
	worker *Worker
}

func needsData(kind fleet.Kind) bool { return kind == fleet.KindExecute || kind == fleet.KindLeaf }

func (l *locality) indexHoldings(w *Worker) {
	if !w.holdings.IsPartial {
		l.complete = append(l.complete, w)
		return
	}
	if l.holders == nil {
		l.holders = map[protocol.Uint64][]holder{}
	}
	for _, held := range w.holdings.Ranges {
		l.holders[held.Epoch] = append(l.holders[held.Epoch], holder{held, w})
	}
}

// hasData reports whether a task may run on a worker as far as data goes. A task downloads its own only if it is a
// guest's, or on an executor when none has the segment, so that a job never depends on a keyless worker's word.
func (r *round) hasData(w *Worker, task request) bool {
	j := task.job
	if !needsData(task.kind) || w.holdings.Contains(j.Job) || j.Rank.Class == fleet.ClassGuest {
		return true
	}
	return w.IsExecutor() && !slices.ContainsFunc(r.executors, func(other *Worker) bool {
		return other.holdings.Contains(j.Job) && r.isHealthy(other) && r.isAdmitted(j, other)
	})
}

// findHolder returns a free worker that has the task's segment but not every other.
func (r *round) findHolder(task request) *Worker {
	if !needsData(task.kind) {
		return nil
	}
	var candidates []*Worker
	for _, held := range r.holders[task.job.Epoch] {
		if held.Start <= task.job.Segment && task.job.Segment < held.End && held.worker.countFreeSlots() > 0 {
			candidates = append(candidates, held.worker)
		}
	}
	return r.selectWorker(candidates, task)
}

// listOtherCandidates includes every free worker that findHolder ignores and for which hasData can hold.
func (r *round) listOtherCandidates(task request) []*Worker {
	if !needsData(task.kind) || r.holders == nil || task.job.Rank.Class == fleet.ClassGuest {
		return r.free
	}
	canDownload := func(w *Worker) bool { return w.holdings.IsPartial && w.countFreeSlots() > 0 }
	if slices.ContainsFunc(r.executors, canDownload) {
		return slices.Concat(r.complete, r.executors)
	}
	return r.complete
}

func (r *round) recordShortage(task request) {
	isListed := len(r.shortages) > 0 && r.shortages[len(r.shortages)-1].job == task.job
	if needsData(task.kind) && r.holders != nil && len(r.shortages) < len(r.free) && !isListed {
		r.shortages = append(r.shortages, task)
	}
}

// orderFetches sends the segments that lack slots to the workers whose slots and links are both idle.
func (r *round) orderFetches() {
	if len(r.shortages) == 0 {
		return
	}
	var idle []*Worker
	expectedSlotCounts := map[fleet.Job]int{}
	for _, w := range r.free {
		switch {
		case !w.holdings.IsPartial || w.countFreeSlots() == 0:
		case !w.holdings.IsFetching && r.now.Sub(w.fetchTime) >= fetchInterval:
			idle = append(idle, w)
		case !w.holdings.Contains(w.fetchedJob):
			expectedSlotCounts[w.fetchedJob] += w.countFreeSlots()
		}
	}
	for _, task := range r.shortages {
		j := task.job
		// A download takes about fetchInterval, so shorter leaves gain nothing from it.
		missingCount := int(r.getUnassignedWork(j)/max(task.horizon, fetchInterval)) - expectedSlotCounts[j.Job]
		idle = slices.DeleteFunc(idle, func(w *Worker) bool {
			if missingCount <= 0 || w.holdings.Contains(j.Job) || !r.canServe(w, task) {
				return false
			}
			r.sendOrder(w, fleet.Order{Fetch: new(j.Job)})
			w.fetchedJob, w.fetchTime = j.Job, r.now
			missingCount -= w.countFreeSlots()
			expectedSlotCounts[j.Job] += w.countFreeSlots()
			return true
		})
	}
}
