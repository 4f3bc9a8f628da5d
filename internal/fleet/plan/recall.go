package plan

import (
	"cmp"
	"sync"
	"time"

	"arbiter/internal/fleet"
	"arbiter/protocol"
)

// recallInterval is the shortest time between two recalls of results from all workers.
const recallInterval = time.Second

// recall recovers the results that the planner had no room for, or that a worker had before it connected. Guests and
// faulty workers can fill any cache of the planner, but not the one in which each worker retains what it has computed
// for the deployment.
type recall struct {
	// droppedEpoch is the latest of any result that the planner has dropped, or a worker has withheld.
	droppedEpoch protocol.Uint64
	// epochs has the jobs that may lack a result, and have got their trace since sendTime.
	epochs   fleet.EpochRange
	sendTime time.Time
}

func (r *recall) recordDrop(f *proof) { r.droppedEpoch = max(r.droppedEpoch, f.key.job.Epoch) }

// requestResults follows a job's first trace, from which on it uses a result without retaining it.
func (r *recall) requestResults(j *Job) {
	if j.Epoch <= r.droppedEpoch && j.Rank.Class != fleet.ClassGuest {
		r.epochs = includeEpoch(r.epochs, j.Epoch)
	}
}

func includeEpoch(epochs fleet.EpochRange, epoch protocol.Uint64) fleet.EpochRange {
	return fleet.EpochRange{First: min(cmp.Or(epochs.First, epoch), epoch), Last: max(epochs.Last, epoch)}
}

// getQueuedEpochs returns the range of the deployment's jobs.
func (p *Planner) getQueuedEpochs() (epochs fleet.EpochRange) {
	for _, j := range p.jobs {
		if j.Rank.Class != fleet.ClassGuest {
			epochs = includeEpoch(epochs, j.Epoch)
		}
	}
	return epochs
}

// orderRecalls also ends the standby of the workers while there are jobs. Until a busy one answers, its slots are not
// used, and its tasks count as advancing.
func (p *Planner) orderRecalls() {
	var epochs fleet.EpochRange
	if r := &p.recall; r.epochs != epochs && p.now.Sub(r.sendTime) >= recallInterval {
		epochs, r.epochs, r.sendTime = r.epochs, epochs, p.now
	}
	getQueuedEpochs := sync.OnceValue(p.getQueuedEpochs)
	for _, w := range p.workers {
		isWoken := w.isStandby && len(p.jobs) > 0 && !w.isSilent(p.now)
		if isWoken {
			w.isStandby, w.isOutdated, w.reportTime = false, len(w.runs) > 0, p.now
			for _, r := range w.runs {
				r.progressTime = p.now
			}
		}
		recalled := epochs
		if w.needsRecall {
			recalled, w.needsRecall = getQueuedEpochs(), false
		}
		if isWoken || recalled.Last > 0 {
			p.sendOrder(w, fleet.Order{Recall: new(recalled)})
		}
	}
}
