package api

import (
	"bytes"
	"encoding/json"
	"sync"

	"arbiter/docs"
	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
)

func init() {
	registerMethods(newMethod[map[string]any]("rpc.discover", admission.KindPage, 0, discoverMethods))
}

var getDescription = sync.OnceValues(func() (json.RawMessage, error) {
	var compact bytes.Buffer
	err := json.Compact(&compact, docs.OpenRPC)
	return compact.Bytes(), err
})

func discoverMethods(c *call, _ *noParams) error {
	c.session.Schedule(c.work, cost.Request, func() {
		if c.isBatchFull() {
			c.completeCall(nil, errBatchResultTooLarge)
			return
		}
		description, err := getDescription()
		c.addResultBytes(len(description), cost.Multiply(len(description), cost.RawByte))
		c.completeCall(description, err)
	})
	return nil
}
