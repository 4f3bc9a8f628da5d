package devnet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/ops/devnet/opgeth"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/statefile"
)

const (
	l2NodeCount     = 3
	l2FormatVersion = 1
	l2RetryInterval = 250 * time.Millisecond
)

// l2Manifest is what a resumed L2Chain must keep.
type l2Manifest struct {
	FormatVersion int `json:"formatVersion"`
	opgeth.Chain
	// LockPort starts the chain's block of ports.
	LockPort int `json:"lockPort"`
	// BlockInterval is the time between the blocks of StartBlocks.
	BlockInterval time.Duration `json:"blockIntervalNs"`
}

// L2Chain is three running op-geth nodes and their driver. StartBlocks and Close must not run concurrently.
type L2Chain struct {
	*opgeth.Driver
	// Nodes, Processes and RollupURLs have one element per op-geth.
	Nodes      []geth.Node
	Processes  []*Process
	RollupURLs []string

	manifest     l2Manifest
	genesis      []byte
	stopBlocks   func()
	ipcDirectory string
	portLock     net.Listener
}

// startL2Chain resumes the chain in directory, or creates that of manifest. It builds no blocks.
func startL2Chain(ctx context.Context, binary, directory string, manifest l2Manifest) (*L2Chain, error) {
	chain := &L2Chain{stopBlocks: func() {}}
	err := chain.openDirectory(directory, manifest)
	if err == nil {
		err = chain.startNodes(ctx, binary, directory)
	}
	if err != nil {
		return nil, errors.Join(err, chain.Close())
	}
	return chain, nil
}

func (c *L2Chain) openDirectory(directory string, manifest l2Manifest) (err error) {
	file := statefile.File[l2Manifest]{Path: filepath.Join(directory, "chain.json"), OnDamage: statefile.Refuse}
	c.manifest, err = file.LoadValue()
	if err != nil {
		return err
	}
	switch c.manifest.FormatVersion {
	case 0:
		c.manifest = manifest
		c.manifest.FormatVersion = l2FormatVersion
		c.portLock, c.manifest.LockPort, err = reserveAnyBlock()
	case l2FormatVersion:
		c.portLock, err = reserveUsedBlock(directory, c.manifest.LockPort)
	default:
		err = fmt.Errorf("%s has formatVersion %d, expected %d", file.Path, c.manifest.FormatVersion, l2FormatVersion)
	}
	if err != nil {
		return err
	}
	c.Driver, err = opgeth.OpenDriver(c.manifest.Chain, filepath.Join(directory, "blocks"))
	if err != nil {
		return err
	}
	return file.SaveValue(c.manifest)
}

func (c *L2Chain) startNodes(ctx context.Context, binary, directory string) (err error) {
	c.genesis, err = c.manifest.EncodeGenesis()
	if err != nil {
		return err
	}
	c.ipcDirectory, err = os.MkdirTemp("", "op-geth-")
	if err != nil {
		return err
	}
	for index := range l2NodeCount {
		name := fmt.Sprintf("op-geth-%d", index+1)
		node := geth.Node{
			Binary: binary, Directory: filepath.Join(directory, name), Port: c.manifest.LockPort + 1 + index,
			IPCPath: filepath.Join(c.ipcDirectory, name),
		}
		instance := &deployment.Instance{
			Name: name, Directory: node.Directory, RPCAddress: formatLoopbackAddress(node.Port),
		}
		c.Nodes = append(c.Nodes, node)
		c.Processes = append(c.Processes, NewProcess(instance, c.manifest.GetCommand(node)...))
	}
	var group errgroup.Group
	for index := range c.Nodes {
		group.Go(func() error { return c.StartNode(ctx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, node := range c.Nodes {
		address := formatLoopbackAddress(node.Port + l2NodeCount)
		c.RollupURLs = append(c.RollupURLs, "http://"+address)
		if err := c.AddNode(ctx, node.IPCPath, address); err != nil {
			return err
		}
	}
	return nil
}

// StartNode starts a stopped op-geth, from the genesis if its directory is gone, and returns once it listens.
func (c *L2Chain) StartNode(ctx context.Context, index int) error {
	process := c.Processes[index]
	if err := c.Nodes[index].InitializeFrom(ctx, c.genesis); err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	return service.WaitUntil(ctx, pollInterval, func() error {
		if !process.IsRunning() {
			return service.MarkPermanent(process.DescribeExit())
		}
		connection, err := net.Dial("tcp", process.RPCAddress) // op-geth opens this port after its IPC socket.
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// StartBlocks builds blocks until Close.
func (c *L2Chain) StartBlocks(logger *slog.Logger) {
	ctx, cancel := context.WithCancel(context.Background())
	var producer sync.WaitGroup
	producer.Go(func() {
		for ctx.Err() == nil {
			nextTime := time.Now().Add(c.manifest.BlockInterval)
			if err := c.BuildBlock(ctx, max(pollInterval, c.manifest.BlockInterval/2)); err != nil && ctx.Err() == nil {
				logger.Warn("the block will be built again", "error", err)
				nextTime = time.Now().Add(l2RetryInterval)
			}
			service.Sleep(ctx, time.Until(nextTime))
		}
	})
	c.stopBlocks = func() {
		cancel()
		producer.Wait()
	}
}

// Close stops the driver and the nodes. It reports each process that did not stop cleanly.
func (c *L2Chain) Close() error {
	c.stopBlocks()
	if c.Driver != nil {
		c.Driver.Close()
	}
	var group errgroup.Group
	for _, process := range c.Processes {
		group.Go(process.Stop)
	}
	err := group.Wait()
	if c.portLock != nil {
		err = errors.Join(err, c.portLock.Close())
	}
	return errors.Join(err, os.RemoveAll(c.ipcDirectory))
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("%s:%d", deployment.Loopback, port) }
