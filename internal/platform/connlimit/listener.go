package connlimit

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// The filter is attached from highBacklogLength waiting connections, and detached below lowBacklogLength.
	// From fullBacklogLength, which is half of Linux's default limit, it admits only the exempt addresses.
	lowBacklogLength  = 32
	highBacklogLength = 256
	fullBacklogLength = 2048
	// acceptsPerFilter is the number of accepted connections after which an attached filter is rebuilt.
	acceptsPerFilter = 256

	// maxBlockedSources keeps two filters within the 20 KiB that older kernels allow for a socket's options.
	maxBlockedSources = 1000
	// minBlockedCount is above the number of connections that the services of one host open at once.
	minBlockedCount = 16
	// The counts are halved after countHalfLife, and when they have maxCountedSources.
	countHalfLife     = 4 * time.Second
	maxCountedSources = 1 << 14
)

// FairListener shares the kernel's backlog of a TCP listener between source networks.
//
// The backlog is FIFO, so a flood that outruns the accept loop delays every client, and then overflows. While the
// backlog is long, FairListener makes the kernel drop the SYN segments of the networks with the most recent
// connections. Their hosts retransmit them. It drops nothing while the accept loop keeps up, and nothing on other
// systems than Linux. See journal/accept-queue.md.
//
// One goroutine calls Accept. The other methods are safe for concurrent use.
type FairListener struct {
	net.Listener

	// The goroutine that calls Accept owns these fields.
	isFiltering         bool
	acceptsUntilRebuild int
	hasLoggedFailure    bool

	mutex sync.Mutex
	// counts holds the recent connections of each source, less those passed to DiscountConnection.
	counts          map[netip.Prefix]int
	halvedAt        time.Time
	exemptAddresses []netip.Addr
}

// synFilter selects the SYN segments that the kernel drops. It never drops one from exemptAddresses.
type synFilter struct {
	exemptAddresses  []netip.Addr
	blockedSources   []netip.Prefix
	blocksAllSources bool
}

// NewFairListener takes ownership of listener.
func NewFairListener(listener net.Listener) *FairListener {
	return &FairListener{Listener: listener, counts: map[netip.Prefix]int{}, halvedAt: time.Now()}
}

// SetExemptAddresses reserves half of the backlog for addresses, and makes each of them a source of its own.
func (l *FairListener) SetExemptAddresses(addresses []netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.exemptAddresses = nil // A synFilter may still refer to the old slice.
	for _, address := range addresses {
		l.exemptAddresses = append(l.exemptAddresses, address.Unmap())
	}
}

// GetSource is like the function GetSource, but separates an exempt address from its network.
func (l *FairListener) GetSource(address net.Addr) netip.Prefix {
	tcpAddress, _ := address.(*net.TCPAddr)
	ip := tcpAddress.AddrPort().Addr().Unmap()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.Contains(l.exemptAddresses, ip) {
		return netip.PrefixFrom(ip, ip.BitLen())
	}
	return GetSource(address)
}

// Accept implements net.Listener.
func (l *FairListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	detachFilter(conn) // It would keep the inherited filter in the kernel's memory.
	l.countConnection(l.GetSource(conn.RemoteAddr()))
	l.updateFilter(getBacklogLength(l.Listener))
	return conn, nil
}

// DiscountConnection reports that an accepted connection from address is no part of a flood.
func (l *FairListener) DiscountConnection(address net.Addr) {
	source := l.GetSource(address)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setCount(source, l.counts[source]-1)
}

func (l *FairListener) countConnection(source netip.Prefix) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	halvingCount := int(time.Since(l.halvedAt) / countHalfLife)
	if halvingCount > 0 || len(l.counts) >= maxCountedSources {
		l.halvedAt = time.Now()
		for counted, count := range l.counts {
			l.setCount(counted, count>>max(1, halvingCount))
		}
	}
	l.counts[source]++
}

// setCount requires the mutex.
func (l *FairListener) setCount(source netip.Prefix, count int) {
	if count > 0 {
		l.counts[source] = count
	} else {
		delete(l.counts, source)
	}
}

// updateFilter leaves a filter attached only while connections wait, so a later call always detaches it.
func (l *FairListener) updateFilter(backlogLength int) {
	l.acceptsUntilRebuild--
	switch {
	case l.isFiltering && backlogLength < lowBacklogLength:
		l.isFiltering = false
		detachFilter(l.Listener)
	case l.isFiltering && l.acceptsUntilRebuild <= 0, !l.isFiltering && backlogLength >= highBacklogLength:
		l.isFiltering = true
		l.acceptsUntilRebuild = acceptsPerFilter
		err := attachFilter(l.Listener, l.buildFilter(backlogLength))
		if err != nil && !l.hasLoggedFailure {
			l.hasLoggedFailure = true
			slog.Warn("a flood of connections is not filtered", "address", l.Addr(), "error", err)
		}
	}
}

// buildFilter blocks the busiest sources among those with at least half of the mean count. A source that floods from
// below that threshold soon exceeds it, because only its connections are still accepted.
func (l *FairListener) buildFilter(backlogLength int) synFilter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	filter := synFilter{exemptAddresses: l.exemptAddresses}
	if len(l.exemptAddresses) > 0 && backlogLength >= fullBacklogLength {
		filter.blocksAllSources = true
		return filter
	}
	totalCount := 0
	for _, count := range l.counts {
		totalCount += count
	}
	threshold := max(minBlockedCount, totalCount/max(1, len(l.counts))/2)
	var sources []netip.Prefix
	for source, count := range l.counts {
		if count >= threshold && !source.IsSingleIP() {
			sources = append(sources, source)
		}
	}
	if len(sources) > maxBlockedSources {
		slices.SortFunc(sources, func(a, b netip.Prefix) int { return l.counts[b] - l.counts[a] })
		sources = sources[:maxBlockedSources]
	}
	filter.blockedSources = sources
	return filter
}
