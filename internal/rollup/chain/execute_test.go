package chain

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

func TestSpanStartsOnlyFromTheStateOfItsPreRoot(t *testing.T) {
	fixture := newSegmentFixture(t)
	genesis := &protocol.Genesis{ChainID: testChainID, BlocksPerEpoch: 4, BlocksPerSegment: 2}
	execute := func(span Span, change func(*Witness)) (last *Block, err error) {
		witness, err := DecodeWitness(append([]byte(nil), fixture.encoded...))
		require.NoError(t, err)
		change(witness)
		span.Epoch, span.Segment = 1, 1
		err = witness.ExecuteSpan(t.Context(), genesis, span, func(block *Block) { last = block })
		return last, err
	}
	unchanged := func(*Witness) {}
	middle, err := execute(Span{End: 1, PreRoot: fixture.preRoot}, func(w *Witness) { w.Bodies = w.Bodies[:1] })
	require.NoError(t, err)
	second := Span{Start: 1, End: 2, PreRoot: middle.ComputeOutputRoot(), ParentHash: middle.ParentHash}
	last, err := execute(second, unchanged)
	require.NoError(t, err)
	require.Equal(t, fixture.postRoot, last.ComputeOutputRoot())

	for name, change := range map[string]func(*Witness){
		"other balance":               func(w *Witness) { w.Ledger[0]++ },
		"other earlier transfer":      func(w *Witness) { w.Bodies[0].Transfers[8]++ },
		"missing earlier transaction": func(w *Witness) { w.Bodies[0].Transactions = nil },
	} {
		_, err := execute(second, change)
		require.ErrorIs(t, err, ErrStateMismatch, name)
	}
	_, err = execute(second, func(w *Witness) { w.Bodies = w.Bodies[:1] })
	require.ErrorIs(t, err, ErrInputsMismatch)
	second.ParentHash[0]++
	_, err = execute(second, unchanged)
	require.ErrorIs(t, err, ErrStateMismatch)
}

func TestExecutionLeavesTheWitnessUnchanged(t *testing.T) {
	fixture := newSegmentFixture(t)
	witness, err := DecodeWitness(fixture.encoded)
	require.NoError(t, err)
	genesis := &protocol.Genesis{ChainID: testChainID, BlocksPerEpoch: 4, BlocksPerSegment: 2}
	for range 2 {
		require.NoError(t, witness.ReplayBlocks(t.Context(), 2, func(int) {}))
		postRoot, err := witness.Execute(t.Context(), genesis, fixture.seal, 1, fixture.preRoot)
		require.NoError(t, err)
		require.Equal(t, fixture.postRoot, postRoot)
	}
}

func TestSpanWithBlockStartsNeedsNoEarlierTransaction(t *testing.T) {
	state := newTestState(t)
	witness := Witness{Parent: state.head, Ledger: slices.Clone(state.GetLedger())}
	blocks := []*Block{state.GetHead()}
	for nonce := range protocol.Uint64(4) {
		withdrawal := opstack.SignWithdrawal(user, testChainID, nonce, recipient, protocol.NewAmount(1))
		body := Body{Transactions: types.Transactions{withdrawal}, Transfers: Transfers{}.Append(0, 4, 9)}
		root := state.head.AccountsRoot
		blocks = append(blocks, executeBlock(t, state, body))
		body.Start = &BlockStart{AccountsRoot: root, Nodes: collectNodes(t, state, root, body)}
		witness.Bodies = append(witness.Bodies, body)
	}
	witness.Bodies[0].Transactions, witness.Bodies[0].Start = nil, nil
	genesis := &protocol.Genesis{ChainID: testChainID, BlocksPerEpoch: 4, BlocksPerSegment: 4}
	span := Span{Epoch: 1, Start: 2, End: 4, PreRoot: blocks[2].ComputeOutputRoot(), ParentHash: blocks[1].Hash}
	var executed []*Block
	err := witness.ExecuteSpan(t.Context(), genesis, span, func(block *Block) { executed = append(executed, block) })
	require.NoError(t, err)
	require.Equal(t, blocks[3:], executed)

	witness.Bodies[2].Start = witness.Bodies[1].Start
	require.ErrorIs(t, witness.ExecuteSpan(t.Context(), genesis, span, func(*Block) {}), ErrStateMismatch)
}
