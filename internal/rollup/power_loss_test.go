package rollup_test

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// simulatedDisk holds a node's chain store and input log, and can drop their unsynced writes.
type simulatedDisk struct {
	t                              *testing.T
	logDirectory, journalDirectory string
	logFS                          *faultfs.FS
	// durableChainFS is what chainFS had on disk at the last cutPower.
	chainFS, durableChainFS *vfs.MemFS
}

// attachSimulatedDisk requires a node that has never run.
func attachSimulatedDisk(t *testing.T, node *rolluptest.Node) *simulatedDisk {
	d := &simulatedDisk{t: t, chainFS: vfs.NewCrashableMem()}
	d.logDirectory = filepath.Join(string(node.Config.DataDir), "log")
	require.NoError(t, rollup.CreateDataDirectory(&node.Config, node.Domain))
	d.openLogFS()
	node.Run = func(ctx context.Context, settings rollup.Config, runtime *service.Runtime) error {
		return rollup.RunNode(ctx, &settings, runtime, d.chainFS, d.logFS)
	}
	return d
}

func (d *simulatedDisk) openLogFS() {
	d.journalDirectory = filepath.Join(d.t.TempDir(), "journal")
	var err error
	d.logFS, err = faultfs.Open(d.logDirectory, d.journalDirectory)
	require.NoError(d.t, err)
}

// cutPower makes all later syncs ineffective. If random is not nil, it selects unsynced blocks that survive.
func (d *simulatedDisk) cutPower(random *rand.Rand) {
	options := vfs.CrashCloneCfg{RNG: random}
	if random != nil {
		options.UnsyncedDataPercent = 50
	}
	d.durableChainFS = d.chainFS.CrashClone(options)
	d.logFS.CutPower()
}

// cutPowerSimultaneously stalls every log's syncs during the cuts. A disk that is cut reports false syncs, and no peer
// may save the acknowledgements that follow from them.
func cutPowerSimultaneously(disks []*simulatedDisk, random *rand.Rand) {
	for _, disk := range disks {
		disk.logFS.SetConditions(faultfs.Conditions{Stalled: true})
	}
	for _, disk := range disks {
		disk.cutPower(random)
	}
	for _, disk := range disks {
		disk.logFS.SetConditions(faultfs.Conditions{})
	}
}

// restorePower returns the disk of a stopped node to its state at cutPower. Every file keeps its birth time.
func (d *simulatedDisk) restorePower() {
	d.chainFS = d.durableChainFS
	require.NoError(d.t, faultfs.DropUnsynced(d.logDirectory, d.journalDirectory, nil))
	d.openLogFS()
}

// In each round, another bare majority returns first.
func TestPowerLossOfTheWholeGroupKeepsServedBlocksAndAcknowledgedWithdrawals(t *testing.T) {
	t.Parallel()
	g := newGroup(t, newPacedNode(t), 3)
	var disks []*simulatedDisk
	for _, m := range g.members {
		disks = append(disks, attachSimulatedDisk(t, m.Node))
	}
	g.startReady(g.members...)
	for round, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, 2)), nil} {
		last, first, second := g.members[round], g.members[(round+1)%3], g.members[(round+2)%3]
		g.promoteNode(last, group.Promotion{})
		g.withdrawAt(first, second, last)
		head := callMethod[opstack.SyncStatus](t, dialNode(t, last.Node), "optimism_syncStatus").FinalizedL2
		cutPowerSimultaneously(disks, random)
		for index, m := range g.members {
			m.stop()
			disks[index].restorePower()
		}

		g.startReady(first, second)
		g.requireHistory(first, second)
		number := protocol.Uint64(head.Number)
		output := callMethod[opstack.Output](t, dialNode(t, first.Node), "optimism_outputAtBlock", number)
		require.Equal(t, head, output.BlockRef)
		g.startReady(last)
	}
	g.requireHistory(g.members...)
}

// Only a and b have the withdrawal. Nothing on the disks of b and c shows that b has gone back in time.
func TestMajorityWithARolledBackVolumeWaitsForTheMemberWithTheSealedBlocks(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	node.Config.RetainedEpochs = node.Config.EpochLimit
	server := attachArbiter(t, node)
	g := newGroup(t, node, 3)
	a, b, c := g.members[0], g.members[1], g.members[2]
	volume := attachSimulatedDisk(t, b.Node)
	g.startReady(a, b, c)
	g.withdrawAt(b, c)
	c.stop()
	volume.cutPower(nil)
	g.withdrawAt(a)
	require.Eventually(t, func() bool {
		summary, _ := server.Replica.Watch()
		return a.Domain.EpochEndBlock(summary.SealedEpoch) >= g.acknowledged[2].BlockNumber
	}, rolluptest.Timeout, rolluptest.PollInterval)
	a.stop()
	b.stop()
	volume.restorePower()

	g.startNodes(b, c)
	g.requireNoService(c)
	require.ErrorContains(t, b.runtime.CheckReadiness(), "is sealed and the log ends at block")
	g.startReady(a)
	g.waitUntilReady(b, c)
	g.requireHistory(a, b, c)
}
