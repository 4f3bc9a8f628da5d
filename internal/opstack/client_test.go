package opstack

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// fakeOpNode writes op-node's JSON as text, so that the tests do not depend on this package's struct tags.
type fakeOpNode struct {
	finalizedBlock protocol.Uint64
	// intercept, if it is set, answers optimism_outputAtBlock.
	intercept func(protocol.Uint64) (json.RawMessage, error)
}

func computeFakeOutput(block protocol.Uint64) OutputRootProof {
	return OutputRootProof{
		StateRoot:                protocol.Hash{1},
		MessagePasserStorageRoot: protocol.Hash{2},
		LatestBlockhash:          crypto.Keccak256Hash([]byte(block.String())),
	}
}

func (n *fakeOpNode) SyncStatus() json.RawMessage {
	return fmt.Appendf(nil, `{"unsafe_l2":{"number":1000000},"safe_l2":{"number":900000},"finalized_l2":{"number":%d}}`,
		n.finalizedBlock)
}

func (n *fakeOpNode) OutputAtBlock(block protocol.Uint64) (json.RawMessage, error) {
	if n.intercept != nil {
		return n.intercept(block)
	}
	output := computeFakeOutput(block)
	return fmt.Appendf(nil, `{"version":%q,"outputRoot":%q,"blockRef":{"hash":%q,"number":%d},`+
		`"withdrawalStorageRoot":%q,"stateRoot":%q,"syncStatus":%s}`,
		output.Version, output.Hash(), output.LatestBlockhash, block,
		output.MessagePasserStorageRoot, output.StateRoot, n.SyncStatus()), nil
}

type fakeBulkNode struct{ epochs []Epoch }

func (n *fakeBulkNode) GetEpochs(_, _ protocol.Uint64) []Epoch { return n.epochs }

func serveNode(t *testing.T, namespace string, node any, blocksPerEpoch protocol.Uint64) (*Client, *httptest.Server) {
	handler := rpc.NewServer()
	handler.SetBatchLimits(1000, 25_000_000)
	require.NoError(t, handler.RegisterName("optimism", &fakeOpNode{finalizedBlock: 100}))
	require.NoError(t, handler.RegisterName(namespace, node))
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := NewClient(server.URL, &protocol.Genesis{BlocksPerEpoch: blocksPerEpoch, BlocksPerSegment: 2})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client, server
}

func TestCheckpointsFromOpNodeEndAtFinalizedHead(t *testing.T) {
	for blocksPerEpoch, expectedEpochCount := range map[protocol.Uint64]int{6: 2, 2400: 1} {
		client, _ := serveNode(t, "optimism", &fakeOpNode{finalizedBlock: 4*blocksPerEpoch - 1}, blocksPerEpoch)
		epochs, err := client.GetCheckpoints(t.Context(), 2, 10)
		require.NoError(t, err)
		require.Len(t, epochs, expectedEpochCount)
		block := blocksPerEpoch
		for _, checkpoints := range epochs {
			require.Len(t, checkpoints, int(blocksPerEpoch/2))
			for _, checkpoint := range checkpoints {
				block += 2
				require.Equal(t, computeFakeOutput(block).Hash(), checkpoint)
			}
		}
		_, err = client.GetCheckpoints(t.Context(), 4, 1)
		require.ErrorIs(t, err, ErrLagging)
		_, err = client.GetEpochRoot(t.Context(), 4)
		require.ErrorIs(t, err, ErrLagging)
	}
}

func requireUnknown(t *testing.T, client *Client, name string) {
	epochs, err := client.GetCheckpoints(t.Context(), 1, 1)
	require.ErrorIs(t, err, ErrUnknown, name)
	require.Empty(t, epochs, name)
}

func TestUnusableOutputIsUnknown(t *testing.T) {
	healthy := &fakeOpNode{finalizedBlock: 100}
	for name, intercept := range map[string]func(protocol.Uint64) (json.RawMessage, error){
		"error": func(protocol.Uint64) (json.RawMessage, error) {
			return nil, errors.New("header not found")
		},
		"null": func(protocol.Uint64) (json.RawMessage, error) { return nil, nil },
		"other block": func(block protocol.Uint64) (json.RawMessage, error) {
			return healthy.OutputAtBlock(block - 1)
		},
		"finalized head moved back": (&fakeOpNode{finalizedBlock: 5}).OutputAtBlock,
		"zero root": func(block protocol.Uint64) (json.RawMessage, error) {
			return fmt.Appendf(nil, `{"blockRef":{"number":%d},"syncStatus":%s}`, block, healthy.SyncStatus()), nil
		},
	} {
		client, _ := serveNode(t, "optimism", &fakeOpNode{finalizedBlock: 100, intercept: intercept}, 6)
		requireUnknown(t, client, name)
	}
	client, server := serveNode(t, "optimism", healthy, 6)
	server.Close()
	requireUnknown(t, client, "stopped node")
}

func TestUnusableEpochListIsUnknown(t *testing.T) {
	newEpoch := func(number protocol.Uint64, size int) Epoch {
		return Epoch{Seal: protocol.Seal{Epoch: number}, Checkpoints: make([]byte, size)}
	}
	for name, epochs := range map[string][]Epoch{
		"empty":               {},
		"other epoch":         {newEpoch(2, 96)},
		"other segment count": {newEpoch(1, 64)},
		"more than requested": {newEpoch(1, 96), newEpoch(2, 96)},
	} {
		client, _ := serveNode(t, "rollup", &fakeBulkNode{epochs}, 6)
		requireUnknown(t, client, name)
	}
}
