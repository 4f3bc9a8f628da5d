package connlimit

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listenOn(t *testing.T, address string) (*FairListener, error) {
	socket, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	if err != nil {
		return nil, err
	}
	listener := NewFairListener(socket)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, nil
}

func dialFrom(t *testing.T, listener net.Listener, source string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
	conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// acceptAddress returns the remote address of the next connection.
func acceptAddress(t *testing.T, listener net.Listener) net.Addr {
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	return conn.RemoteAddr()
}

// findBacklog returns the backlog that the kernel selects for source. All backlogs must be empty.
func findBacklog(t *testing.T, listener *FairListener, source string) (index int) {
	dialFrom(t, listener, source)
	var conn net.Conn
	select {
	case conn = <-listener.accepted[defaultBacklog]:
		index = defaultBacklog
	case conn = <-listener.accepted[floodBacklog]:
		index = floodBacklog
	case conn = <-listener.accepted[reservedBacklog]:
		index = reservedBacklog
	}
	require.NoError(t, conn.Close())
	return index
}

func TestConnectionOvertakesTheBacklogOfAFlood(t *testing.T) {
	const floodSource, floodLength = "127.1.1.1", 120
	for name, source := range map[string]string{
		"new network": "127.1.3.1", "busy network that finishes": "127.1.2.1", "reserved address": "127.1.1.9",
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := listenOn(t, "127.0.0.1:0")
			require.NoError(t, err)
			listener.ReserveBacklog([]netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("::ffff:127.1.1.9")})
			for range 2 * minFloodCount {
				time.Sleep(steeringInterval / 4)
				dialFrom(t, listener, floodSource)
				acceptAddress(t, listener)
				dialFrom(t, listener, "127.1.2.1")
				listener.DiscountConnection(acceptAddress(t, listener))
			}
			for range floodLength {
				dialFrom(t, listener, floodSource)
			}
			expected := dialFrom(t, listener, source).LocalAddr()
			require.Eventually(t, func() bool {
				return len(listener.accepted[defaultBacklog])+len(listener.accepted[reservedBacklog]) > 0
			}, time.Minute, time.Millisecond)
			// Each turn is random, so this fails with a probability of 2^-60.
			for count := 0; acceptAddress(t, listener).String() != expected.String(); count++ {
				require.Less(t, count, floodLength/2)
			}
		})
	}
}

func TestBusiestNetworksAreSteeredUntilTheirCountsDecay(t *testing.T) {
	listener, err := listenOn(t, "127.0.0.1:0")
	require.NoError(t, err)
	getAddress := func(index int) netip.Addr {
		return netip.AddrFrom4([4]byte{127, byte(1 + index/256), byte(index), 1})
	}
	for index := range maxFloodSources + 1 {
		listener.counts[netip.PrefixFrom(getAddress(index), 24).Masked()] = 10*maxFloodSources - index
	}
	listener.countConnection(GetSource(listener.Addr()))
	for _, index := range []int{0, 254, 255, maxFloodSources - 1} {
		require.Equal(t, floodBacklog, findBacklog(t, listener, getAddress(index).String()), "network %d", index)
	}
	require.Equal(t, defaultBacklog, findBacklog(t, listener, getAddress(maxFloodSources).String()))

	listener.halvedAt = time.Now().Add(-time.Hour)
	listener.steeredAt = listener.halvedAt
	listener.countConnection(GetSource(listener.Addr()))
	require.Equal(t, defaultBacklog, findBacklog(t, listener, getAddress(0).String()))
}

func TestSteeringMatchesIPv6(t *testing.T) {
	listener, err := listenOn(t, "[::1]:0")
	if err != nil {
		t.Skip("the host has no IPv6 loopback address:", err)
	}
	sources := []netip.Prefix{netip.MustParsePrefix("0:0:1::/48")}
	listener.setSteering(steering{floodSources: sources})
	require.Equal(t, defaultBacklog, findBacklog(t, listener, "::1"))
	listener.setSteering(steering{floodSources: append(sources, GetSource(listener.Addr()))})
	require.Equal(t, floodBacklog, findBacklog(t, listener, "::1"))
	listener.ReserveBacklog([]netip.Addr{netip.IPv6Loopback()})
	require.Equal(t, reservedBacklog, findBacklog(t, listener, "::1"))
}

func TestPortIsExclusiveUntilClose(t *testing.T) {
	listener, err := listenOn(t, "127.1.1.7:0")
	require.NoError(t, err)
	_, err = listenOn(t, listener.Addr().String())
	require.ErrorIs(t, err, syscall.EADDRINUSE)

	waiting := dialFrom(t, listener, "127.0.0.1")
	require.NoError(t, listener.Close())
	_, err = waiting.Read(make([]byte, 1))
	require.Error(t, err)
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = listenOn(t, listener.Addr().String())
	require.NoError(t, err)
}
