package rollup_test

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/rolluptest"
)

// startLargeNode returns a node whose witnesses are too large to be buffered.
func startLargeNode(t *testing.T) *rolluptest.Node {
	t.Parallel()
	node := rolluptest.NewNode(t)
	node.Config.Chain.Accounts = 70_000
	genesis := node.Domain.Genesis
	var err error
	genesis.GenesisRoot, err = node.Config.Chain.ComputeGenesisRoot()
	require.NoError(t, err)
	node.SetGenesis(t, genesis)
	node.Start(t)
	return node
}

func readPath(t *testing.T, node *rolluptest.Node, path string) []byte {
	status, body := node.GetPath(t, path)
	require.Equal(t, http.StatusOK, status, path)
	return body
}

func TestExecutorsOfEarlierVersionsCanPrefetch(t *testing.T) {
	node := startLargeNode(t)
	seal, roots := node.GetEpoch(t, 2)
	witness, err := chain.DecodeWitness(
		slices.Concat(readPath(t, node, "/v1/segments/2/0"), readPath(t, node, "/v1/ledgers/2")))
	require.NoError(t, err)
	whole := node.GetWitness(t, 2, 0)
	for _, body := range slices.Concat(witness.Bodies, whole.Bodies) {
		require.Nil(t, body.Start)
	}
	witness.SegmentHashes = whole.SegmentHashes
	postRoot, err := witness.Execute(t.Context(), &node.Domain.Genesis, seal, 0, roots[0])
	require.NoError(t, err)
	require.Equal(t, roots[1], postRoot)
}

func TestChunksMatchTheManifestAndAWitnessWithStarts(t *testing.T) {
	node := startLargeNode(t)
	seal, roots := node.GetEpoch(t, 2)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+chain.FormatWitnessPath(2, 1), nil)
	require.NoError(t, err)
	request.Header.Set(chain.StartsHeader, "1")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var data bytes.Buffer
	_, err = data.ReadFrom(response.Body)
	require.NoError(t, err)
	witness, err := chain.DecodeWitness(data.Bytes())
	require.NoError(t, err)
	require.Empty(t, witness.Nodes)
	postRoot, err := witness.Execute(t.Context(), &node.Domain.Genesis, seal, 1, roots[1])
	require.NoError(t, err)
	require.Equal(t, roots[2], postRoot)

	manifest, err := chain.DecodeManifest(readPath(t, node, chain.FormatManifestPath(2, 1, 4)), 4)
	require.NoError(t, err)
	ledger := chain.Ledger(readPath(t, node, chain.FormatLedgerPath(2, 1)))
	require.NoError(t, ledger.CheckRoot(manifest.Parent.LedgerRoot))
	for index, body := range witness.Bodies {
		chunk, err := rlp.EncodeToBytes(&body)
		require.NoError(t, err)
		require.Equal(t, chunk, readPath(t, node, chain.FormatChunksPath(2, 1, index, index+1)))
		require.Equal(t, manifest.Chunks[index], chain.DescribeChunk(chunk))
	}
	for path, expected := range map[string]int{
		chain.FormatManifestPath(9, 0, 1):  http.StatusNotFound,
		chain.FormatChunksPath(2, 1, 3, 2): http.StatusBadRequest,
		chain.FormatManifestPath(2, 0, 5):  http.StatusBadRequest,
		chain.FormatLedgerPath(2, 3):       http.StatusBadRequest,
	} {
		status, _ := node.GetPath(t, path)
		require.Equal(t, expected, status, path)
	}
}
