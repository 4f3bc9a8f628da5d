package client

import (
	"errors"
	"math"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/retry"
	"arbiter/internal/wire/wsconn"
)

const (
	// checksPerTimeout is the least number of liveness checks, and that of stream heartbeats, per failover timeout.
	checksPerTimeout = 3
	// A call is hedged after checksPerTimeout checks of a silent replica. Their interval is delayFactor times the
	// link's peak delay, and at least 1/maxSpeedup of the longest one. See journal/failover.md.
	delayFactor   = 2
	maxSpeedup    = 5
	delayHalfLife = 10 * time.Second
	// slowCallDuration is the time after which a call stalls although its replica still answers probes.
	slowCallDuration = 10 * time.Second

	// An error in the response to readinessProbeID closes the link. Any response to delayProbeID is a sign of life.
	readinessProbeID = math.MaxInt64
	delayProbeID     = readinessProbeID - 1
)

// liveness is the state of a link's checks, which run while calls are pending. The link's mutex guards it.
// Its durations are sums of check intervals and not elapsed time, so that a paused client does not blame the replica.
type liveness struct {
	startedAt time.Time
	// delays holds the round trips of the probes, and the times by which checks were late.
	delays retry.Peak
	// delayProbeSentAt is zero unless a response to delayProbeID is due.
	delayProbeSentAt time.Time
	// sinceReadinessProbe starts again when the checks do.
	sinceReadinessProbe time.Duration
	silence             time.Duration
	silentCheckCount    int
	// checkedBytes is the number of received bytes at the last check.
	checkedBytes     uint64
	isCheckScheduled bool
}

func newLiveness(roundTrip time.Duration) liveness {
	created := liveness{startedAt: time.Now(), delays: retry.Peak{HalfLife: delayHalfLife}}
	created.addDelay(roundTrip)
	return created
}

func (l *liveness) addDelay(delay time.Duration) { l.delays.AddSample(time.Since(l.startedAt), delay) }

// startChecks needs the mutex.
func (l *link) startChecks() {
	if !l.isCheckScheduled {
		l.silence, l.silentCheckCount, l.sinceReadinessProbe = 0, 0, 0
		l.scheduleCheck()
	}
}

func (l *link) scheduleCheck() {
	l.isCheckScheduled = true
	l.checkedBytes = l.conn.GetReceivedBytes()
	longest := l.idleTimeout / checksPerTimeout
	interval := min(max(delayFactor*l.delays.GetValue(time.Since(l.startedAt)), longest/maxSpeedup), longest)
	dueAt := time.Now().Add(interval)
	time.AfterFunc(interval, func() { l.checkLiveness(interval, time.Since(dueAt)) })
}

func (l *link) checkLiveness(interval, lateness time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isCheckScheduled = false
	l.addDelay(lateness)
	if len(l.pending) == 0 {
		return
	}
	if l.conn.GetReceivedBytes() != l.checkedBytes {
		l.silence, l.silentCheckCount = 0, 0
	}
	l.silence += interval
	l.silentCheckCount++
	isSuspect := l.silentCheckCount >= checksPerTimeout
	isSilent := l.silence >= l.idleTimeout/checksPerTimeout*checksPerTimeout
	l.isStalled.Store(isSilent)
	if isSilent && l.attemptCount.Load() == 0 {
		l.cancel(errors.New("the replica is silent"))
		return
	}
	for id, call := range l.pending {
		if !call.isStalled && (isSilent || (isSuspect && call.canHedge) || time.Since(call.sentAt) > slowCallDuration) {
			call.isStalled = true
			l.pending[id] = call
			call.response <- jsonrpc.Response{Err: newConnectionError(l.conn, errStalled)}
		}
	}
	if !isSilent {
		l.sendProbes(interval)
	}
	l.scheduleCheck()
}

func (l *link) sendProbes(interval time.Duration) {
	l.sinceReadinessProbe += interval
	if l.sinceReadinessProbe >= l.idleTimeout/checksPerTimeout {
		l.sinceReadinessProbe = 0
		l.sendProbe(readinessProbeID)
	}
	if l.delayProbeSentAt.IsZero() {
		l.delayProbeSentAt = time.Now()
		l.sendProbe(delayProbeID)
	}
}

func (l *link) sendProbe(id uint64) {
	probe, _ := jsonrpc.EncodeRequest(id, "arbiter_ping") // It has no parameter.
	l.conn.Send(wsconn.Message{Data: probe})
}

func (l *link) recordProbeDelay() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.delayProbeSentAt.IsZero() {
		l.addDelay(min(time.Since(l.delayProbeSentAt), l.idleTimeout))
		l.delayProbeSentAt = time.Time{}
	}
}
