package e2e

import (
	"context"
	"encoding/binary"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/bridge"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

var releaseCount = flag.Uint64("releases", 3000, "releases in TestLongListOfReleasesIsCopiedAndRestored")

// ordinaryEpochShare is the number of earlier versions for each one of the last epoch: 6,700 after 5,000,000.
const ordinaryEpochShare = 746

// syntheticChain submits the roots and the releases of a chain that exists only as a storage trie.
type syntheticChain struct {
	*bridgeHarness
	storage         *trie.Trie
	withdrawalCount uint64
	resolved        protocol.Root
}

// getSyntheticWithdrawal pays 0.001 ETH and more from another sender to one of a million targets.
func getSyntheticWithdrawal(index uint64) opstack.Withdrawal {
	withdrawal := opstack.NewWithdrawal(protocol.Address{}, protocol.NewAmount(1e15+index), opstack.SafeGasLimit)
	binary.BigEndian.PutUint64(withdrawal.Target[:], index%1_000_000*0x9e3779b97f4a7c15)
	withdrawal.Nonce, withdrawal.Sender = opstack.EncodeNonce(index), protocol.Address{1}
	return withdrawal
}

// resolveEpoch returns once the arbiter has certified the current storage as the root of the next epoch.
func (c *syntheticChain) resolveEpoch() {
	root := protocol.OutputRootProof{MessagePasserStorageRoot: c.storage.Hash()}.Hash()
	epoch, checkpoints := c.resolved.Epoch+1, slices.Repeat([]protocol.Hash{root}, c.Domain.SegmentCount())
	submitAs := func(service deployment.Service, submission protocol.Submission) {
		key, err := c.GetProcesses(service)[0].GetKey().Load()
		require.NoError(c.t, err)
		_, err = c.Client.SignAndSubmit(c.ctx, key, &submission)
		require.NoError(c.t, err)
	}
	submitAs(deployment.Rollup, protocol.Submission{Seal: &protocol.Seal{Epoch: epoch}})
	submitAs(deployment.Proposer, protocol.Submission{
		Propose: &protocol.Propose{Parent: c.resolved.ClaimID, Checkpoints: checkpoints},
	})
	for resolved, err := range c.Client.StreamRoots(c.ctx, epoch) {
		require.NoError(c.t, err)
		if c.resolved = resolved; resolved.Epoch == epoch {
			return
		}
	}
}

// releaseEpoch adds count withdrawals, and releases them in batches in the order of their trie keys.
func (c *syntheticChain) releaseEpoch(count uint64) {
	type leaf struct {
		key   protocol.Hash
		index uint64
	}
	leaves := make([]leaf, count)
	for index := range leaves {
		leaves[index] = leaf{opstack.GetTrieKey(getSyntheticWithdrawal(c.withdrawalCount).Hash()), c.withdrawalCount}
		c.withdrawalCount++
	}
	slices.SortFunc(leaves, func(first, second leaf) int { return first.key.Cmp(second.key) })
	for _, added := range leaves {
		c.storage.MustUpdate(added.key[:], []byte{1})
	}
	c.resolveEpoch()
	guardian, err := c.GetAdminKey(deployment.GuardianKey).Load()
	require.NoError(c.t, err)
	preimage := protocol.OutputRootProof{MessagePasserStorageRoot: c.storage.Hash()}
	var submitters errgroup.Group
	submitters.SetLimit(2)
	for page := range slices.Chunk(leaves, protocol.MaxBatchReleaseCount) {
		batch := new(protocol.ReleaseBatch)
		for _, proven := range page {
			var nodes trienode.ProofList
			require.NoError(c.t, c.storage.Prove(proven.key[:], &nodes))
			proof := opstack.Proof{OutputRootProof: preimage}
			for _, node := range nodes {
				proof.WithdrawalProof = append(proof.WithdrawalProof, []byte(node))
			}
			withdrawal := getSyntheticWithdrawal(proven.index)
			batch.Releases = append(batch.Releases, opstack.NewRelease(c.resolved.Epoch, withdrawal, proof))
		}
		submitters.Go(func() error {
			_, err := c.Client.SignAndSubmit(c.ctx, guardian, &protocol.Submission{ReleaseBatch: batch})
			return err
		})
	}
	require.NoError(c.t, submitters.Wait())
	c.waitUntilCredited()
}

func (c *syntheticChain) waitUntilCredited() {
	c.waitForBridge(func(status bridge.Status) bool {
		return uint64(status.ReleaseCount) == c.withdrawalCount && status.HeldCount+status.UnpaidCount == 0
	})
	var expected protocol.Amount
	for index := uint64(1); index < c.withdrawalCount; index += 1_000_000 {
		expected, _ = expected.Add(getSyntheticWithdrawal(index).Value)
	}
	c.requireBridgeBalance(getSyntheticWithdrawal(1).Target, expected)
}

// runMeasured runs an arbiter command, and logs its duration and its peak memory.
func (c *syntheticChain) runMeasured(arguments ...string) {
	command := exec.CommandContext(c.ctx, devnettest.GetBinary(c.t), arguments...)
	command.Stderr, command.SysProcAttr = c.t.Output(), devnet.NewChildAttributes()
	start := time.Now()
	require.NoError(c.t, command.Start())
	process, err := procfs.NewProc(command.Process.Pid)
	require.NoError(c.t, err)
	var peakBytes uint64
	// A process that has exited reports no memory.
	for status, _ := process.NewStatus(); status.VmHWM > 0; status, _ = process.NewStatus() {
		peakBytes = status.VmHWM
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(c.t, command.Wait(), arguments)
	c.t.Logf("%s: %s, %d MB of memory", arguments[0], time.Since(start).Round(time.Millisecond), peakBytes/1e6)
}

func (c *syntheticChain) saveBackup() (path string, size int64) {
	path = filepath.Join(c.t.TempDir(), "arbiter.backup")
	c.runMeasured("backup", "--peer", c.GetProcesses(deployment.Node)[0].PeerAddress, "--output", path,
		"--tls-dir", filepath.Dir(string(c.GetOperatorTLS().CA)))
	info, err := os.Stat(path)
	require.NoError(c.t, err)
	return path, info.Size()
}

func (c *syntheticChain) logUsage() {
	for _, process := range c.GetProcesses(deployment.Node, deployment.Bridge) {
		c.t.Logf("%s: at most %d MB of memory so far, %d B on disk for each release", process.Name,
			process.GetUsage().PeakRSSBytes/1e6,
			uint64(measure.ReadDiskBytes(process.GetDataDirectory()))/c.withdrawalCount)
	}
}

// copyToEmptyBridge makes an empty bridge hold every release, and resolves epochs until it has credited them.
func (c *syntheticChain) copyToEmptyBridge() {
	c.process.Kill()
	require.NoError(c.t, os.RemoveAll(c.process.GetDataDirectory()))
	start := time.Now()
	c.restartBridge(func(settings *bridge.Config) { settings.Hold = config.Duration(time.Hour) })
	status := c.waitForBridge(func(status bridge.Status) bool { return status.NotReadyCause == "" })
	require.Equal(c.t, c.withdrawalCount, uint64(status.HeldCount))
	c.t.Logf("an empty bridge holds all releases after %s", time.Since(start).Round(time.Millisecond))

	start = time.Now()
	c.restartBridge(func(settings *bridge.Config) { settings.Hold = 0 })
	var maxDelay time.Duration
	for status.HeldCount > 0 {
		c.resolveEpoch()
		certifiedAt := time.Now()
		status = c.waitForBridge(func(status bridge.Status) bool { return status.Epoch == c.resolved.Epoch })
		maxDelay = max(maxDelay, time.Since(certifiedAt))
	}
	c.t.Logf("it credits them within %s, and meanwhile has each root at most %s after a client",
		time.Since(start).Round(time.Millisecond), maxDelay.Round(time.Millisecond))
	c.waitUntilCredited()
}

// With -v and -releases 5000000, this test prints the figures in docs/performance.md.
func TestLongListOfReleasesIsCopiedAndRestored(t *testing.T) {
	options := newQuickOptions()
	options.Genesis.Window, options.Bridge.Hold = config.Duration(time.Second), 0
	options.Counts[deployment.Node], options.Bridge.WaitForClaims = 1, true
	c := &syntheticChain{bridgeHarness: startBridgeHarness(t, options), storage: trie.NewEmpty(nil)}
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout+time.Duration(*releaseCount)*time.Millisecond)
	defer cancel()
	c.ctx, c.resolved.ClaimID = ctx, c.Domain.GenesisHash
	require.NoError(t, c.DisableRootChecks())
	require.NoError(t, c.Start(ctx, deployment.Node, deployment.Bridge))
	require.NoError(t, c.DepositBond(ctx, c.GetProcesses(deployment.Proposer)[0].Signer))
	emptyBackup, _ := c.saveBackup()

	c.releaseEpoch(*releaseCount)
	earlierBackup, earlierSize := c.saveBackup()
	require.NoError(t, os.Remove(earlierBackup))
	c.releaseEpoch(*releaseCount / ordinaryEpochShare)
	lastBackup, lastSize := c.saveBackup()
	t.Logf("the state has %d B for each release of the mass exit, and %d B for each of the last epoch",
		uint64(earlierSize) / *releaseCount, uint64(lastSize-earlierSize)/(*releaseCount/ordinaryEpochShare))
	require.Less(t, uint64(earlierSize), 400**releaseCount)
	c.logUsage()
	c.copyToEmptyBridge()
	c.logUsage()

	c.runMeasured("audit", "--network", c.Directory, "--no-rollup", "--timeout", "1h")
	expected := c.getSummary()
	lastRelease, err := c.Client.GetRelease(ctx, getSyntheticWithdrawal(c.withdrawalCount-1).Hash())
	require.NoError(t, err)
	c.process.Kill()
	secondRecord := t.TempDir()
	require.NoError(t, os.CopyFS(secondRecord, os.DirFS(c.process.GetDataDirectory())))
	replica := c.GetProcesses(deployment.Node)[0]
	for _, source := range []string{lastBackup, emptyBackup} {
		replica.Kill()
		require.NoError(t, os.RemoveAll(replica.GetDataDirectory()))
		output := filepath.Join(t.TempDir(), "restored")
		c.runMeasured("restore", "--genesis", c.GetGenesisPath(), "--output", output, "--source", source,
			"--bridge", c.process.GetDataDirectory(), "--bridge", secondRecord)
		require.NoError(t, os.Rename(filepath.Join(output, replica.Name), replica.GetDataDirectory()))
		require.NoError(t, c.Start(ctx, deployment.Node))
		require.Equal(t, expected.ReleaseHash, c.getSummary().ReleaseHash)
		restored, err := c.Client.GetRelease(ctx, lastRelease.WithdrawalHash)
		require.NoError(t, err)
		require.Equal(t, lastRelease, restored)
	}
	c.importIntoSuccessor()
}

// importIntoSuccessor imports the stopped bridge's record into its own deployment, and everything into a successor.
func (c *syntheticChain) importIntoSuccessor() {
	bridgeFlags := []string{"bridge", "import", "--from-bridge", c.process.GetConfigPath()}
	c.runMeasured(c.appendGuardianFlags(bridgeFlags...)...)
	runArbiter(c.t, c.appendGuardianFlags("bridge", "deny", "--all")...)
	next := c.createSuccessor(c.resolved, c.GetProcesses(deployment.Rollup)[0].GetConfigPath())
	require.NoError(c.t, next.Start(c.ctx, deployment.Node))
	c.runMeasured(next.appendGuardianFlags(append(bridgeFlags, "--from-network", c.Directory)...)...)
	require.Equal(c.t, c.withdrawalCount, uint64(next.getSummary().ReleaseCount))
}
