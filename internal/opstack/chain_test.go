package opstack_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// standardNode serves only op-node's methods. Its safe head is far ahead of finalizedBlock.
type standardNode struct {
	finalizedBlock uint64
	// chainID is JSON.
	chainID   string
	stateRoot protocol.Hash
	isSilent  bool
	isPruned  bool
	// isRestarted omits the finalized L1 block, as op-node does until it has polled L1.
	isRestarted bool
	// lastRebuiltBlock is the last block that the node serves despite isPruned.
	lastRebuiltBlock protocol.Uint64
}

func (n standardNode) SyncStatus(ctx context.Context) (status opstack.SyncStatus) {
	if n.isSilent {
		<-ctx.Done()
	}
	status.FinalizedL2.Number = n.finalizedBlock
	status.FinalizedL2.Timestamp = 1000 + 2*n.finalizedBlock
	status.SafeL2.Number = n.finalizedBlock + 1000
	if !n.isRestarted {
		status.FinalizedL1.Hash = protocol.Hash{0x11}
	}
	return status
}

func (n standardNode) RollupConfig() json.RawMessage {
	const format = `{"l1_chain_id": 1, "l2_chain_id": %s, "deposit_contract_address": "%s"}`
	return fmt.Appendf(nil, format, n.chainID, protocol.Address{0xaa})
}

func (n standardNode) OutputAtBlock(ctx context.Context, block protocol.Uint64) (*opstack.Output, error) {
	if uint64(block) > n.finalizedBlock {
		return nil, errors.New("not found")
	}
	if n.isPruned && block > n.lastRebuiltBlock {
		return nil, errors.New("missing trie node")
	}
	output := &opstack.Output{StateRoot: n.stateRoot, SyncStatus: new(n.SyncStatus(ctx))}
	output.BlockRef.Number = uint64(block)
	output.BlockRef.Timestamp = 1000 + 2*uint64(block)
	output.OutputRoot = output.GetProof().Hash()
	return output, nil
}

// serveStandardNodes returns a client for a chain whose epoch n ends at block 100 + 10n.
func serveStandardNodes(t *testing.T, nodes ...standardNode) *opstack.Client {
	var urls []string
	for _, node := range nodes {
		handler := rpc.NewServer()
		require.NoError(t, handler.RegisterName("optimism", node))
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	genesis := &protocol.Genesis{ChainID: 10, AnchorBlock: 100, BlocksPerEpoch: 10, BlocksPerSegment: 5}
	genesis.GenesisRoot = opstack.OutputRootProof{}.Hash()
	client, err := opstack.NewFailoverClient(urls, genesis)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestRebuiltEpochsAreReadFromOutputsWhileLaterOnesStayPruned(t *testing.T) {
	node := standardNode{finalizedBlock: 900, isPruned: true, lastRebuiltBlock: 120}
	client := serveStandardNodes(t, node, node, standardNode{finalizedBlock: 900})
	for _, epoch := range []protocol.Uint64{1, 2} {
		epochs, err := client.GetCheckpoints(t.Context(), epoch, 10)
		require.NoError(t, err)
		require.NotEmpty(t, epochs)
	}
	_, err := client.GetCheckpoints(t.Context(), 3, 10)
	require.ErrorIs(t, err, opstack.ErrPruned)
}

func TestSealsFollowTheFinalizedHeadOfTheMajority(t *testing.T) {
	for name, test := range map[string]struct {
		nodes    []standardNode
		expected []protocol.Uint64
	}{
		"one node is ahead": {[]standardNode{{finalizedBlock: 900}, {finalizedBlock: 119}, {finalizedBlock: 110}}, nil},
		"one node is empty": {
			[]standardNode{{}, {finalizedBlock: 130}, {finalizedBlock: 140}}, []protocol.Uint64{2, 3},
		},
		"one node is silent": {
			[]standardNode{{isSilent: true}, {finalizedBlock: 120}, {finalizedBlock: 900}}, []protocol.Uint64{2},
		},
		"a backlog": {[]standardNode{{finalizedBlock: 900}}, []protocol.Uint64{2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			seals, err := serveStandardNodes(t, test.nodes...).ListFinalizedSeals(t.Context(), 1, 3)
			require.NoError(t, err)
			require.Len(t, seals, len(test.expected))
			for index, epoch := range test.expected {
				assert.Equal(t, protocol.Seal{Epoch: epoch, InputsRoot: protocol.Hash{0x11}}, seals[index])
			}
		})
	}
	lagging := serveStandardNodes(t, standardNode{finalizedBlock: 900}, standardNode{}, standardNode{})
	_, err := lagging.ListFinalizedSeals(t.Context(), 1, 3)
	require.ErrorIs(t, err, opstack.ErrLagging)
}

func TestTimestampSelectsTheLastFinalizedBlockAtOrBeforeIt(t *testing.T) {
	client := serveStandardNodes(t,
		standardNode{finalizedBlock: 150}, standardNode{finalizedBlock: 170}, standardNode{finalizedBlock: 120})
	for timestamp, expected := range map[protocol.Uint64]protocol.Uint64{1: 0, 1260: 130, 1261: 130, 1300: 150} {
		block, err := client.FindFinalizedBlock(t.Context(), timestamp)
		require.NoError(t, err)
		require.Equal(t, expected, block)
	}
	_, err := client.FindFinalizedBlock(t.Context(), 1302)
	require.ErrorIs(t, err, opstack.ErrLagging)
}

func TestDescribeChain(t *testing.T) {
	client := serveStandardNodes(t,
		standardNode{chainID: `"optimism"`, finalizedBlock: 900},
		standardNode{chainID: "10", finalizedBlock: 500},
		standardNode{chainID: `"optimism"`})
	chain, err := client.DescribeChain(t.Context())
	require.NoError(t, err)
	expected := opstack.RollupConfig{L1ChainID: 1, L2ChainID: 10, Portal: protocol.Address{0xaa}}
	assert.Equal(t, opstack.ChainDescription{RollupConfig: expected, FinalizedBlock: 500}, chain)
	_, err = client.GetAnchorRoot(t.Context(), 500)
	require.NoError(t, err)
	_, err = client.GetAnchorRoot(t.Context(), 501)
	require.ErrorIs(t, err, opstack.ErrNoMajority)

	client = serveStandardNodes(t,
		standardNode{chainID: "10"}, standardNode{chainID: "10"},
		standardNode{chainID: "11", stateRoot: protocol.Hash{1}})
	_, err = client.DescribeChain(t.Context())
	require.ErrorContains(t, err, "L2ChainID:11")
	_, err = client.GetAnchorRoot(t.Context(), 0)
	require.ErrorContains(t, err, "but the majority has")
}

func TestNodeThatHasPrunedTheAnchorMustNotFollowAnotherChain(t *testing.T) {
	checkAnchor := func(chainID string) error {
		node := standardNode{chainID: chainID, finalizedBlock: 900, isPruned: true}
		return serveStandardNodes(t, node).CheckAnchor(t.Context())
	}
	require.NoError(t, checkAnchor("10"))
	require.NoError(t, checkAnchor(`"optimism"`))
	require.ErrorContains(t, checkAnchor("11"), "chain ID 11, expected 10")
}

func TestNodeOfAnotherChainCompletesNoMajorityForASeal(t *testing.T) {
	foreign := standardNode{finalizedBlock: 900, stateRoot: protocol.Hash{1}}
	client := serveStandardNodes(t, standardNode{finalizedBlock: 150}, standardNode{}, foreign)
	_, err := client.ListFinalizedSeals(t.Context(), 1, 3)
	require.ErrorContains(t, err, "follows another chain")
}

func TestNodeWithoutAFinalizedL1BlockCastsNoVoteForASeal(t *testing.T) {
	current := standardNode{finalizedBlock: 120}
	restarted := standardNode{finalizedBlock: 120, isRestarted: true}
	seals, err := serveStandardNodes(t, restarted, restarted, current).ListFinalizedSeals(t.Context(), 1, 3)
	require.ErrorContains(t, err, "no finalized L1 block")
	require.Empty(t, seals)
	seals, err = serveStandardNodes(t, restarted, current, current).ListFinalizedSeals(t.Context(), 1, 3)
	require.NoError(t, err)
	require.Equal(t, []protocol.Seal{{Epoch: 2, InputsRoot: protocol.Hash{0x11}}}, seals)
}

// The stalled node answers first, because only the others have their anchor checked.
func TestNodeWithoutANewEpochDelaysNoSeal(t *testing.T) {
	current := standardNode{finalizedBlock: 120}
	client := serveStandardNodes(t, standardNode{finalizedBlock: 110}, current, current)
	for range 20 {
		seals, err := client.ListFinalizedSeals(t.Context(), 1, 3)
		require.NoError(t, err)
		require.Len(t, seals, 1)
	}
}
