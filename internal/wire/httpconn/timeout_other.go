//go:build !linux

package httpconn

import "syscall"

func setUserTimeout(_, _ string, _ syscall.RawConn) error { return nil }
