package devnet

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// L1Chain is a running geth and its block production. SetSchedule and Close must not run concurrently.
type L1Chain struct {
	*geth.Beacon
	Process *Process
	Client  *l1.Client
	URL     string

	stopBlocks   func()
	ipcDirectory string
	portLock     net.Listener
}

// StartL1Chain creates or resumes the chain in node.Directory, and returns once it answers. It builds no blocks until
// SetSchedule. On a new chain, each of accounts has ample ETH. If node.Port is 0, the chain gets a free port.
func StartL1Chain(ctx context.Context, node geth.Node, accounts ...protocol.Address) (*L1Chain, error) {
	chain := new(L1Chain)
	err := chain.startNode(ctx, node, accounts)
	if err != nil {
		return nil, errors.Join(err, chain.Close())
	}
	return chain, nil
}

func (c *L1Chain) startNode(ctx context.Context, node geth.Node, accounts []protocol.Address) (err error) {
	if node.Port == 0 {
		var lockPort int
		c.portLock, lockPort, err = reserveAnyBlock()
		if err != nil {
			return err
		}
		node.Port = lockPort + 1
	}
	// node.Directory can be too long for the path of a socket.
	c.ipcDirectory, err = os.MkdirTemp("", "geth-")
	if err != nil {
		return err
	}
	node.IPCPath = filepath.Join(c.ipcDirectory, "ipc")
	c.URL = node.GetURL()
	c.Client, err = l1.NewClient(c.URL)
	if err != nil {
		return err
	}
	err = node.Initialize(ctx, accounts...)
	if err != nil {
		return err
	}
	c.Process = NewProcess(&deployment.Instance{Name: "geth", Directory: node.Directory}, node.GetCommand()...)
	err = c.Process.Start()
	if err != nil {
		return err
	}
	return service.WaitUntil(ctx, pollInterval, func() error {
		if !c.Process.IsRunning() {
			return service.MarkPermanent(c.Process.DescribeExit())
		}
		_, err := c.Client.ChainID(ctx)
		if err == nil {
			c.Beacon, err = geth.DialBeacon(ctx, node)
		}
		return err
	})
}

// SetSchedule replaces the block production. The zero Schedule stops it, and leaves the chain to the caller.
func (c *L1Chain) SetSchedule(schedule geth.Schedule) {
	if c.stopBlocks != nil {
		c.stopBlocks()
		c.stopBlocks = nil
	}
	if schedule.Interval > 0 {
		c.stopBlocks = c.StartBlocks(schedule)
	}
}

// Close stops the node. It reports whether the process stopped cleanly.
func (c *L1Chain) Close() (err error) {
	c.SetSchedule(geth.Schedule{})
	if c.Beacon != nil {
		c.Beacon.Close()
	}
	if c.Process != nil {
		err = stopGeth(c.Process)
	}
	if c.portLock != nil {
		err = errors.Join(err, c.portLock.Close())
	}
	return errors.Join(err, os.RemoveAll(c.ipcDirectory))
}

// stopGeth also accepts an exit by SIGTERM itself, because geth serves requests before it handles that signal.
func stopGeth(process *Process) error {
	err := process.Stop()
	if exit, ok := errors.AsType[*exec.ExitError](process.GetExitError()); ok {
		if status, ok := exit.Sys().(syscall.WaitStatus); ok && status.Signal() == syscall.SIGTERM {
			return nil
		}
	}
	return err
}
