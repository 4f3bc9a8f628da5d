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
	// All of them together may send maxReportRate reports a second. Each reportUnitSize bytes count as a further one.
	maxReportRate  = 40_000
	reportUnitSize = 2 << 10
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
	// reportResults receives the outcome of the one pending report.
	reportResults chan error
	hasOrdered    chan struct{}

	// mutex guards orders, which Receive has yet to return, and orderCount, which counts all.
	mutex      sync.Mutex
	orders     []fleet.Order
	orderCount uint64
}

type pendingReport struct {
	fleet.Report
	link *link
}

// openLink requires the queue's mutex. The link is closed when ctx ends.
func (q *queue) openLink(ctx context.Context, w *plan.Worker) *link {
	l := &link{
		queue: q, worker: w, closed: ctx.Done(), reportResults: make(chan error, 1), hasOrdered: make(chan struct{}, 1),
	}
	q.links[w] = l
	return l
}

func (l *link) sendOrder(order fleet.Order) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.orders = append(l.orders, order)
	l.orderCount++
	select {
	case l.hasOrdered <- struct{}{}:
	default:
	}
}

// Send implements worker.Link. It returns once the planner has the report. After an error it must not be called again.
func (l *link) Send(report fleet.Report) error {
	select {
	case l.queue.reports <- pendingReport{report, l}:
	case <-l.closed:
		return errLinkClosed
	}
	select {
	case err := <-l.reportResults:
		return err
	case <-l.closed:
		return errLinkClosed
	}
}

// observeReports passes first, and the reports that are waiting behind it, to the planner.
func (q *queue) observeReports(first pendingReport) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for pending, count := first, len(q.reports); ; pending, count = <-q.reports, count-1 {
		select {
		case pending.link.reportResults <- q.observeReport(pending.link, pending.Report):
		default: // The link has closed with an unread outcome.
		}
		if count == 0 {
			return
		}
	}
}

// observeReport requires the mutex. Reports cause orders, so it refuses those of a peer that does not follow them.
func (q *queue) observeReport(l *link, report fleet.Report) error {
	isLocal := l.worker == q.planner.GetLocalWorker()
	switch {
	case q.links[l.worker] != l:
		return errLinkClosed
	case !isLocal && l.isBehind(report):
		return errOrderBacklog
	case q.planner.CountKeylessSlots(l.worker, report.SlotCount) > maxWorkerSlotCount:
		return errFleetFull
	}
	if q.planner.ObserveReport(time.Now(), l.worker, report) || isLocal {
		q.requestPlan()
	}
	return nil
}

func (l *link) isBehind(report fleet.Report) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.orders) > maxOrderBacklog || l.orderCount-report.OrderCount > maxOrderBacklog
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
	context.AfterFunc(ctx, func() {
		q.update(func(time.Time) {
			q.planner.RemoveWorker(w)
			delete(q.links, w)
		})
	})
	return q.openLink(ctx, w)
}

// listWorkers describes the connected workers that have no key.
func (q *queue) listWorkers() []plan.WorkerStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.planner.ListKeylessWorkers()
}
