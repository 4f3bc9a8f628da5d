package agent

import (
	"context"
	"sync"
	"time"

	"arbiter/client"
	"arbiter/protocol"
)

const (
	// pollInterval is the time between two reads of the summary. It bounds the delay of a seal without the stream.
	pollInterval = 100 * time.Millisecond
	// maxStreamBacklog is the number of unread events at which the stream skips to the newest one.
	maxStreamBacklog = 10 * protocol.MaxPageSize
)

// Observer receives what the agent reads from the arbiter, after the tracker has. Its methods must not block.
type Observer interface {
	// ObserveSummary is called about ten times a second, also concurrently.
	ObserveSummary(summary protocol.Summary)
	// ObserveEvents is called with consecutive events. Events may be missing between two calls.
	ObserveEvents(events []protocol.Event)
}

// pollSummaries asks the replicas in turn, until ctx ends. A replica that has not answered yet loses its turn.
// The polls alone keep the agent working; the event stream only makes it faster.
func (a *Agent) pollSummaries(ctx context.Context) error {
	idleReplicas := make(chan *client.Client, len(a.replicas))
	for _, replica := range a.replicas {
		idleReplicas <- replica
	}
	var polls sync.WaitGroup
	defer polls.Wait()
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; Receive(ctx, ticks) {
		polls.Go(func() { a.pollNextReplica(ctx, idleReplicas) })
	}
	return ctx.Err()
}

// pollNextReplica passes the turn of a replica that fails on to the next one.
func (a *Agent) pollNextReplica(ctx context.Context, idleReplicas chan *client.Client) {
	for range a.replicas {
		select {
		case replica := <-idleReplicas:
			err := a.pollReplica(ctx, replica)
			idleReplicas <- replica
			if err == nil {
				return
			}
		default:
			return
		}
	}
}

func (a *Agent) pollReplica(ctx context.Context, replica *client.Client) error {
	requestPosition := a.Tracker.getPosition()
	startTime := time.Now()
	summary, err := replica.GetSummary(ctx)
	if err != nil {
		return err
	}
	a.pollLatencies.addSample(time.Since(startTime))
	a.lastSummaryTime.Store(new(time.Now()))
	a.Tracker.observeSummary(summary, requestPosition)
	if a.Observer != nil {
		a.Observer.ObserveSummary(summary)
	}
	return nil
}

// followEvents keeps one event stream open, until ctx ends.
func (a *Agent) followEvents(ctx context.Context) error {
	for backoff := NewBackoff(); ctx.Err() == nil; backoff.Wait(ctx) {
		a.streamEvents(ctx)
	}
	return ctx.Err()
}

// streamEvents returns when the stream fails or falls behind, or when the arbiter has fewer events than it had.
func (a *Agent) streamEvents(ctx context.Context) {
	eventCount := a.Tracker.getPosition().eventCount
	for update, err := range a.Arbiter.StreamEvents(ctx, eventCount+1) {
		if err != nil {
			return
		}
		a.Tracker.observeEvents(update.Items)
		if a.Observer != nil && len(update.Items) > 0 {
			a.Observer.ObserveEvents(update.Items)
		}
		eventCount += protocol.Uint64(len(update.Items))
		head := a.Tracker.getPosition().eventCount
		if head < eventCount || head > eventCount+maxStreamBacklog {
			return
		}
	}
}
