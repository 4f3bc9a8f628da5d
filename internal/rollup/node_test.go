package rollup_test

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func setEpochShape(blocksPerEpoch, blocksPerSegment protocol.Uint64) func(*protocol.Genesis) {
	return func(genesis *protocol.Genesis) {
		genesis.BlocksPerEpoch, genesis.BlocksPerSegment = blocksPerEpoch, blocksPerSegment
	}
}

func dialNode(t testing.TB, node *rolluptest.Node) *rpc.Client {
	connection, err := rpc.Dial(node.URL)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// requireProvable re-executes each segment of epoch from its witness.
func requireProvable(t *testing.T, node *rolluptest.Node, epoch protocol.Uint64) {
	t.Helper()
	seal, roots := node.GetEpoch(t, epoch)
	for segment := range protocol.Uint64(node.Domain.SegmentCount()) {
		postRoot, err := node.GetWitness(
			t,
			epoch,
			segment,
		).Execute(
			t.Context(),
			&node.Domain.Genesis,
			seal,
			segment,
			roots[segment],
		)
		require.NoError(t, err)
		require.Equal(t, roots[segment+1], postRoot)
	}
}

func TestEverySegmentReexecutesToItsCheckpoint(t *testing.T) {
	for _, shape := range [][2]protocol.Uint64{{1, 1}, {7, 7}, {7, 1}, {120, 2}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			node := rolluptest.NewNode(t, setEpochShape(shape[0], shape[1]))
			node.Start(t)
			for epoch := protocol.Uint64(1); epoch <= 3; epoch++ {
				requireProvable(t, node, epoch)
			}
		})
	}
}

func TestChainDependsOnlyOnConfiguration(t *testing.T) {
	node := rolluptest.NewNode(t)
	produceRoots := func(seed uint64) []protocol.Hash {
		node.Config.DataDir, node.Config.Chain.Seed = config.Path(t.TempDir()), seed
		defer node.Start(t)()
		_, roots := node.GetEpoch(t, 3)
		return roots
	}
	expected := produceRoots(1)
	require.Equal(t, expected, produceRoots(1))
	require.NotEqual(t, expected, produceRoots(2))
}

func TestUnproducedDataIsUnknown(t *testing.T) {
	node := rolluptest.NewNode(t)
	node.Start(t)
	node.WaitForEpoch(t, 3)
	epochs, err := node.Client.GetCheckpoints(t.Context(), 2, 100)
	require.NoError(t, err)
	require.Len(t, epochs, 2)
	for _, epoch := range []protocol.Uint64{4, 1 << 62, math.MaxUint64} {
		_, err = node.Client.GetCheckpoints(t.Context(), epoch, 2)
		require.ErrorIs(t, err, opstack.ErrLagging)
		_, err = node.Client.GetEpochRoot(t.Context(), epoch)
		require.ErrorIs(t, err, opstack.ErrUnknown)
	}
	for path, expected := range map[string]int{
		"0/0": http.StatusNotFound, "4/0": http.StatusNotFound, "18446744073709551615/0": http.StatusNotFound,
		"1/3": http.StatusBadRequest, "1/-1": http.StatusBadRequest, "latest/0": http.StatusBadRequest,
	} {
		status, _ := node.GetPath(t, "/v1/witnesses/"+path)
		require.Equal(t, expected, status, path)
	}
}

func TestStartRejectsAnotherChain(t *testing.T) {
	node := rolluptest.NewNode(t)
	runChanged := func(change func(*rollup.Config)) error {
		settings := node.Config
		change(&settings)
		return rollup.Run(t.Context(), settings, rolluptest.NewRuntime())
	}
	require.ErrorIs(t, runChanged(func(c *rollup.Config) { c.Chain.Accounts++ }), rollup.ErrChainMismatch)
	stop := node.Start(t)
	require.ErrorIs(t, runChanged(func(*rollup.Config) {}), datadir.ErrLocked)
	stop()
	require.ErrorIs(t, runChanged(func(c *rollup.Config) { c.Chain.Seed++ }), rollup.ErrChainMismatch)
	require.ErrorIs(t, runChanged(func(c *rollup.Config) { c.Genesis = rolluptest.NewNode(t).Config.Genesis }),
		datadir.ErrMismatch)
	node.Start(t)
	requireProvable(t, node, 3)
}

func TestValidateRejectsInvalidFields(t *testing.T) {
	valid := rolluptest.NewNode(t).Config
	require.NoError(t, valid.Validate())
	for name, change := range map[string]func(*rollup.Config){
		"unbounded disk use": func(c *rollup.Config) { c.EpochLimit = 0 },
		"no accounts":        func(c *rollup.Config) { c.Chain.Accounts = 0 },
		"negative transfers": func(c *rollup.Config) { c.Chain.TransfersPerBlock = -1 },
		"negative interval":  func(c *rollup.Config) { c.EpochInterval = -1 },
		"no retention":       func(c *rollup.Config) { c.RetainedEpochs = 0 },
		"empty sequencer":    func(c *rollup.Config) { c.Sequencer = &rollup.SequencerConfig{} },
	} {
		settings := valid
		change(&settings)
		require.Error(t, settings.Validate(), name)
	}
}

func BenchmarkGetCheckpoints(b *testing.B) {
	for _, size := range [][2]protocol.Uint64{{60, 1}, {3600, 1}, {60, 200}} {
		segmentCount, epochCount := size[0], size[1]
		node := rolluptest.NewNode(b, setEpochShape(segmentCount, 1))
		node.Config.EpochLimit = uint64(epochCount)
		node.Start(b)
		node.WaitForEpoch(b, epochCount)
		b.Run(fmt.Sprintf("segments=%d/epochs=%d/getEpochs", segmentCount, epochCount), func(b *testing.B) {
			for b.Loop() {
				epochs, err := node.Client.GetCheckpoints(b.Context(), 1, int(epochCount))
				require.NoError(b, err)
				require.Len(b, epochs, int(epochCount))
			}
		})
		b.Run(fmt.Sprintf("segments=%d/epochs=%d/outputAtBlock", segmentCount, epochCount), func(b *testing.B) {
			connection, batch := dialNode(b, node), make([]rpc.BatchElem, segmentCount)
			for index := range batch {
				batch[index] = rpc.BatchElem{
					Method: "optimism_outputAtBlock",
					Args:   []any{protocol.Uint64(index)},
					Result: new(opstack.Output),
				}
			}
			for b.Loop() {
				for range epochCount {
					require.NoError(b, connection.BatchCall(batch))
				}
			}
		})
	}
}
