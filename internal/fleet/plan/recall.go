package plan

import (
	"cmp"
	"time"

	"arbiter/internal/fleet"
	"arbiter/protocol"
)

// recallInterval is the shortest time between two recalls of results from all workers.
const recallInterval = time.Second

// recall recovers the results that the planner had no room for. Guests and faulty workers can fill any cache of its
// own, but not the one in which each worker retains what it has computed for the deployment.
type recall struct {
	// droppedEpoch is the latest of any result that the planner has dropped.
	droppedEpoch protocol.Uint64
	// epochs has the jobs that may lack a result, and have got their trace since sendTime.
	epochs   fleet.EpochRange
	sendTime time.Time
}

func (r *recall) recordDrop(f *proof) { r.droppedEpoch = max(r.droppedEpoch, f.key.job.Epoch) }

// requestResults follows a job's first trace, from which on it uses a result without retaining it.
func (r *recall) requestResults(j *Job) {
	if j.Epoch <= r.droppedEpoch && j.Rank.Class != fleet.ClassGuest {
		r.epochs = fleet.EpochRange{
			First: min(cmp.Or(r.epochs.First, j.Epoch), j.Epoch), Last: max(r.epochs.Last, j.Epoch),
		}
	}
}

// orderRecalls also ends the standby of the workers while there are jobs. Until a busy one answers, its slots are not
// used, and its tasks count as advancing.
func (p *Planner) orderRecalls() {
	var epochs fleet.EpochRange
	if r := &p.recall; r.epochs != epochs && p.now.Sub(r.sendTime) >= recallInterval {
		epochs, r.epochs, r.sendTime = r.epochs, epochs, p.now
	}
	for _, w := range p.workers {
		isWoken := w.isStandby && len(p.jobs) > 0 && !w.isSilent(p.now)
		if isWoken {
			w.isStandby, w.isOutdated, w.reportTime = false, len(w.runs) > 0, p.now
			for _, r := range w.runs {
				r.progressTime = p.now
			}
		}
		if isWoken || epochs.Last > 0 {
			p.sendOrder(w, fleet.Order{Recall: &epochs})
		}
	}
}
