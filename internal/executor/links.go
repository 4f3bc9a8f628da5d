package executor

import (
	"context"
	"errors"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/fleet/worker"
)

var errLinkClosed = errors.New("the link to the planner is closed")

// link is the queue's side of a connection to one worker. The planner starts a task only in a slot that it sees as
// free, so a worker that reads nothing gets a bounded number of orders before it counts as silent.
type link struct {
	queue  *queue
	worker *plan.Worker
	closed <-chan struct{}
	// orders are those that Receive has not returned. The queue's mutex guards them.
	orders     []fleet.Order
	hasOrdered chan struct{}
}

// openLink requires the mutex. The link is closed when ctx ends.
func (q *queue) openLink(ctx context.Context, w *plan.Worker) *link {
	l := &link{queue: q, worker: w, closed: ctx.Done(), hasOrdered: make(chan struct{}, 1)}
	q.links[w] = l
	return l
}

// sendOrder requires the queue's mutex.
func (l *link) sendOrder(order fleet.Order) {
	l.orders = append(l.orders, order)
	select {
	case l.hasOrdered <- struct{}{}:
	default:
	}
}

// Send implements worker.Link.
func (l *link) Send(report fleet.Report) error {
	l.queue.update(func(now time.Time) {
		if l.queue.links[l.worker] == l {
			l.queue.planner.ObserveReport(now, l.worker, report)
		}
	})
	return nil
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
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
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

// addWorker returns the link of another process's worker, which lasts until ctx ends.
func (q *queue) addWorker(ctx context.Context) (l *link) {
	q.update(func(time.Time) { l = q.openLink(ctx, q.planner.AddWorker()) })
	context.AfterFunc(ctx, func() {
		q.update(func(time.Time) {
			q.planner.RemoveWorker(l.worker)
			delete(q.links, l.worker)
		})
	})
	return l
}
