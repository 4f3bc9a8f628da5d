package witness

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	// A transfer is overdue after overdueDelay plus the time that its bytes so far take at expectedBytesPerSecond.
	// overdueDelay exceeds hedgeDelay and minStallTimeout, so a silent node causes no second transfer.
	overdueDelay           = 3 * time.Second
	expectedBytesPerSecond = 8 << 20
	// maxTransferTime limits the time that a node gains by sending data.
	maxTransferTime = 10 * time.Second
	// nodeRetryInterval is the time after which a node that has failed is asked again while another is awaited.
	nodeRetryInterval = 500 * time.Millisecond
	// minorityTimeout is the time for which a background race continues with only a minority's overdue transfers.
	minorityTimeout = 5 * time.Second
)

var (
	errNoOrigin     = errors.New("no further rollup node supplies the data")
	errSlowMinority = errors.New("most rollup nodes have no usable data, and the others are too slow")
)

// race downloads one object from one origin after another: first from whichever nodes answer, and then from each node
// alone. An overdue transfer continues beside the next, so a slow node blocks nothing and a slow link loses no data.
// One goroutine owns it.
type race struct {
	source *Source
	object object
	// isBackground means that other downloads wait for this one, so minorityTimeout applies.
	isBackground bool
	addWork      func(size int)
	// origins holds those that have not supplied the object.
	origins []*origin
}

type origin struct {
	downloader *downloader
	// node is nil for the origin that uses all nodes.
	node *node
	// running is nil between transfers.
	running *transfer
	// err is the error of the last transfer that failed.
	err       error
	retryTime time.Time
}

// transfer is one download from an origin. data and err are set before the transfer is reported as finished.
type transfer struct {
	startTime    time.Time
	receivedSize atomic.Int64
	// urlIndex is 1 plus the downloader's index of the node that has sent the last data, or 0.
	urlIndex   atomic.Int64
	isFinished atomic.Bool
	data       []byte
	err        error
}

func (s *Source) newRace(target object, isBackground bool, addWork func(int)) *race {
	r := &race{source: s, object: target, isBackground: isBackground, addWork: addWork}
	r.origins = []*origin{{downloader: s.downloader}}
	if len(s.nodes) > 1 {
		// The preferred node comes last, because the first origin starts with it.
		index := int(s.downloader.preferred.Load()+1) % len(s.nodes)
		for _, n := range slices.Concat(s.nodes[index:], s.nodes[:index]) {
			r.origins = append(r.origins, &origin{downloader: n.downloader, node: n})
		}
	}
	return r
}

// downloadNext returns the data of an origin that no earlier call has returned. An error is final.
func (r *race) downloadNext(ctx context.Context) ([]byte, error) {
	var group sync.WaitGroup
	defer group.Wait() // addWork is not called after the return.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, o := range r.origins {
		o.running, o.err = nil, nil
	}
	finished := make(chan *origin, len(r.origins))
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		isIdle := !slices.ContainsFunc(r.origins, func(o *origin) bool { return o.running != nil })
		next := r.selectOrigin()
		if isIdle && (next == nil || next.err != nil) {
			return nil, r.joinErrors(errNoOrigin)
		}
		if r.isBackground && !isIdle && r.hasOnlySlowMinority() {
			return nil, r.joinErrors(errSlowMinority)
		}
		started := &transfer{startTime: time.Now()}
		if isIdle || (next != nil && r.areAllOverdue() && r.source.reserveHedge(started)) {
			next.running = started
			group.Go(func() {
				r.runTransfer(ctx, next.downloader, started)
				finished <- next
			})
		}
		select {
		case o := <-finished:
			if data := r.finishTransfer(o); o.err == nil {
				return data, nil
			}
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (r *race) runTransfer(ctx context.Context, nodes *downloader, t *transfer) {
	t.data, t.err = nodes.download(ctx, r.object, func(urlIndex, size int) {
		t.urlIndex.Store(int64(urlIndex) + 1)
		t.receivedSize.Add(int64(size))
		r.addWork(size)
	})
	t.isFinished.Store(true)
}

// finishTransfer sets o.err and returns the data. A node that has supplied the object becomes the preferred one.
func (r *race) finishTransfer(o *origin) (data []byte) {
	ended := o.running
	o.running, o.err, o.retryTime = nil, ended.err, time.Now().Add(nodeRetryInterval)
	if ended.err == nil {
		r.origins = slices.DeleteFunc(r.origins, func(other *origin) bool { return other == o })
		if o.node != nil {
			r.source.downloader.preferred.Store(int64(slices.Index(r.source.nodes, o.node)))
		}
	}
	data, ended.data = ended.data, nil // Source.lastHedge may retain the transfer.
	return data
}

// selectOrigin returns the first origin that has not failed, or else the node that failed longest ago, or nil.
// It skips the node from which the first origin is reading.
func (r *race) selectOrigin() (selected *origin) {
	var busy *node
	for _, o := range r.origins {
		switch {
		case o.running != nil:
			if urlIndex := o.running.urlIndex.Load(); o.node == nil && urlIndex > 0 {
				busy = r.source.nodes[urlIndex-1]
			}
		case o.node != nil && (o.node == busy || !o.node.mayAnswer()):
		case o.err == nil:
			return o
		case o.node != nil && time.Now().After(o.retryTime) &&
			(selected == nil || o.retryTime.Before(selected.retryTime)):
			selected = o
		}
	}
	return selected
}

func (r *race) areAllOverdue() bool {
	return !slices.ContainsFunc(r.origins, func(o *origin) bool {
		return o.running != nil && r.getOverdueTime(o.running) < 0
	})
}

func (r *race) getOverdueTime(t *transfer) time.Duration {
	return time.Since(t.startTime) - overdueDelay - r.source.estimateTransferTime(t.receivedSize.Load())
}

// hasOnlySlowMinority reports whether most answering nodes have failed or have supplied data that the caller has
// rejected, and each other transfer has been overdue for minorityTimeout.
func (r *race) hasOnlySlowMinority() bool {
	if len(r.source.nodes) == 1 {
		return false // The only node has no origin of its own to count.
	}
	undecidedCount := 0
	for _, o := range r.origins {
		if o.err == nil && o.running != nil && r.getOverdueTime(o.running) < minorityTimeout {
			return false
		}
		if o.err == nil && o.node != nil && o.node.mayAnswer() {
			undecidedCount++
		}
	}
	answering := slices.DeleteFunc(slices.Clone(r.source.nodes), func(n *node) bool { return !n.mayAnswer() })
	return 2*undecidedCount < len(answering)
}

func (r *race) joinErrors(cause error) error {
	errs := []error{cause}
	for _, o := range r.origins {
		errs = append(errs, o.err)
	}
	return errors.Join(errs...)
}

// estimateTransferTime counts at most the size of a witness, so a node gains nothing by inventing more data.
func (s *Source) estimateTransferTime(size int64) time.Duration {
	countedSize := min(protocol.Uint64(size), s.getMedian(getWitnessSize), chain.MaxWitnessSize)
	return min(time.Duration(countedSize)*time.Second/expectedBytesPerSecond, maxTransferTime)
}

// reserveHedge reports whether t may start beside an overdue transfer. All races together start the next such
// transfer only once the last has ended or has had the time for a witness, which limits the load on a congested link.
func (s *Source) reserveHedge(t *transfer) bool {
	last := s.lastHedge.Load()
	isFree := last == nil || last.isFinished.Load() ||
		time.Since(last.startTime) >= s.estimateTransferTime(chain.MaxWitnessSize)
	return isFree && s.lastHedge.CompareAndSwap(last, t)
}
