package devnet

import "syscall"

// NewChildAttributes makes a child die with its parent. The child gets its own process group, so that Ctrl-C reaches
// only the parent, which stops its children in order.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
