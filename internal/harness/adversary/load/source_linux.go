package load

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes keeps the receiver's window full. By default each blocked sender buffers megabytes, and thousands of
// them could exhaust the kernel's TCP memory, which a remote attacker would not share with the replicas.
const maxUnsentBytes = 64 << 10

// newLoopbackDialer returns a dialer whose source is in one of 256 /24 networks. The honest clients use 127.0.0.0/24.
func newLoopbackDialer(networkNumber byte) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, networkNumber, 1)}, Control: configureSocket}
}

// configureSocket lets connect choose the source port. A port that bind chooses is lost to the honest clients.
func configureSocket(_, _ string, conn syscall.RawConn) error {
	var optionError error
	err := conn.Control(func(descriptor uintptr) {
		optionError = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
		)
	})
	return errors.Join(err, optionError)
}
