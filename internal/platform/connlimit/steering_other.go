//go:build !linux

package connlimit

import "net"

func addBacklogs(net.Listener) ([]net.Listener, error) { return nil, nil }

func (steering) attach(net.Listener) error { return nil }
