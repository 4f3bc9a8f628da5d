//go:build !linux

package load

import "net"

// newLoopbackDialer returns the default dialer, because only Linux assigns all of 127.0.0.0/8 to the host.
func newLoopbackDialer(byte) *net.Dialer { return new(net.Dialer) }
