package history

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strconv"
	"sync"

	"github.com/gorilla/websocket"

	"arbiter/protocol"
)

// binaryIDSize is the length of the request ID that precedes a binary submission.
const binaryIDSize = 8

// decoder turns the messages of one connection into records. It skips messages that are not valid JSON-RPC.
type decoder struct {
	recorder        *Recorder
	replica, client string

	mutex sync.Mutex
	// pending maps a request ID to its call.
	pending map[string]*Call
	// subscriptions maps a subscription ID to the call that created it.
	subscriptions map[string]*Call
}

// message is a JSON-RPC request, response or notification.
type message struct {
	ID, Params, Result json.RawMessage
	Method             string
	Error              struct {
		Message string
		Data    struct{ Reason protocol.Reason }
	}
}

func newDecoder(recorder *Recorder, replica, client string) *decoder {
	return &decoder{
		recorder:      recorder,
		replica:       replica,
		client:        client,
		pending:       map[string]*Call{},
		subscriptions: map[string]*Call{},
	}
}

// decodeMessages decodes a binary submission, one JSON message or a batch.
func decodeMessages(messageType int, data []byte) []message {
	if messageType == websocket.BinaryMessage {
		submission, err := protocol.DecodeSubmission(data[min(binaryIDSize, len(data)):])
		if err != nil {
			return nil
		}
		id := strconv.AppendUint(nil, binary.BigEndian.Uint64(data), 10)
		return []message{{ID: id, Method: methodSubmit, Params: []byte(formatJSON([]any{submission}))}}
	}
	messages := make([]message, 1)
	if json.Unmarshal(data, &messages[0]) != nil && json.Unmarshal(data, &messages) != nil {
		return nil
	}
	return messages
}

func (d *decoder) decodeRequest(messageType int, data []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, request := range decodeMessages(messageType, data) {
		d.pending[string(request.ID)] = &Call{
			Replica: d.replica,
			Start:   d.recorder.Now(),
			Method:  request.Method,
			Params:  request.Params,
		}
	}
}

func (d *decoder) decodeResponse(messageType int, data []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, response := range decodeMessages(messageType, data) {
		call := d.pending[string(response.ID)]
		if call == nil {
			d.recordNotification(response.Params)
			continue
		}
		delete(d.pending, string(response.ID))
		call.End = d.recorder.Now()
		call.Result = response.Result
		call.Reason = response.Error.Data.Reason
		call.Error = response.Error.Message
		d.recorder.Add(Record{Call: call})
		if call.Method == "arbiter_subscribe" && call.Result != nil {
			d.subscriptions[string(call.Result)] = call
		}
	}
}

func (d *decoder) recordNotification(params json.RawMessage) {
	var notification struct{ Subscription, Result, Error json.RawMessage }
	if json.Unmarshal(params, &notification) != nil || d.subscriptions[string(notification.Subscription)] == nil {
		return
	}
	if notification.Result == nil && notification.Error != nil {
		return // The error ends the subscription.
	}
	call := d.subscriptions[string(notification.Subscription)]
	if err := d.recordDeliveries(call, notification.Result); err != nil {
		d.recorder.Add(Record{Failure: fmt.Sprintf("cannot decode a notification of %s: %v", call, err)})
	}
}

func (d *decoder) recordDeliveries(subscribe *Call, payload json.RawMessage) error {
	var topic string
	var cursor *protocol.Uint64
	var options protocol.StreamOptions
	if err := subscribe.decodeParams(&topic, &cursor, &options); err != nil {
		return err
	}
	var update protocol.Update[json.RawMessage]
	if options.HeartbeatMs == 0 {
		update.Items = append(update.Items, payload)
	} else if err := json.Unmarshal(payload, &update); err != nil {
		return err
	}
	session := fmt.Sprintf("subscription %s of %s to %s at %s", subscribe.Result, d.client, d.replica, subscribe.Start)
	for _, item := range update.Items {
		delivery := &Delivery{Session: session, Time: d.recorder.Now(), Cursor: cursor}
		target := any(&delivery.Event)
		if topic == protocol.TopicRoots {
			target = &delivery.Root
		}
		if err := json.Unmarshal(item, target); err != nil {
			return err
		}
		d.recorder.Add(Record{Delivery: delivery})
	}
	return nil
}

// recordUnanswered records the pending calls once the connection has closed.
func (d *decoder) recordUnanswered() {
	for _, call := range d.pending {
		call.End = d.recorder.Now()
		call.Error = "the connection closed before a response"
		d.recorder.Add(Record{Call: call})
	}
}
