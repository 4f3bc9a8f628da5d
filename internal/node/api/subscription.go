package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

const (
	// readinessInterval is how often a subscription without heartbeats checks the replica.
	// It ends at a failure that follows another by at least half of that.
	readinessInterval = time.Second
	// An update ends with the item that takes it to this size.
	maxUpdateBytes       = 64 << 10
	contendedUpdateBytes = 8 << 10
	// notificationOverheadBytes is about the envelope of a notification, and about its entry in the send queue.
	notificationOverheadBytes = 160
	notificationCost          = cost.Request + cost.SocketCall
)

var errStateDiscarded = protocol.Errorf(protocol.ReasonRecovering,
	"this replica has discarded the state that the subscription followed")

// subscription sends a feed to one client. It holds a cursor, and neither a queue nor a goroutine, so a slow client
// delays nobody. At any time exactly one of these owns it: a job, a write in progress, or the feed's signal.
type subscription struct {
	socket *socket
	feed   feed
	work   admission.Kind
	// id is JSON, and notificationMethod is the method of the notifications.
	id, notificationMethod string
	// heartbeatInterval is 0 if each notification is one bare item.
	heartbeatInterval time.Duration
	stateGeneration   uint64
	waiter            feedWaiter
	// timer takes the subscription from the signal when a heartbeat or a readiness check is due.
	timer       *time.Timer
	isCancelled atomic.Bool

	// cursor is the number of the next item.
	cursor protocol.Uint64
	// failedAt is when the current series of failures began, or zero.
	failedAt time.Time
	// prefetchErr is the error with which the signal has just resumed the subscription.
	prefetchErr error
}

// initialize must precede every other method.
func (s *subscription) initialize(id string) {
	s.id = id
	s.waiter.resume = func(err error) {
		s.prefetchErr = err
		s.scheduleUpdate()
	}
	s.timer = time.AfterFunc(readinessInterval, func() {
		if s.feed.getSignal().removeWaiter(&s.waiter) {
			s.scheduleUpdate()
		}
	})
}

func (s *subscription) cancel() {
	s.isCancelled.Store(true)
	s.timer.Stop()
	s.feed.getSignal().removeWaiter(&s.waiter)
}

func (s *subscription) scheduleUpdate() {
	if !s.isCancelled.Load() {
		s.socket.session.Schedule(s.work, notificationCost, s.sendUpdate)
	}
}

// waitForChange passes the subscription to the signal, until the feed changes after version or the timer expires.
func (s *subscription) waitForChange(version uint64) {
	if !s.isCancelled.Load() {
		s.feed.getSignal().addWaiter(&s.waiter, version, s.socket.session.HasPriority())
		s.timer.Reset(cmp.Or(s.heartbeatInterval, readinessInterval))
	}
}

// sendUpdate sends the next items or a heartbeat. It sends nothing while the replica is not ready.
func (s *subscription) sendUpdate() {
	replica := s.socket.server.replica
	session := s.socket.session
	version := s.feed.getSignal().version.Load()
	prefetchErr := s.prefetchErr
	s.prefetchErr = nil
	err := replica.CheckReady()
	summary, _ := replica.Watch()
	update := protocol.Update[json.RawMessage]{Head: s.feed.getHead(&summary), NowMs: summary.NowMs}
	if err != nil || s.cursor > update.Head {
		s.finishUpdate(update, version, err)
		return
	}
	count := int(min(update.Head-s.cursor+1, maxLoadCount))
	// Neither earlier items nor heartbeats wait for an item's prefetch, whose end changes the signal.
	if loadedCount := s.feed.countLoadedItems(s.cursor, count); loadedCount > 0 {
		count = loadedCount
	} else if s.heartbeatInterval > 0 {
		s.finishUpdate(update, version, prefetchErr)
		return
	}
	byteLimit := maxUpdateBytes
	if count > 1 && session.IsContended(s.work) {
		count = min(count, firstChunkLength)
		byteLimit = contendedUpdateBytes
	}
	s.feed.readItems(session, s.work, s.cursor, count, func(items []json.RawMessage, err error) {
		update.Items = limitBytes(items, byteLimit)
		s.finishUpdate(update, version, err)
	})
}

func limitBytes(items []json.RawMessage, byteLimit int) []json.RawMessage {
	for index, item := range items {
		byteLimit -= len(item)
		if byteLimit <= 0 {
			return items[:index+1]
		}
	}
	return items
}

func (s *subscription) finishUpdate(update protocol.Update[json.RawMessage], version uint64, err error) {
	if s.socket.server.replica.GetStateGeneration() != s.stateGeneration {
		s.endWithError(errStateDiscarded)
		return
	}
	if err != nil {
		s.handleFailure(version, err)
		return
	}
	s.failedAt = time.Time{}
	s.cursor += protocol.Uint64(len(update.Items))
	results := update.Items
	if s.heartbeatInterval > 0 {
		results = []json.RawMessage{encodeUpdate(update)}
	}
	if len(results) == 0 {
		s.socket.session.RecordProgress()
		s.waitForChange(version)
		return
	}
	s.sendNotifications(results, func() {
		if s.cursor > update.Head || len(update.Items) == 0 {
			s.waitForChange(version)
		} else {
			s.scheduleUpdate()
		}
	})
}

// handleFailure lets a subscription without heartbeats outlast an election.
func (s *subscription) handleFailure(version uint64, err error) {
	if s.failedAt.IsZero() {
		s.failedAt = time.Now()
	}
	isBrief := time.Since(s.failedAt) < readinessInterval/2
	if s.heartbeatInterval == 0 && isBrief && protocol.GetReason(err).IsRetryable() {
		s.waitForChange(version)
	} else {
		s.endWithError(err)
	}
}

func (s *subscription) endWithError(err error) {
	switch {
	case !s.socket.removeSubscription(s.id):
	case s.heartbeatInterval > 0:
		notification := jsonrpc.AppendNotification(nil, s.notificationMethod, jsonrpc.Reply{ID: s.id, Err: err})
		s.socket.conn.Send(wsconn.Message{Data: notification})
	default: // Ethereum client libraries have no error notification, but all of them report a closed connection.
		go s.socket.closeWithError(err)
	}
}

// sendNotifications calls resume once they have been written, or the connection has failed.
func (s *subscription) sendNotifications(results []json.RawMessage, resume func()) {
	if s.isCancelled.Load() {
		return
	}
	session := s.socket.session
	byteCount := sumLengths(results)
	outputBytes := byteCount + (len(results)-1)*notificationOverheadBytes
	session.Charge(s.work, cost.Multiply(max(0, outputBytes-callOverheadBytes), cost.RawByte), outputBytes)
	// The writer holds a second copy.
	heldBytes := 2*byteCount + len(results)*notificationOverheadBytes
	session.ReserveMemory(heldBytes)
	messages := make([]wsconn.Message, len(results))
	for index, result := range results {
		messages[index].Append = func(buffer []byte) []byte {
			return jsonrpc.AppendNotification(buffer, s.notificationMethod, jsonrpc.Reply{ID: s.id, Result: result})
		}
	}
	messages[len(messages)-1].Done = func() {
		session.FreeMemory(heldBytes)
		resume()
	}
	s.socket.conn.Send(messages...)
}

func encodeUpdate(update protocol.Update[json.RawMessage]) json.RawMessage {
	const envelopeBytes = 80
	encoded := make([]byte, 0, sumLengths(update.Items)+len(update.Items)+envelopeBytes)
	encoded = fmt.Appendf(encoded, `{"head":"%#x","nowMs":"%#x","items":[`, uint64(update.Head), uint64(update.NowMs))
	return append(appendElements(encoded, update.Items...), "]}"...)
}
