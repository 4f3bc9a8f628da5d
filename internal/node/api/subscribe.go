package api

import (
	"encoding/json"
	"time"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/protocol"
)

const (
	minHeartbeatMs = 50
	maxHeartbeatMs = 30_000
)

type subscribeParams struct {
	Topic   string
	From    *protocol.Uint64
	Options protocol.StreamOptions
}

func newSubscribeMethod(namespace string) Method {
	name := namespace + "_subscribe"
	return newMethod[string](name, admission.KindStatus, 1, func(c *call, params *subscribeParams) error {
		created := &subscription{socket: c.exchange.socket, notificationMethod: namespace + "_subscription"}
		var firstNumber protocol.Uint64
		scope := admission.ScopeRoots
		switch params.Topic {
		case protocol.TopicRoots:
			created.feed = c.server.roots
			created.work = admission.KindStatus
		case protocol.TopicEvents:
			created.feed = c.server.events
			created.work = admission.KindEventStream
			firstNumber = 1
			scope = admission.ScopeState
		default:
			return protocol.Errorf(protocol.ReasonMalformed, "topic is %.32q, expected %q or %q",
				params.Topic, protocol.TopicRoots, protocol.TopicEvents)
		}
		if heartbeatMs := params.Options.HeartbeatMs; heartbeatMs > 0 {
			heartbeatMs = min(max(heartbeatMs, minHeartbeatMs), maxHeartbeatMs)
			created.heartbeatInterval = time.Duration(heartbeatMs) * time.Millisecond
		}
		addSubscription := func() (any, error) {
			created.stateGeneration = c.server.replica.GetStateGeneration()
			summary, _ := c.server.replica.Watch()
			created.cursor = created.feed.getHead(&summary) + 1
			if params.From != nil {
				created.cursor = max(*params.From, firstNumber)
			}
			err := c.server.replica.CheckReady()
			if err == nil {
				err = created.socket.addSubscription(c.exchange, created)
			}
			return json.RawMessage(created.id), err
		}
		if params.From != nil {
			c.answerLocally(cost.Request, addSubscription)
		} else {
			// The local head can be older than an item that the client has read from another replica.
			c.scheduleAfterBarrier(scope, cost.Request, func() { c.finishQuery(addSubscription) })
		}
		return nil
	}).requireWebSocket()
}

func newUnsubscribeMethod(namespace string) Method {
	return newMethod[bool](
		namespace+"_unsubscribe",
		admission.KindStatus,
		1,
		func(c *call, params *struct{ ID string }) error {
			c.answerLocally(cost.Request, func() (any, error) {
				return c.exchange.socket.removeSubscription(`"` + params.ID + `"`), nil
			})
			return nil
		},
	).requireWebSocket()
}
