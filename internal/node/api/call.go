package api

import (
	"encoding/json"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"arbiter/internal/node/admission"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

// unchargedBytes is the JSON that admission.CostRequest already covers.
const unchargedBytes = 512

var errBatchResultTooLarge = protocol.Errorf(protocol.ReasonOverloaded,
	"the results of this batch exceed %d bytes; send the request in another batch", MaxBatchResultBytes)

// call is one request of an exchange. Exactly one of its finishing methods is called, unless the session closes.
type call struct {
	*exchange
	jsonrpc.Request
	index int
	// duration is nil until the method is known.
	duration prometheus.Observer
}

// finish sets the reply. It does not block, and leaves the encoding of a small result to the transport.
func (c *call) finish(result any, err error) {
	if c.duration != nil {
		c.duration.Observe(time.Since(c.receivedAt).Seconds())
	}
	if err != nil {
		c.server.metrics.errors.WithLabelValues(string(protocol.GetReason(err))).Inc()
	}
	c.replies[c.index] = jsonrpc.Reply{ID: c.ID, Result: result, Err: err}
	if c.pendingCount.Add(-1) == 0 {
		c.deliver(c.exchange)
	}
}

// reject finishes a call that counts as junk.
func (c *call) reject(err error) {
	c.session.RecordJunk()
	c.finish(nil, err)
}

// finishQuery runs a query of any result size, and charges the session for it. It must be called from a job.
func (c *call) finishQuery(query func() (any, error)) {
	if c.resultBytes.Load() > MaxBatchResultBytes {
		c.finish(nil, errBatchResultTooLarge)
		return
	}
	result, err := query()
	if err != nil {
		c.finish(nil, err)
		return
	}
	c.finishEncoded(json.Marshal(result))
}

func (c *call) finishEncoded(result json.RawMessage, err error) {
	if len(result) > 2*unchargedBytes {
		c.resultBytes.Add(int64(len(result)))
		c.reserveMemory(len(result))
		c.session.Charge(admission.Cost(len(result)) * admission.CostJSONByte)
	}
	c.finish(result, err)
}

// scheduleAfterBarrier runs a job once reads are linearizable, or finishes the call with the barrier's error.
func (c *call) scheduleAfterBarrier(run func()) {
	c.session.AfterBarrier(func(err error) {
		if err != nil {
			c.finish(nil, err)
		} else {
			c.session.Schedule(admission.CostRequest, run)
		}
	})
}

// answerLinearizably decodes the parameters into targets, and answers with the result of query behind a read barrier.
func (c *call) answerLinearizably(query func() (any, error), requiredCount int, targets ...any) error {
	if err := c.DecodeParams(requiredCount, targets...); err != nil {
		return err
	}
	c.scheduleAfterBarrier(func() { c.finishQuery(query) })
	return nil
}
