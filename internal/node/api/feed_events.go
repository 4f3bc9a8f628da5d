package api

import (
	"context"
	"encoding/json"

	"arbiter/internal/node/admission"
	"arbiter/protocol"
)

// eventFeed loads events on demand, at the expense of the first subscriber that needs them.
type eventFeed struct {
	replica Replica
	cache   itemCache
	signal  feedSignal
}

func (f *eventFeed) getHead(summary *protocol.Summary) protocol.Uint64 { return summary.EventCount }
func (f *eventFeed) getSignal() *feedSignal                            { return &f.signal }

// followReplica signals each change until ctx ends.
func (f *eventFeed) followReplica(ctx context.Context) {
	var head protocol.Uint64
	for ctx.Err() == nil {
		summary, changed := f.replica.Watch()
		if summary.EventCount != head {
			head = summary.EventCount
			f.signal.publishChange(nil)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (f *eventFeed) readItems(
	session *admission.Session, work admission.Kind, from protocol.Uint64, count int, resume itemsFunc,
) {
	tag := cacheTag{stateGeneration: f.replica.GetStateGeneration()}
	if items := f.cache.getItems(tag, from, count); len(items) > 0 {
		resume(items, nil)
		return
	}
	var items []json.RawMessage
	page, err := readEvents(f.replica, from, min(count, 2*chunkLength))
	if err == nil {
		items, err = encodeItems(page.Items, from, maxUpdateBytes)
	}
	session.Charge(work, computeChunkCost(len(page.Items), sumLengths(items)), 0)
	f.cache.addItems(tag, from, items)
	resume(items, err)
}

func (f *eventFeed) countLoadedItems(_ protocol.Uint64, count int) int { return count }
