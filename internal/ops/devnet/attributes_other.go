//go:build !linux

package devnet

import "syscall"

// NewChildAttributes keeps a child in its parent's process group, because only Linux has a parent-death signal.
func NewChildAttributes() *syscall.SysProcAttr { return nil }
