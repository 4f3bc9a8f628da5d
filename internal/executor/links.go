package executor

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/fleet/worker"
)

const (
	// maxOrderBacklog limits the orders that a worker has not read, and those that its reports do not reflect.
	maxOrderBacklog = 4 * wire.MaxSlotCount
	// maxLinksPerCertificate leaves room for the connections of a peer's earlier processes, which have yet to time out.
	maxLinksPerCertificate = 4
	// These limit the workers without a key, which share one certificate.
	maxWorkerCount     = 4096
	maxWorkerSlotCount = 32 << 10
	// maxBatchSize is the number of their reports, tasks and results after which a due plan comes first.
	maxBatchSize = 4096
)

var (
	errLinkClosed   = errors.New("the link to the planner is closed")
	errOrderBacklog = status.Errorf(codes.ResourceExhausted, "the worker is over %d orders behind", maxOrderBacklog)
	errTooManyLinks = status.Errorf(codes.ResourceExhausted,
		"%d workers already use this certificate: give each executor its own", maxLinksPerCertificate)
	errFleetFull = status.Errorf(codes.ResourceExhausted,
		"the executor accepts at most %d workers with %d slots in all", maxWorkerCount, maxWorkerSlotCount)
)

// link is the queue's side of a connection to one worker.
type link struct {
	queue  *queue
	worker *plan.Worker
	closed <-chan struct{}
	// hasOrdered and hasRead each hold a value after that action of the planner.
	hasOrdered, hasRead chan struct{}

	// mutex guards the following fields.
	mutex sync.Mutex
	// orders are those that Receive has yet to return, and orderCount counts all.
	orders     []fleet.Order
	orderCount uint64
	// report is the latest one, with all results that the planner has not read, or nil.
	report *fleet.Report
	// err is why the planner has refused a report.
	err error
}

// openLink requires the queue's mutex. The link is closed when ctx ends.
func (q *queue) openLink(ctx context.Context, w *plan.Worker) *link {
	l := &link{queue: q, worker: w, closed: ctx.Done()}
	l.hasOrdered, l.hasRead = make(chan struct{}, 1), make(chan struct{}, 1)
	q.links[w] = l
	return l
}

func signalChange(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (l *link) sendOrder(order fleet.Order) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.orders = append(l.orders, order)
	l.orderCount++
	signalChange(l.hasOrdered)
}

// Send implements worker.Link. A report replaces one that the planner has not read. If reports queued instead, a busy
// planner's view would fall ever further behind.
func (l *link) Send(report fleet.Report) error {
	isFirst, resultCount, err := l.mergeReport(report)
	if isFirst {
		reporters := l.queue.keylessReporters
		if l.worker.IsExecutor() {
			reporters = l.queue.executorReporters
		}
		select {
		case reporters <- l:
		case <-l.closed:
			return errLinkClosed
		}
	}
	if resultCount >= fleet.MaxReportedResults {
		select {
		case <-l.hasRead:
		case <-l.closed:
			return errLinkClosed
		}
	}
	return err
}

// mergeReport refuses the report of a peer that does not follow its orders, because reports cause more of them.
func (l *link) mergeReport(report fleet.Report) (isFirst bool, resultCount int, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isBehind := len(l.orders) > maxOrderBacklog || l.orderCount-report.OrderCount > maxOrderBacklog
	if isBehind && l.worker != l.queue.planner.GetLocalWorker() {
		l.err = errOrderBacklog
	}
	if l.err != nil {
		return false, 0, l.err
	}
	if isFirst = l.report == nil; !isFirst {
		report.Results = append(l.report.Results, report.Results...)
	}
	l.report = &report
	return isFirst, len(report.Results), nil
}

// observeReports passes the report of first, unless that is nil, a batch of the keyless workers' and all of the
// executors' to the planner. So the workers cannot delay the next task of an executor by more than one batch.
func (q *queue) observeReports(first *link) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size := 0
	if first != nil {
		size = q.observeReport(first)
	}
	for size < maxBatchSize && len(q.keylessReporters) > 0 {
		size += q.observeReport(<-q.keylessReporters)
	}
	for range len(q.executorReporters) {
		q.observeReport(<-q.executorReporters)
	}
}

// observeReport returns what the report counts toward maxBatchSize. It requires the mutex.
func (q *queue) observeReport(l *link) (size int) {
	l.mutex.Lock()
	report := l.report
	isFull := report != nil && q.planner.CountKeylessSlots(l.worker, report.SlotCount) > maxWorkerSlotCount
	if l.report = nil; isFull {
		l.err = errFleetFull
	}
	l.mutex.Unlock()
	signalChange(l.hasRead)
	if report == nil || isFull || q.links[l.worker] != l {
		return 1
	}
	if q.planner.ObserveReport(time.Now(), l.worker, *report) || l.worker == q.planner.GetLocalWorker() {
		q.requestPlan()
	}
	return 1 + len(report.Tasks) + len(report.Results)
}

// Receive implements worker.Link.
func (l *link) Receive() (fleet.Order, error) {
	for {
		if order, exists := l.takeOrder(); exists {
			return order, nil
		}
		select {
		case <-l.hasOrdered:
		case <-l.closed:
			return fleet.Order{}, errLinkClosed
		}
	}
}

func (l *link) takeOrder() (order fleet.Order, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.orders) == 0 {
		return order, false
	}
	order, l.orders = l.orders[0], l.orders[1:]
	return order, true
}

// serveLocalWorker gives the planner the slots of its own process until ctx ends.
func (q *queue) serveLocalWorker(ctx context.Context, local *worker.Worker) {
	var l *link
	q.update(func(time.Time) { l = q.openLink(ctx, q.planner.GetLocalWorker()) })
	_ = local.Serve(ctx, l, true) // Only ctx ends it.
}

// addWorker returns the link of another executor's slots, which lasts until ctx ends. name identifies its certificate.
func (q *queue) addWorker(ctx context.Context, name string) (*link, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.planner.CountWorkers(name) >= maxLinksPerCertificate {
		return nil, errTooManyLinks
	}
	return q.openRemoteLink(ctx, q.planner.AddWorker(name)), nil
}

// addKeylessWorker is addWorker for a worker that has chosen its own id.
func (q *queue) addKeylessWorker(ctx context.Context, id, address string) (*link, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.planner.CountKeylessWorkers() >= maxWorkerCount {
		return nil, errFleetFull
	}
	return q.openRemoteLink(ctx, q.planner.AddKeylessWorker(id, address)), nil
}

// openRemoteLink requires the mutex. It removes the worker when ctx ends.
func (q *queue) openRemoteLink(ctx context.Context, w *plan.Worker) *link {
	l := q.openLink(ctx, w)
	context.AfterFunc(ctx, func() {
		q.update(func(time.Time) {
			q.observeReport(l) // Its last results outlast it.
			q.planner.RemoveWorker(w)
			delete(q.links, w)
		})
	})
	return l
}

// listWorkers describes the connected workers that have no key.
func (q *queue) listWorkers() []plan.WorkerStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.planner.ListKeylessWorkers()
}
