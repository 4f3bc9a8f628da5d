// Package connlimit bounds the connections of a server and the memory that they hold. At a limit it evicts the
// connections that make the least progress, because refusing new ones would let idle connections lock everybody out.
//
// The lock order is Table.evictionMutex, any lock of an Owner, Entry.mutex, Table.mutex.
package connlimit

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// connectionBytes is the stack, buffers and state of an idle connection without TLS.
const connectionBytes = 14 << 10

// Options configures a Table.
type Options struct {
	// MaxConnections is lowered to fit the process's limit on open files.
	MaxConnections int
	// MaxHeldBytes limits the requests and responses of all connections.
	MaxHeldBytes int
	// OnEviction is optional. limit is "connections" or "memory".
	OnEviction func(limit string)
}

// Table is the set of connections that share the limits. It is safe for concurrent use, as are its entries.
type Table struct {
	options Options
	// These are the sums over the entries. The limit of footprintBytes is MaxConnections * connectionBytes.
	heldBytes, footprintBytes atomic.Int64
	// evictionMutex admits one eviction scan at a time.
	evictionMutex sync.Mutex

	mutex    sync.Mutex
	entries  map[*Entry]struct{}
	isClosed bool
}

// Owner is the connection that an Entry accounts for.
type Owner interface {
	// Evict closes the connection and ends its work. It may be called more than once.
	Evict()
	GetProtection() Protection
}

// Entry is the account of one connection. It counts only between Insert and Remove.
type Entry struct {
	table  *Table
	owner  Owner
	source netip.Prefix

	mutex sync.Mutex
	// footprintBytes is the memory that the connection needs even while idle. It is zero outside the table.
	footprintBytes int
	heldBytes      int
	// progressAt is when the entry was inserted, began to hold memory, or last released some.
	progressAt time.Time
}

// NewTable returns an empty table.
func NewTable(options Options) *Table {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		// The store and the other listeners keep a quarter of the descriptors, and up to half of a small limit.
		const minReservedCount = 1024
		reservedCount := max(limit.Cur/4, min(limit.Cur/2, minReservedCount))
		options.MaxConnections = int(min(uint64(options.MaxConnections), limit.Cur-reservedCount))
	}
	return &Table{options: options, entries: map[*Entry]struct{}{}}
}

// GetSource returns the /24 or /48 network of a TCP address, which is the unit that one party usually controls.
// All other addresses, including nil, have the zero prefix.
func GetSource(address net.Addr) netip.Prefix {
	tcpAddress, _ := address.(*net.TCPAddr)
	ip := tcpAddress.AddrPort().Addr().Unmap()
	bitCount := 48
	if ip.Is4() {
		bitCount = 24
	}
	source, _ := ip.Prefix(bitCount) // bitCount is valid for the address family.
	return source
}

// NewEntry returns an entry that is not in the table yet.
func (t *Table) NewEntry(source netip.Prefix, owner Owner) *Entry {
	return &Entry{table: t, owner: owner, source: source}
}

// CountEntries returns the number of entries in the table.
func (t *Table) CountEntries() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.entries)
}

// GetHeldBytes returns the bytes that all entries hold.
func (t *Table) GetHeldBytes() int { return int(t.heldBytes.Load()) }

// IsMemoryScarce reports whether the entries hold over half of MaxHeldBytes.
func (t *Table) IsMemoryScarce() bool { return t.GetHeldBytes() > t.options.MaxHeldBytes/2 }

// Close evicts every entry, and each one that is inserted later.
func (t *Table) Close() {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	for _, entry := range t.listEntries() {
		entry.evict()
	}
}

func (t *Table) listEntries() []*Entry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.AppendSeq(make([]*Entry, 0, len(t.entries)), maps.Keys(t.entries))
}

// Insert adds the entry to the table if it is absent, and counts as progress. It can evict any entry.
// It returns only once the table is within MaxConnections, so an accept loop never exceeds the limit on open files.
func (e *Entry) Insert() {
	t := e.table
	e.mutex.Lock()
	e.progressAt = time.Now()
	if e.footprintBytes == 0 {
		e.footprintBytes = connectionBytes
		t.footprintBytes.Add(connectionBytes)
	}
	t.mutex.Lock()
	t.entries[e] = struct{}{}
	isClosed := t.isClosed
	t.mutex.Unlock()
	e.mutex.Unlock()
	if isClosed {
		e.evict()
	}
	t.enforceConnectionLimit()
}

// Remove takes the entry and all of its memory out of the table, if it is present. It evicts nothing.
func (e *Entry) Remove() {
	t := e.table
	e.mutex.Lock()
	defer e.mutex.Unlock()
	t.heldBytes.Add(-int64(e.heldBytes))
	t.footprintBytes.Add(-int64(e.footprintBytes))
	e.heldBytes = 0
	e.footprintBytes = 0
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.entries, e)
}

func (e *Entry) evict() {
	e.Remove()
	e.owner.Evict()
}

// AddFootprint accounts for memory that the connection keeps while it is idle. It can evict any entry.
// byteCount may be negative, as long as the footprint, which starts at 14 KiB, stays positive.
func (e *Entry) AddFootprint(byteCount int) {
	e.mutex.Lock()
	if e.footprintBytes > 0 {
		e.footprintBytes += byteCount
		e.table.footprintBytes.Add(int64(byteCount))
	}
	e.mutex.Unlock()
	e.table.enforceConnectionLimit()
}

// AddHeldBytes accounts for buffered requests and responses, and returns the entry's new total. A positive byteCount
// can evict any entry, but never waits for memory. A negative one counts as progress, as does any while none is held.
func (e *Entry) AddHeldBytes(byteCount int) int {
	e.mutex.Lock()
	if e.footprintBytes > 0 {
		if byteCount < 0 || e.heldBytes == 0 {
			e.progressAt = time.Now()
		}
		e.heldBytes += byteCount
		e.table.heldBytes.Add(int64(byteCount))
	}
	heldBytes := e.heldBytes
	e.mutex.Unlock()
	// An entry that no scan would evict, such as one outside the table, must not wait for the scans of a flood.
	if options := &e.table.options; byteCount > 0 && heldBytes > options.MaxHeldBytes/2/options.MaxConnections {
		e.table.enforceMemoryLimit()
	}
	return heldBytes
}

// GetHeldBytes returns the bytes that the entry holds.
func (e *Entry) GetHeldBytes() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.heldBytes
}
