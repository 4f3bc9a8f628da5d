package api

import (
	"encoding/json"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

var errBatchResultTooLarge = protocol.Errorf(protocol.ReasonOverloaded,
	"the results of this batch exceed %d bytes; send the request in another batch", MaxBatchResultBytes)

// call is one request of an exchange. Unless the session closes, a job finishes it exactly once.
type call struct {
	jsonrpc.Request
	server   *server
	session  *admission.Session
	exchange *exchange
	// index is that of the reply in the exchange.
	index int
	work  admission.Kind
	// duration is nil until the method is known.
	duration prometheus.Observer
}

// completeCall sets the reply. It does not block, and leaves the encoding of a small result to the transport.
func (c *call) completeCall(result any, err error) {
	if c.duration != nil {
		c.duration.Observe(time.Since(c.exchange.receivedAt).Seconds())
	}
	if err != nil {
		c.server.metrics.errors.WithLabelValues(string(protocol.GetReason(err))).Inc()
	}
	c.exchange.setReply(c.index, jsonrpc.Reply{ID: c.ID, Result: result, Err: err})
}

// reject finishes a call that counts as junk. Even an error is a job, because writing it has a cost.
func (c *call) reject(err error) {
	c.session.RecordJunk()
	c.session.Schedule(admission.KindDecode, cost.Request, func() { c.completeCall(nil, err) })
}

func (c *call) isBatchFull() bool { return c.exchange.resultBytes.Load() > MaxBatchResultBytes }

// addResultBytes accounts for a part of the result, and corrects the estimate of the running job by extraCost.
func (c *call) addResultBytes(byteCount int, extraCost time.Duration) {
	if byteCount > callOverheadBytes {
		c.exchange.resultBytes.Add(int64(byteCount))
		c.exchange.reserveMemory(byteCount)
	}
	c.session.Charge(c.work, extraCost, byteCount)
}

// finishQuery runs a query whose result has a bounded size. It must be called from a job.
func (c *call) finishQuery(query func() (any, error)) {
	if c.isBatchFull() {
		c.completeCall(nil, errBatchResultTooLarge)
		return
	}
	var encoded json.RawMessage
	result, err := query()
	if err == nil {
		encoded, err = json.Marshal(result)
	}
	c.addResultBytes(len(encoded), cost.Multiply(len(encoded), cost.JSONByte))
	c.completeCall(encoded, err)
}

// answerLocally schedules a query without a read barrier.
func (c *call) answerLocally(estimate time.Duration, query func() (any, error)) {
	c.session.Schedule(c.work, estimate, func() { c.finishQuery(query) })
}

// scheduleAfterBarrier runs a job once reads are linearizable, or finishes the call with the barrier's error.
func (c *call) scheduleAfterBarrier(scope admission.Scope, estimate time.Duration, run func()) {
	c.session.ScheduleAfterBarrier(scope, c.work, estimate, func(err error) {
		if err != nil {
			c.completeCall(nil, err)
		} else {
			run()
		}
	})
}

// answerLinearizably schedules a query behind a read barrier.
func (c *call) answerLinearizably(estimate time.Duration, query func() (any, error)) {
	c.scheduleAfterBarrier(admission.ScopeState, estimate, func() { c.finishQuery(query) })
}
