package plan

import (
	"maps"
	"slices"
	"time"

	"arbiter/internal/fleet"
)

const (
	// stallTimeout is the time without progress after which a task is stalled, and a worker without a report silent.
	stallTimeout = time.Second
	// A worker's penalty doubles between these bounds with each consecutive failure. A wrong result gets the longest.
	minPenalty = time.Second
	maxPenalty = time.Minute
)

// Worker is the planner's view of one worker: its last report, changed by the orders that it has yet to reflect.
type Worker struct {
	// name is the same for all connections of one executor. A keyless worker chooses its own.
	name string
	// address is empty for an executor.
	address   string
	slotCount int
	holdings  fleet.Holdings
	runs      []*run
	runsByID  map[fleet.TaskID]*run

	reportTime              time.Time
	reportCount, orderCount uint64
	// isStandby is that of the last report. isOutdated is set from the end of a busy worker's standby until its answer.
	isStandby, isOutdated bool
	// needsRecall is set from a first report with fleet.Report.WithheldEpoch until the next plan.
	needsRecall bool
	// cancelNumbers maps a cancelled task to the number of that order, until a report reflects it.
	cancelNumbers  map[fleet.TaskID]uint64
	penalty        time.Duration
	penaltyEndTime time.Time
	// isProven means that the worker has delivered a correct leaf since its last fault. It is always set for an
	// executor.
	isProven bool
	// speed is the share of a core that the worker's tasks have got until speedTime.
	speed     float64
	speedTime time.Time
	// fetchedJob is the subject of the last Order.Fetch, which was sent at fetchTime.
	fetchedJob fleet.Job
	fetchTime  time.Time
}

// AddWorker returns the worker of an executor. It has no slot until its first report.
func (p *Planner) AddWorker(name string) *Worker { return p.addWorker(name, "") }

// AddKeylessWorker is AddWorker for a machine that is no executor. Its id means nothing, because it can choose another.
func (p *Planner) AddKeylessWorker(id, address string) *Worker { return p.addWorker(id, address) }

func (p *Planner) addWorker(name, address string) *Worker {
	w := &Worker{
		name: name, address: address, runsByID: map[fleet.TaskID]*run{}, cancelNumbers: map[fleet.TaskID]uint64{},
		isProven: address == "", speed: 1,
	}
	p.workers = append(p.workers, w)
	if w.IsExecutor() {
		p.executors = append(p.executors, w)
	}
	return w
}

// RemoveWorker forgets a worker and its running tasks. Its results remain.
func (p *Planner) RemoveWorker(w *Worker) {
	for len(w.runs) > 0 {
		w.runs[0].proof.overhead = 0
		p.recordLoss(w.runs[0])
		p.endRun(w.runs[0])
	}
	p.setSlotCount(w, 0)
	isRemoved := func(other *Worker) bool { return other == w }
	p.workers, p.executors = slices.DeleteFunc(p.workers, isRemoved), slices.DeleteFunc(p.executors, isRemoved)
}

func (p *Planner) setSlotCount(w *Worker, slotCount int) {
	if !w.IsExecutor() {
		p.keylessSlotCount += slotCount - w.slotCount
	}
	w.slotCount = slotCount
}

// IsExecutor reports whether the worker has a certificate of its own.
func (w *Worker) IsExecutor() bool { return w.address == "" }

func (w *Worker) countFreeSlots() int { return max(0, w.slotCount-len(w.runs)) }

// countUsableSlots omits the slots that a keyless worker claims to use for other planners.
func (w *Worker) countUsableSlots() int {
	count := w.slotCount
	for _, r := range w.runs {
		if !r.IsOwn && !w.IsExecutor() && len(r.proof.jobs) == 0 {
			count--
		}
	}
	return max(0, count)
}

func (w *Worker) isSilent(now time.Time) bool {
	timeout := stallTimeout
	if w.isStandby {
		timeout += fleet.StandbyReportInterval
	}
	return now.Sub(w.reportTime) >= timeout
}

func (w *Worker) isLiar(now time.Time) bool {
	return w.penalty == maxPenalty && now.Before(w.penaltyEndTime)
}

func (w *Worker) penalize(now time.Time, minimum time.Duration) {
	if !now.Before(w.penaltyEndTime) || minimum > w.penalty {
		w.penalty = min(max(2*w.penalty, minimum), maxPenalty)
		w.penaltyEndTime = now.Add(w.penalty)
	}
}

func (p *Planner) isHealthy(w *Worker) bool {
	return !w.isSilent(p.now) && !w.isOutdated && !p.now.Before(w.penaltyEndTime)
}

// ObserveReport replaces the view of a worker. It returns false if the next regular call of Plan is early enough.
func (p *Planner) ObserveReport(now time.Time, w *Worker, report fleet.Report) (needsPlan bool) {
	p.advanceClock(now)
	needsPlan = w.isSilent(now) || w.slotCount != report.SlotCount || len(report.Results) > 0 ||
		w.holdings.IsPartial != report.Holdings.IsPartial || !slices.Equal(w.holdings.Ranges, report.Holdings.Ranges)
	needsPlan = needsPlan || w.isOutdated || report.IsStandby
	w.isStandby, w.isOutdated = report.IsStandby && report.OrderCount == w.orderCount, false
	p.setSlotCount(w, report.SlotCount)
	w.holdings, w.reportTime = report.Holdings, now
	if w.reportCount == 0 && report.WithheldEpoch > 0 {
		p.recall.droppedEpoch, w.needsRecall = max(p.recall.droppedEpoch, report.WithheldEpoch), true
	}
	w.reportCount++
	maps.DeleteFunc(w.cancelNumbers, func(_ fleet.TaskID, number uint64) bool { return number <= report.OrderCount })
	for _, status := range report.Tasks {
		if _, isCancelled := w.cancelNumbers[status.TaskID]; !isCancelled {
			needsPlan = p.updateRun(w, status) || needsPlan
		}
	}
	for _, result := range report.Results {
		p.observeResult(w, result)
	}
	for _, r := range slices.Backward(w.runs) {
		if r.reportNumber < w.reportCount && r.orderNumber <= report.OrderCount {
			p.endRun(r)
			needsPlan = true
		}
	}
	return needsPlan && len(p.jobs) > 0
}

func (p *Planner) sendOrder(w *Worker, order fleet.Order) (number uint64) {
	p.actions.Orders = append(p.actions.Orders, Order{Worker: w, Order: order})
	w.orderCount++
	return w.orderCount
}
