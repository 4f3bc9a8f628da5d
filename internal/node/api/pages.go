package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/protocol"
)

// A page is read in chunks, one per job. Under contention it ends after the first, so that every waiting client gets
// a short page soon instead of a long one late, and no partial pages pile up in memory.
const (
	firstChunkLength = 16
	chunkLength      = 64
	// expectedItemBytes is the JSON of a claim, which is the largest common item.
	expectedItemBytes = 400
	pagePrefix        = `{"items":[`
)

// pageParams are the optional parameters of a paged query.
type pageParams struct{ Cursor, Limit protocol.Uint64 }

func (p pageParams) getLimit() int {
	return int(min(cmp.Or(p.Limit, protocol.MaxPageSize), protocol.MaxPageSize))
}

type pageFunc[Source, T any] func(source Source, cursor protocol.Uint64, limit int) protocol.Page[T]

type chunkReader[T any] func(cursor protocol.Uint64, limit int) (protocol.Page[T], error)

func newChunkReader[Source, T any](c *call, access accessFunc[Source], getPage pageFunc[Source, T]) chunkReader[T] {
	return func(cursor protocol.Uint64, limit int) (chunk protocol.Page[T], err error) {
		err = access(c.server.replica, func(source Source) { chunk = getPage(source, cursor, limit) })
		return chunk, err
	}
}

// pageBuilder assembles the JSON of one protocol.Page. One job owns it at a time.
type pageBuilder[T any] struct {
	call           *call
	readChunk      chunkReader[T]
	cursor         protocol.Uint64
	remainingCount int
	// encoded holds pagePrefix and the items so far.
	encoded []byte
}

// answerPage schedules a linearizable read of one page.
func answerPage[T any](c *call, params pageParams, readChunk chunkReader[T]) {
	builder := &pageBuilder[T]{
		call: c, readChunk: readChunk, cursor: params.Cursor, remainingCount: params.getLimit(),
		encoded: []byte(pagePrefix),
	}
	limit := min(builder.remainingCount, firstChunkLength)
	c.scheduleAfterBarrier(admission.ScopeState, estimateChunk(limit), func() {
		if c.isBatchFull() {
			c.completeCall(nil, errBatchResultTooLarge)
		} else {
			builder.appendChunk(limit)
		}
	})
}

func estimateChunk(itemCount int) time.Duration {
	return computeChunkCost(itemCount, itemCount*expectedItemBytes)
}

func computeChunkCost(itemCount, byteCount int) time.Duration {
	return lookupCost + cost.Multiply(itemCount, cost.Item) + cost.Multiply(byteCount, cost.JSONByte)
}

func (b *pageBuilder[T]) appendChunk(limit int) {
	c := b.call
	chunk, err := b.readChunk(b.cursor, limit)
	var array []byte
	if err == nil {
		array, err = json.Marshal(chunk.Items)
	}
	if err != nil {
		c.completeCall(nil, err)
		return
	}
	if len(chunk.Items) > 0 {
		b.encoded = appendElements(b.encoded, array[1:len(array)-1])
	}
	extraCost := computeChunkCost(len(chunk.Items), len(array)) - estimateChunk(limit)
	hasReachedScanLimit := len(chunk.Items) < limit && chunk.Next != nil
	if hasReachedScanLimit {
		extraCost += cost.MaxJob
	}
	c.addResultBytes(len(array), extraCost)
	b.remainingCount -= limit
	isComplete := chunk.Next == nil || b.remainingCount == 0
	if isComplete || hasReachedScanLimit || c.isBatchFull() || c.session.IsContended(c.work) {
		c.completeCall(appendPageSuffix(b.encoded, chunk.Next), nil)
		return
	}
	b.cursor = *chunk.Next
	nextLimit := min(b.remainingCount, chunkLength)
	c.session.Schedule(c.work, estimateChunk(nextLimit), func() { b.appendChunk(nextLimit) })
}

// appendElements appends JSON values to an open array. json.Marshal would scan each of them again.
func appendElements(array []byte, elements ...json.RawMessage) []byte {
	for _, element := range elements {
		if array[len(array)-1] != '[' {
			array = append(array, ',')
		}
		array = append(array, element...)
	}
	return array
}

func appendPageSuffix(page []byte, next *protocol.Uint64) json.RawMessage {
	if next == nil {
		return append(page, `],"next":null}`...)
	}
	return fmt.Appendf(page, `],"next":"%#x"}`, uint64(*next))
}
