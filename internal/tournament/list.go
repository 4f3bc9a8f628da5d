package tournament

import (
	"cmp"
	"iter"
	"slices"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// maxChunkSize bounds what the look-up of one list item decodes.
const maxChunkSize = 16 << 10

// list is the format of an append-only list that is numbered from 1. The items that one log entry appends share a
// few keys: each chunk of consecutive items is stored under the number of its last item.
type list[T any] struct {
	table table
	visit layout[T]
	// getNumber returns the field that holds an item's number.
	getNumber func(*T) *protocol.Uint64
}

var (
	eventList = list[protocol.Event]{
		tableEvent, visitEvent, func(e *protocol.Event) *protocol.Uint64 { return &e.Number },
	}
	resultList = list[protocol.Result]{
		tableResult, visitResult, func(r *protocol.Result) *protocol.Uint64 { return &r.Sequence },
	}
	payoutList = list[protocol.Payout]{
		tablePayout, visitPayout, func(p *protocol.Payout) *protocol.Uint64 { return &p.Number },
	}
	depositList = list[protocol.DepositRecord]{
		tableDeposit, visitDeposit, func(d *protocol.DepositRecord) *protocol.Uint64 { return &d.Number },
	}
	eliminationList = list[eliminationRecord]{
		tableElimination, (*eliminationRecord).visitFields,
		func(e *eliminationRecord) *protocol.Uint64 { return &e.Number },
	}
	garbageList = list[endedClaim]{
		tableGarbage, (*endedClaim).visitFields, func(e *endedClaim) *protocol.Uint64 { return &e.number },
	}
)

// scanItems yields each stored item whose number is at least from, with that number.
func (l list[T]) scanItems(reader Reader, from protocol.Uint64) iter.Seq2[protocol.Uint64, T] {
	return func(yield func(protocol.Uint64, T) bool) {
		var item, zero T
		for _, chunk := range reader.Scan(l.table.makeKey(from), l.table.makeUpperBound()) {
			decoder := codec.NewDecoder(chunk)
			for decoder.HasRemaining() {
				item = zero
				l.visit(&item, &decoder)
				if number := *l.getNumber(&item); number >= from && !yield(number, item) {
					return
				}
			}
		}
	}
}

// getItem returns the item with a number, or nil if it is not stored.
func (l list[T]) getItem(reader Reader, number protocol.Uint64) *T {
	for itemNumber, item := range l.scanItems(reader, number) {
		if itemNumber != number {
			break
		}
		return &item //nolint:staticcheck // only the first item is needed
	}
	return nil
}

// listBounds is the part of the header that describes one list: it holds the items in (trimmed, count].
type listBounds struct{ trimmed, count protocol.Uint64 }

// listWriter appends to a list and trims it.
type listWriter[T any] struct {
	list[T]
	*listBounds
	store Store
	chunk codec.Codec
	// item is a field so that appendItem does not allocate.
	item T
}

// chunkWriter is a listWriter of any item type.
type chunkWriter interface {
	getTable() table
	flushChunk()
}

// newWriter returns a writer and inserts it into m.lists, whose order does not depend on the order of the calls.
func (l list[T]) newWriter(m *Machine, bounds *listBounds) *listWriter[T] {
	writer := &listWriter[T]{list: l, listBounds: bounds, store: m.store}
	m.lists = append(m.lists, writer)
	slices.SortFunc(m.lists, func(a, b chunkWriter) int { return cmp.Compare(a.getTable(), b.getTable()) })
	return writer
}

func (l list[T]) getTable() table { return l.table }

// appendItem assigns the next number to item. The store has the item after the next flushChunk.
func (w *listWriter[T]) appendItem(item T) {
	w.count++
	w.item = item
	*w.getNumber(&w.item) = w.count
	w.visit(&w.item, &w.chunk)
	if len(w.chunk.Encoded()) >= maxChunkSize {
		w.flushChunk()
	}
}

func (w *listWriter[T]) flushChunk() {
	if encoded := w.chunk.Encoded(); len(encoded) > 0 {
		w.store.Set(w.table.makeKey(w.count), encoded)
		w.chunk = codec.NewEncoder(encoded[:0])
	}
}

// trimThrough drops the items up to last. A chunk that also holds later items is deleted by a later call.
func (w *listWriter[T]) trimThrough(last protocol.Uint64) {
	if last <= w.trimmed {
		return
	}
	var chunkNumbers []protocol.Uint64
	for key := range w.store.Scan(w.table.makeKey(w.trimmed+1), w.table.makeKey(last+1)) {
		chunkNumbers = append(chunkNumbers, decodeKeyNumber(key))
	}
	for _, number := range chunkNumbers {
		w.store.Delete(w.table.makeKey(number))
	}
	w.trimmed = last
}

// collectPage returns the first limit items. Each item is yielded with the cursor that starts a page at it.
func collectPage[T any](items iter.Seq2[protocol.Uint64, T], limit int) protocol.Page[T] {
	limit = clampPageLimit(limit)
	page := protocol.Page[T]{Items: []T{}}
	for cursor, item := range items {
		if len(page.Items) == limit {
			page.Next = new(cursor)
			break
		}
		page.Items = append(page.Items, item)
	}
	return page
}

func clampPageLimit(limit int) int {
	if limit <= 0 {
		return protocol.MaxPageSize
	}
	return min(limit, protocol.MaxPageSize)
}
