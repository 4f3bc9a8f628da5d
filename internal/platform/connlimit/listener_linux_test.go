package connlimit

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A dropped SYN fails a dial however long it may take, so only the dials that must fail have the short timeout.
const (
	droppedDialTimeout = 50 * time.Millisecond
	dialTimeout        = 10 * time.Second
)

func listen(t *testing.T, address string) *FairListener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return NewFairListener(listener)
}

func dial(t *testing.T, listener net.Listener, source string, timeout time.Duration) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}, Timeout: timeout}
	conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	if err == nil {
		t.Cleanup(func() { _ = conn.Close() })
	}
	return conn, err
}

func requireConnected(t *testing.T, listener net.Listener, source string) net.Conn {
	t.Helper()
	conn, err := dial(t, listener, source, dialTimeout)
	require.NoError(t, err)
	return conn
}

func requireDropped(t *testing.T, listener net.Listener, source string) {
	t.Helper()
	_, err := dial(t, listener, source, droppedDialTimeout)
	require.True(t, os.IsTimeout(err), "dial from %s: %v", source, err)
}

func acceptConnection(t *testing.T, listener net.Listener) net.Conn {
	conn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestLongBacklogBlocksOnlyTheFloodingNetworkUntilItIsShort(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	listener.SetExemptAddresses([]netip.Addr{netip.MustParseAddr("::ffff:127.1.1.9")})
	oldest := requireConnected(t, listener, "127.1.1.1")
	oldestAccepted := acceptConnection(t, listener)
	for range highBacklogLength {
		requireConnected(t, listener, "127.1.1.1")
		acceptConnection(t, listener)
		requireConnected(t, listener, "127.1.2.1")
		listener.DiscountConnection(acceptConnection(t, listener).RemoteAddr())
	}
	for range highBacklogLength + 8 {
		requireConnected(t, listener, "127.1.1.1")
	}
	acceptConnection(t, listener)

	requireDropped(t, listener, "127.1.1.2")
	for _, source := range []string{"127.1.1.9", "127.1.2.1", "127.1.3.1"} {
		requireConnected(t, listener, source)
	}
	_, err := oldest.Write([]byte{1})
	require.NoError(t, err)
	_, err = oldestAccepted.Read(make([]byte, 1))
	require.NoError(t, err)

	for range highBacklogLength {
		acceptConnection(t, listener)
	}
	requireConnected(t, listener, "127.1.1.2")
}

func TestFullBacklogAdmitsOnlyExemptAddresses(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	listener.SetExemptAddresses([]netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("127.1.1.9")})
	listener.updateFilter(fullBacklogLength)
	requireDropped(t, listener, "127.1.1.8")
	exempt := requireConnected(t, listener, "127.1.1.9")
	require.Equal(t, netip.MustParsePrefix("127.1.1.9/32"), listener.GetSource(exempt.LocalAddr()))
}

func TestFilterHoldsTheBusiestOfManyNetworks(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	getAddress := func(index int) netip.Addr {
		return netip.AddrFrom4([4]byte{127, byte(1 + index/256), byte(index), 1})
	}
	for index := range maxBlockedSources + 1 {
		listener.counts[netip.PrefixFrom(getAddress(index), 24).Masked()] = 10*maxBlockedSources - index
	}
	listener.updateFilter(highBacklogLength)
	for _, index := range []int{0, 254, 255, maxBlockedSources - 1} {
		requireDropped(t, listener, getAddress(index).String())
	}
	requireConnected(t, listener, getAddress(maxBlockedSources).String())
}

func TestFilterMatchesIPv6(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "[::1]:0")
	if err != nil {
		t.Skip("the host has no IPv6 loopback address:", err)
	}
	defer listener.Close()
	filter := synFilter{blockedSources: []netip.Prefix{netip.MustParsePrefix("0:0:1::/48")}}
	require.NoError(t, attachFilter(listener, filter))
	requireConnected(t, listener, "::1")
	filter.blockedSources = append(filter.blockedSources, GetSource(listener.Addr()))
	require.NoError(t, attachFilter(listener, filter))
	requireDropped(t, listener, "::1")
	filter.exemptAddresses = []netip.Addr{netip.IPv6Loopback()}
	require.NoError(t, attachFilter(listener, filter))
	requireConnected(t, listener, "::1")
}
