package httpconn

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// setUserTimeout bounds the retransmission of unacknowledged data, during which TCP sends no keepalive probe.
func setUserTimeout(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		timeoutMs := int((probeDelay + probeTimeout).Milliseconds())
		// A sandbox may lack the option, and the connection works without it.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, timeoutMs)
	})
}
