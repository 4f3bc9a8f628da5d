//go:build !linux

package connlimit

import "net"

func getBacklogLength(net.Listener) int { return 0 }

func attachFilter(net.Listener, synFilter) error { return nil }

func detachFilter(any) {}
