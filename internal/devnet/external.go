package devnet

import (
	"path/filepath"

	"arbiter/internal/deployment"
)

// NewProcess returns a stopped process that runs command and logs to the instance's directory.
// The command need not be a service of arbiter.
func NewProcess(instance *deployment.Instance, command ...string) *Process {
	process := &Process{Instance: instance, Command: command, LogPath: filepath.Join(instance.Directory, "output.log"), exited: make(chan struct{})}
	close(process.exited)
	return process
}
