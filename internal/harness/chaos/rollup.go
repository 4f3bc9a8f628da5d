package chaos

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"

	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// rollupCallTimeout is the time after which the workload tries the next rollup node.
const rollupCallTimeout = 500 * time.Millisecond

var errNotSequencer = errors.New("the node is not the sequencer")

// rollupNode is the injector's handle on one rollup node.
type rollupNode struct {
	*devnet.Process
	// client and wallet reach the node directly, and the agents through agentProxy.
	client     *opstack.Client
	wallet     *ethclient.Client
	agentProxy *rollupproxy.Proxy
	// links maps each peer's name to the proxy through which this node dials it.
	links map[string]*tcpproxy.Proxy
}

func (c *cluster) addRollups() (err error) {
	for _, process := range c.GetProcesses(deployment.Rollup) {
		err = errors.Join(err, c.addRollup(process))
	}
	return err
}

func (c *cluster) addRollup(process *devnet.Process) (err error) {
	node := &rollupNode{Process: process}
	c.rollups = append(c.rollups, node)
	node.client, err = opstack.NewClient(process.GetRPCURL(), &c.Domain.Genesis)
	if err != nil {
		return err
	}
	c.addCleanup(node.client.Close)
	node.wallet, err = ethclient.Dial(process.GetRPCURL())
	if err != nil {
		return err
	}
	c.addCleanup(node.wallet.Close)
	node.agentProxy, err = rollupproxy.Listen(process.GetRPCURL(), &c.Domain.Genesis)
	if err != nil {
		return err
	}
	c.addCleanup(node.agentProxy.Close)
	node.links, err = c.insertPeerLinks(process)
	for _, agent := range slices.Concat(c.listBondedAgents(), c.monitors) {
		err = errors.Join(err, replaceInConfig(agent, process.GetRPCURL(), node.agentProxy.URL))
	}
	// The run ends with a read of every epoch's checkpoints.
	return errors.Join(err, replaceInConfig(process, "retained_epochs = 256", "retained_epochs = 1000000"))
}

// callEachRollup tries one node after another, starting with the one that answered last, until a call succeeds.
func (c *cluster) callEachRollup(ctx context.Context, call func(context.Context, *rollupNode) error) (err error) {
	first := int(c.rollupIndex.Load())
	for offset := range c.rollups {
		index := (first + offset) % len(c.rollups)
		callContext, cancel := context.WithTimeout(ctx, rollupCallTimeout)
		failure := call(callContext, c.rollups[index])
		cancel()
		if failure == nil {
			c.rollupIndex.Store(int64(index))
			return nil
		}
		err = errors.Join(err, fmt.Errorf("%s: %w", c.rollups[index].Name, failure))
	}
	return err
}

// callAnyRollup repeats callEachRollup until it succeeds.
func (c *cluster) callAnyRollup(ctx context.Context, call func(context.Context, *rollupNode) error) error {
	return service.WaitUntil(ctx, retryInterval, func() error { return c.callEachRollup(ctx, call) })
}

// getCheckpoints returns the checkpoints of consecutive epochs from first, and at most up to last.
func (c *cluster) getCheckpoints(ctx context.Context, first, last protocol.Uint64) ([][]protocol.Hash, error) {
	var epochs [][]protocol.Hash
	err := c.callEachRollup(ctx, func(ctx context.Context, node *rollupNode) (err error) {
		epochs, err = node.client.GetCheckpoints(ctx, first, int(last-first)+1)
		return err
	})
	return epochs, err
}

// getRollupHead returns the highest block that a node reports within retryInterval.
func (i *injector) getRollupHead() (head protocol.Uint64) {
	i.waitUntil(func(ctx context.Context) (err error) {
		for _, node := range i.rollups {
			callContext, cancel := context.WithTimeout(ctx, retryInterval)
			number, failure := node.wallet.BlockNumber(callContext)
			cancel()
			head = max(head, protocol.Uint64(number))
			err = errors.Join(err, failure)
		}
		if head > 0 {
			return nil
		}
		return err
	})
	return head
}

func (c *cluster) checkSequencer(ctx context.Context, node *rollupNode) error {
	nodes, err := group.RunCommand(ctx, node.PeerAddress, c.operator, group.Command{})
	isSequencer := func(info group.NodeInfo) bool { return info.Name == node.Name && info.IsSequencer }
	if err == nil && !slices.ContainsFunc(nodes, isSequencer) {
		return errNotSequencer
	}
	return err
}

// findSequencer waits until a node reports itself as the sequencer. It returns any node if the run has ended.
func (i *injector) findSequencer() *rollupNode {
	sequencer := i.rollups[0]
	i.waitUntil(func(ctx context.Context) error {
		return i.callEachRollup(ctx, func(ctx context.Context, node *rollupNode) error {
			sequencer = node
			return i.checkSequencer(ctx, node)
		})
	})
	i.logger.Info("found the sequencer", "at", i.recorder.Now(), "name", sequencer.Name)
	return sequencer
}

// promoteOtherThan runs the operator's command on a random other node.
func (i *injector) promoteOtherThan(former *rollupNode) {
	others := slices.DeleteFunc(slices.Clone(i.rollups), func(node *rollupNode) bool { return node == former })
	successor := choose(i.random, others)
	i.logger.Info("promoting a rollup node", "at", i.recorder.Now(), "name", successor.Name)
	i.waitUntil(func(ctx context.Context) error {
		command := exec.CommandContext(ctx, i.options.Binary, "rollup", "promote",
			"--peer", successor.PeerAddress, "--tls-dir", filepath.Dir(string(i.GetOperatorTLS().Key)))
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("promote %s: %w: %s", successor.Name, err, output)
		}
		return nil
	})
}
