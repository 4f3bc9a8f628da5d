package devnet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"arbiter/internal/ops/deployment"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 10 * time.Second

// Process controls one instance across restarts. Its methods are safe for concurrent use.
type Process struct {
	*deployment.Instance
	// Command and Environment, which extends the parent's, may be changed while the process is stopped.
	Command     []string
	Environment []string
	// LogPath receives the standard output and standard error of every run.
	LogPath string

	mutex sync.Mutex
	// child, exited and exitError describe the latest run. exited is closed unless that run is in progress.
	child     *os.Process
	exited    chan struct{}
	exitError error
	// usage has the CPU time of the finished runs, and the largest sampled peak RSS.
	usage Usage
}

// Usage is the resource use of a process over all its runs.
type Usage struct {
	CPUTime      time.Duration
	PeakRSSBytes uint64
}

// NewProcess returns a stopped process that runs command and logs to the instance's directory.
// The command need not be a service of arbiter.
func NewProcess(instance *deployment.Instance, command ...string) *Process {
	process := &Process{
		Instance: instance,
		Command:  command,
		LogPath:  filepath.Join(instance.Directory, "output.log"),
		exited:   make(chan struct{}),
	}
	close(process.exited)
	return process
}

// Start starts the process, and does not wait for readiness. On Linux the process is killed if its parent dies.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isClosed(p.exited) {
		return fmt.Errorf("start %s: already running with PID %d", p.Name, p.child.Pid)
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	defer log.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Env = append(os.Environ(), p.Environment...)
	command.Stdout = log
	command.Stderr = log
	command.SysProcAttr = NewChildAttributes()
	started := make(chan error)
	exited := make(chan struct{})
	go p.runCommand(command, started, exited)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.child = command.Process
	p.exited = exited
	p.exitError = nil
	return nil
}

func (p *Process) runCommand(command *exec.Cmd, started chan<- error, exited chan<- struct{}) {
	// The kernel sends the parent-death signal when the thread that forked exits, so that thread must
	// outlive the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := command.Start()
	started <- err
	if err != nil {
		return
	}
	err = command.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.exitError = err
	p.usage.CPUTime += command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	close(exited)
}

// GetPID returns the process ID of the latest run, or 0 before the first.
func (p *Process) GetPID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child == nil {
		return 0
	}
	return p.child.Pid
}

// Exited returns a channel that is closed once the latest run has ended. Before the first run it is closed.
func (p *Process) Exited() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.exited
}

// IsRunning reports whether the process has started and not exited. A paused process is running.
func (p *Process) IsRunning() bool { return !isClosed(p.Exited()) }

// GetExitError returns the *exec.ExitError of the latest run, or nil if it is in progress or exited with status 0.
func (p *Process) GetExitError() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.exitError
}

// Signal sends a signal, such as SIGSTOP or SIGCONT. It does nothing unless the process is running.
func (p *Process) Signal(signal syscall.Signal) {
	p.GetUsage() // The peak RSS is unavailable after the exit.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != nil {
		_ = p.child.Signal(signal) // For a child, the only possible error is os.ErrProcessDone.
	}
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	exited := p.Exited()
	p.Signal(syscall.SIGKILL)
	<-exited
}

// Stop sends SIGTERM, and SIGKILL after stopTimeout. It returns an error if that ends a run with a non-zero status.
func (p *Process) Stop() error {
	if !p.IsRunning() {
		return nil
	}
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.Exited():
	case <-time.After(stopTimeout):
		p.Kill()
	}
	if p.GetExitError() != nil {
		return p.DescribeExit()
	}
	return nil
}

// GetUsage returns the resource use so far. The peak RSS and the CPU time of a run in progress need Linux.
func (p *Process) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isClosed(p.exited) {
		return p.usage
	}
	process, err := procfs.NewProc(p.child.Pid)
	if err != nil {
		return p.usage
	}
	// getrusage is no substitute for VmHWM: a child's ru_maxrss starts at its parent's.
	status, statusError := process.NewStatus()
	stat, statError := process.Stat()
	if errors.Join(statusError, statError) != nil {
		return p.usage
	}
	p.usage.PeakRSSBytes = max(p.usage.PeakRSSBytes, status.VmHWM)
	return Usage{p.usage.CPUTime + time.Duration(stat.CPUTime()*float64(time.Second)), p.usage.PeakRSSBytes}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
