package connlimit

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// The backlogs of a FairListener, by the index of their socket.
const (
	defaultBacklog = iota
	floodBacklog
	reservedBacklog
	backlogCount
)

const (
	// prefetchCount is the number of connections of each backlog that can be open before Accept returns them.
	prefetchCount = 8
	// steeringInterval is the least time between two selections of the flooding sources.
	steeringInterval = 50 * time.Millisecond
	// maxFloodSources keeps a program within the 20 KiB that older kernels allow for a socket's options.
	maxFloodSources = 2000
	// minFloodCount is above the number of connections that one service opens at once.
	minFloodCount = 8
	// The counts are halved after countHalfLife, and when they have maxCountedSources.
	countHalfLife     = 4 * time.Second
	maxCountedSources = 1 << 14
)

// FairListener gives the source networks that flood a TCP port a kernel backlog of their own.
//
// A backlog is FIFO, so a flood that outruns the accept loop delays every client in it, and then overflows it. On
// Linux, FairListener listens with three sockets, which get equal turns, and the kernel selects one by the source
// address. It refuses no connection itself. See journal/accept-queue.md.
//
// It is safe for concurrent use.
type FairListener struct {
	// sockets has only the element defaultBacklog if the kernel can't steer connections.
	sockets  []net.Listener
	accepted [backlogCount]chan net.Conn
	failures chan error
	lifetime context.Context
	cancel   context.CancelFunc

	mutex sync.Mutex
	// counts holds the recent connections of each source, less those passed to DiscountConnection.
	counts              map[netip.Prefix]int
	steering            steering
	halvedAt, steeredAt time.Time
}

// steering selects the backlog of a new connection. reservedAddresses take precedence.
type steering struct {
	reservedAddresses []netip.Addr
	floodSources      []netip.Prefix
}

// NewFairListener takes ownership of listener. The caller must call Close.
func NewFairListener(listener net.Listener) *FairListener {
	added, err := addBacklogs(listener)
	if err != nil {
		slog.Warn("floods of connections share one backlog with all clients", "address", listener.Addr(), "error", err)
	}
	l := &FairListener{
		sockets: append([]net.Listener{listener}, added...), failures: make(chan error),
		counts: map[netip.Prefix]int{}, halvedAt: time.Now(),
	}
	l.lifetime, l.cancel = context.WithCancel(context.Background())
	for index, socket := range l.sockets {
		l.accepted[index] = make(chan net.Conn, prefetchCount-1)
		go l.prefetchConnections(socket, l.accepted[index])
	}
	return l
}

func (l *FairListener) prefetchConnections(socket net.Listener, accepted chan net.Conn) {
	for l.lifetime.Err() == nil {
		conn, err := socket.Accept()
		if err != nil {
			select {
			case l.failures <- err:
			case <-l.lifetime.Done():
			}
			continue
		}
		select {
		case accepted <- conn:
		case <-l.lifetime.Done():
			_ = conn.Close()
		}
	}
	close(accepted)
	for conn := range accepted {
		_ = conn.Close()
	}
}

// Accept implements net.Listener.
func (l *FairListener) Accept() (conn net.Conn, err error) {
	select {
	case conn = <-l.accepted[defaultBacklog]:
	case conn = <-l.accepted[floodBacklog]:
	case conn = <-l.accepted[reservedBacklog]:
	case err = <-l.failures:
	}
	if conn == nil {
		return nil, cmp.Or(err, net.ErrClosed)
	}
	l.countConnection(l.GetSource(conn.RemoteAddr()))
	return conn, nil
}

// Addr implements net.Listener.
func (l *FairListener) Addr() net.Addr { return l.sockets[defaultBacklog].Addr() }

// Close implements net.Listener.
func (l *FairListener) Close() error {
	l.cancel()
	return closeSockets(l.sockets)
}

func closeSockets(sockets []net.Listener) (err error) {
	for _, socket := range sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}

// ReserveBacklog gives addresses a backlog that no other address can use, and makes each a source of its own.
func (l *FairListener) ReserveBacklog(addresses []netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next := steering{floodSources: l.steering.floodSources}
	for _, address := range addresses {
		next.reservedAddresses = append(next.reservedAddresses, address.Unmap())
	}
	l.setSteering(next)
}

// GetSource is like the function GetSource, but separates a reserved address from its network.
func (l *FairListener) GetSource(address net.Addr) netip.Prefix {
	tcpAddress, _ := address.(*net.TCPAddr)
	ip := tcpAddress.AddrPort().Addr().Unmap()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.Contains(l.steering.reservedAddresses, ip) {
		return netip.PrefixFrom(ip, ip.BitLen())
	}
	return GetSource(address)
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
	now := time.Now()
	halvingCount := int(now.Sub(l.halvedAt) / countHalfLife)
	if halvingCount > 0 || len(l.counts) >= maxCountedSources {
		l.halvedAt = now
		for counted, count := range l.counts {
			l.setCount(counted, count>>max(1, halvingCount))
		}
	}
	l.counts[source]++
	if now.Sub(l.steeredAt) < steeringInterval {
		return
	}
	l.steeredAt = now
	if sources := l.selectFloodSources(); !slices.Equal(sources, l.steering.floodSources) {
		l.setSteering(steering{reservedAddresses: l.steering.reservedAddresses, floodSources: sources})
	}
}

// The methods below require the mutex.

func (l *FairListener) setCount(source netip.Prefix, count int) {
	if count > 0 {
		l.counts[source] = count
	} else {
		delete(l.counts, source)
	}
}

func (l *FairListener) setSteering(next steering) {
	l.steering = next
	if len(l.sockets) < backlogCount {
		return
	}
	if err := next.attach(l.sockets[defaultBacklog]); err != nil && l.lifetime.Err() == nil {
		slog.Warn("the sources of the backlogs were not updated", "address", l.Addr(), "error", err)
	}
}

// selectFloodSources returns the busiest sources among those with at least half of the mean count, ordered by address.
// A source that floods from below that threshold soon exceeds it, because it has the default backlog's turns.
func (l *FairListener) selectFloodSources() []netip.Prefix {
	totalCount := 0
	counts := make([]int, 0, len(l.counts))
	for _, count := range l.counts {
		totalCount += count
		counts = append(counts, count)
	}
	threshold := max(minFloodCount, totalCount/len(counts)/2)
	if len(counts) > maxFloodSources {
		slices.Sort(counts)
		threshold = max(threshold, counts[len(counts)-maxFloodSources-1]+1)
	}
	var sources []netip.Prefix
	for source, count := range l.counts {
		if count >= threshold && !source.IsSingleIP() {
			sources = append(sources, source)
		}
	}
	slices.SortFunc(sources, netip.Prefix.Compare)
	return sources
}
