package chain

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// segmentFixture is the second of two segments of epoch 1. Each block has a withdrawal and a transfer.
type segmentFixture struct {
	seal              protocol.Seal
	preRoot, postRoot protocol.Hash
	encoded           []byte
}

// collectNodes returns the result of CollectNodes for bodies, which state has executed from accountsRoot.
func collectNodes(t testing.TB, state *State, accountsRoot protocol.Hash, bodies ...Body) [][]byte {
	users := NewUserAccounts(state.users.nodes.getNode, accountsRoot)
	var messages []*Message
	for _, body := range bodies {
		for _, transaction := range body.Transactions {
			message, err := NewMessage(transaction, testChainID)
			require.NoError(t, err)
			require.NoError(t, users.ApplyMessage(message))
			messages = append(messages, message)
		}
	}
	nodes, err := CollectNodes(state.users.nodes.getNode, accountsRoot, messages)
	require.NoError(t, err)
	return nodes
}

func newSegmentFixture(t testing.TB) segmentFixture {
	state, witness := newTestState(t), new(Witness)
	for range 2 {
		witness.Parent, witness.Ledger, witness.Bodies = state.head, slices.Clone(state.GetLedger()), nil
		var bodyHashes []protocol.Hash
		for range 2 {
			withdrawal := opstack.SignWithdrawal(user, testChainID, state.head.Number, recipient, protocol.NewAmount(1))
			body := Body{Transactions: types.Transactions{withdrawal}, Transfers: Transfers{}.Append(0, 4, 9)}
			witness.Bodies, bodyHashes = append(witness.Bodies, body),
				append(bodyHashes, executeBlock(t, state, body).BodyHash)
		}
		witness.SegmentHashes = append(witness.SegmentHashes, HashSegment(state.head.Number, bodyHashes))
	}
	witness.Nodes = collectNodes(t, state, witness.Parent.AccountsRoot, witness.Bodies...)
	prefix, err := witness.EncodePrefix()
	require.NoError(t, err)
	return segmentFixture{
		seal:    protocol.Seal{Epoch: 1, InputsRoot: ComputeInputsRoot(witness.SegmentHashes)},
		preRoot: witness.Parent.ComputeOutputRoot(), postRoot: state.head.ComputeOutputRoot(),
		encoded: append(prefix, witness.Ledger...),
	}
}

func (f *segmentFixture) executeWitness(ctx context.Context, change func(*Witness)) (protocol.Hash, error) {
	witness, err := DecodeWitness(bytes.Clone(f.encoded))
	if err != nil {
		return protocol.Hash{}, err
	}
	change(witness)
	return witness.Execute(
		ctx,
		&protocol.Genesis{ChainID: testChainID, BlocksPerEpoch: 4, BlocksPerSegment: 2},
		f.seal,
		1,
		f.preRoot,
	)
}

func TestExecuteReproducesPostRoot(t *testing.T) {
	fixture := newSegmentFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	postRoot, err := fixture.executeWitness(ctx, func(*Witness) {})
	require.NoError(t, err)
	require.Equal(t, fixture.postRoot, postRoot)
	cancel()
	_, err = fixture.executeWitness(ctx, func(*Witness) {})
	require.ErrorIs(t, err, context.Canceled)
}

func TestExecuteRejectsAlteredWitness(t *testing.T) {
	fixture := newSegmentFixture(t)
	for expected, changes := range map[error]map[string]func(*Witness){
		ErrInputsMismatch: {
			"no blocks":             func(w *Witness) { w.Bodies = nil },
			"empty blocks":          func(w *Witness) { clear(w.Bodies) },
			"reordered blocks":      func(w *Witness) { slices.Reverse(w.Bodies) },
			"missing transaction":   func(w *Witness) { w.Bodies[1].Transactions = nil },
			"other transfer":        func(w *Witness) { w.Bodies[0].Transfers[8]++ },
			"reordered segments":    func(w *Witness) { slices.Reverse(w.SegmentHashes) },
			"missing segment hash":  func(w *Witness) { w.SegmentHashes = w.SegmentHashes[:1] },
			"other sibling segment": func(w *Witness) { w.SegmentHashes[0][0] ^= 0x80 },
		},
		ErrStateMismatch: {
			"other balance":          func(w *Witness) { w.Ledger[0]++ },
			"no ledger":              func(w *Witness) { w.Ledger = nil },
			"account in the padding": func(w *Witness) { w.Ledger = append(w.Ledger, make(Ledger, AccountSize)...) },
			"other ledger with its root": func(w *Witness) {
				w.Ledger[0]++
				w.Parent.LedgerRoot = newMerkleTree(w.Ledger).computeRoot()
			},
			"other accounts":     func(w *Witness) { w.Parent.AccountsRoot = types.EmptyRootHash },
			"other block number": func(w *Witness) { w.Parent.Number++ },
			"other state root":   func(w *Witness) { w.Parent.StateRoot[0] ^= 0x80 },
		},
	} {
		for name, change := range changes {
			_, err := fixture.executeWitness(t.Context(), change)
			require.ErrorIs(t, err, expected, name)
		}
	}
}

func TestExecuteNeedsEveryNode(t *testing.T) {
	fixture := newSegmentFixture(t)
	witness, err := DecodeWitness(fixture.encoded)
	require.NoError(t, err)
	require.NotEmpty(t, witness.Nodes)
	for index := range witness.Nodes {
		_, err := fixture.executeWitness(t.Context(), func(w *Witness) {
			w.Nodes = slices.Delete(w.Nodes, index, index+1)
		})
		require.Error(t, err, "node %d", index)
	}
}

// FuzzWitness checks that no input gives another post-root for the same seal and pre-root.
func FuzzWitness(f *testing.F) {
	original := newSegmentFixture(f)
	f.Add(original.encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fixture := original
		fixture.encoded = encoded
		if postRoot, err := fixture.executeWitness(t.Context(), func(*Witness) {}); err == nil {
			require.Equal(t, original.postRoot, postRoot)
		}
	})
}
