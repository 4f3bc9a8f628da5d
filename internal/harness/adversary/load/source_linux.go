package load

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// newLoopbackDialer returns a dialer whose source is in one of 256 /24 networks. The honest clients use 127.0.0.0/24.
func newLoopbackDialer(networkNumber byte) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, networkNumber, 1)}, Control: deferPortSelection}
}

// deferPortSelection lets connect choose the source port. A port that bind chooses is lost to the honest clients.
func deferPortSelection(_, _ string, conn syscall.RawConn) error {
	var optionError error
	err := conn.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionError)
}
