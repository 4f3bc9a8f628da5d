package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"arbiter/internal/bridge"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// The entries of a directory of earlier blocks. storeName is also the store's name in a rollup node's data_dir.
	storeName       = "chain"
	chainConfigName = "config.toml"
	genesisRootName = "genesis-root"
	genesisName     = "genesis.toml"

	// minProductionInterval keeps a small chain from passing the last earlier block by more than a few percent.
	minProductionInterval = 3 * time.Second
	metricPollInterval    = 20 * time.Millisecond
	// cachedEpochCount is the default of an executor's cache_epochs.
	cachedEpochCount = 3
)

// CountEarlierBlocks returns the number of blocks that exist before the deployment starts.
func (o *Options) CountEarlierBlocks() int {
	if o.LiveBlocks == 0 {
		return 0
	}
	return max(0, o.EpochCount*o.GetBlocksPerEpoch()-o.LiveBlocks)
}

// findEarlierBlocks returns a directory with a chain of CountEarlierBlocks blocks, which it produces if necessary.
func (o *Options) findEarlierBlocks(ctx context.Context) (string, error) {
	cache := cmp.Or(o.ChainCache, o.Directory+"-chain")
	directory := filepath.Join(cache, fmt.Sprintf("full-size=%t,epoch=%d,segments=%d,blocks=%d",
		o.IsFullSize, o.GetBlocksPerEpoch(), o.Segments, o.CountEarlierBlocks()))
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return directory, err
	}
	if err := os.MkdirAll(cache, 0o700); err != nil {
		return "", err
	}
	unfinished, err := os.MkdirTemp(cache, "unfinished-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(unfinished)
	o.Logger.Info("producing the earlier blocks", "blocks", o.CountEarlierBlocks())
	if err := o.produceEarlierBlocks(ctx, unfinished); err != nil {
		return "", fmt.Errorf("produce the blocks before --live-blocks: %w", err)
	}
	return directory, os.Rename(unfinished, directory)
}

// produceEarlierBlocks runs the rollup node of a scratch deployment, and moves its store to directory.
func (o *Options) produceEarlierBlocks(ctx context.Context, directory string) error {
	scratch := *o
	scratch.Hosts, scratch.Replicas = 1, 1
	scratch.Directory = filepath.Join(directory, "scratch")
	network, err := devnet.Initialize(ctx, o.Binary, scratch.Directory, scratch.listInitFlags())
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch.Directory)
	defer network.Close()
	node := network.GetProcesses(deployment.Rollup)[0]
	err = editConfig(node, func(keys map[string]any) {
		delete(keys, "sequencer")
		keys["epoch_interval"] = minProductionInterval.String()
		keys["epoch_limit"] = o.EpochCount
	})
	if err == nil {
		err = node.Start()
	}
	if err == nil {
		err = waitForMetric(ctx, node, "arbiter_rollup_head_block", o.CountEarlierBlocks())
	}
	genesisPath := filepath.Join(filepath.Dir(node.GetConfigPath()), genesisName)
	return errors.Join(err, node.Stop(),
		os.Rename(filepath.Join(node.GetDataDirectory(), storeName), filepath.Join(directory, storeName)),
		os.Rename(node.GetConfigPath(), filepath.Join(directory, chainConfigName)),
		os.Rename(genesisPath, filepath.Join(directory, genesisName)),
		os.Rename(network.GetNetworkPath(), filepath.Join(directory, config.NetworkFileName)),
		os.WriteFile(filepath.Join(directory, genesisRootName), []byte(network.Domain.GenesisRoot.Hex()), 0o600))
}

// continueEarlierBlocks changes the flags of init so that it continues the earlier blocks' chain from block 0. It
// returns their directory, or "" if there are none.
func (o *Options) continueEarlierBlocks(ctx context.Context, flags map[string]any) (string, error) {
	if o.CountEarlierBlocks() == 0 {
		return "", nil
	}
	directory, err := o.findEarlierBlocks(ctx)
	if err != nil {
		return "", err
	}
	root, err := os.ReadFile(filepath.Join(directory, genesisRootName))
	delete(flags, "seed")
	delete(flags, "accounts")
	delete(flags, "tx-per-block")
	flags["chain-config"] = filepath.Join(directory, chainConfigName)
	flags["anchor-block"] = 0
	flags["anchor-root"] = string(root)
	return directory, err
}

// loadEarlierBlocks starts the rollup nodes on copies of the chain in directory, and returns once the executors have
// prefetched as much as they would have while it was produced. Production continues when the replicas start.
func (c *Cluster) loadEarlierBlocks(ctx context.Context, options *Options, directory string) error {
	ctx, cancel := context.WithTimeout(ctx, cachedEpochCount*startTimeout)
	defer cancel()
	for _, node := range c.GetProcesses(deployment.Rollup) {
		store := os.DirFS(filepath.Join(directory, storeName))
		if err := os.CopyFS(filepath.Join(node.GetDataDirectory(), storeName), store); err != nil {
			return err
		}
	}
	for _, process := range c.GetProcesses(deployment.Rollup, deployment.Executor) {
		err := process.Start()
		if err == nil && process.Service == deployment.Executor { // The oldest one plans, so that is the first host's.
			err = waitForMetric(ctx, process, "arbiter_executor_slots", 1)
		}
		if err != nil {
			return err
		}
	}
	if !options.IsFullSize {
		return nil // An executor does not prefetch small segments.
	}
	segmentCount := min(options.CountEarlierBlocks()/int(c.Domain.BlocksPerSegment), cachedEpochCount*options.Segments)
	options.Logger.Info("waiting for the executors' caches", "segments", segmentCount)
	for _, executor := range c.GetProcesses(deployment.Executor) {
		if err := waitForMetric(ctx, executor, "arbiter_executor_cached_segments", segmentCount); err != nil {
			return err
		}
	}
	// At the chain's real rate, these gigabytes would have reached the disk long before the attack.
	options.Logger.Info("flushing the caches")
	syscall.Sync()
	return nil
}

// ImportNoReleases lets the bridges of a deployment that continues earlier blocks start. It returns the sender.
func (c *Cluster) ImportNoReleases(ctx context.Context) (protocol.Address, error) {
	guardian, err := c.GetAdminKey(deployment.GuardianKey).Load()
	if err != nil {
		return protocol.Address{}, err
	}
	_, err = bridge.ImportReleases(ctx, c.Client, guardian, bridge.VisitNoReleases)
	return guardian.Address(), err
}

// waitForMetric returns once a metric of a process, which may still be starting, has reached minimum.
func waitForMetric(ctx context.Context, process *devnet.Process, name string, minimum int) error {
	return service.WaitUntil(ctx, metricPollInterval, func() error {
		if !process.IsRunning() {
			return service.MarkPermanent(process.DescribeExit())
		}
		value, err := measure.ReadMetric(ctx, process.GetMetricsURL(), name)
		if err == nil && value < float64(minimum) {
			return fmt.Errorf("%s of %s is %.0f, expected %d", name, process.Name, value, minimum)
		}
		return err
	})
}
