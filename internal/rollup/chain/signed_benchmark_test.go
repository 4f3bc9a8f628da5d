package chain

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// newMassExitWitness returns a segment of full-size blocks with 1,000 withdrawals each, after 240 such blocks, and the
// span of its last block. The bodies have their Start.
func newMassExitWitness(b *testing.B, genesis *protocol.Genesis) (*Witness, Span) {
	const accountCount, transferCount, senderCount, withdrawalCount, epoch = 4_000_000, 30_000, 20_000, 1000, 5
	signers, senders := make([]*protocol.Signer, senderCount), make([]protocol.Address, senderCount)
	for index := range signers {
		key := crypto.Keccak256(binary.BigEndian.AppendUint64(nil, uint64(index)))
		signers[index] = protocol.NewSigner(crypto.ToECDSAUnsafe(key))
		senders[index] = signers[index].Address()
	}
	state, err := NewGenesisState(nil, accountCount, senders, protocol.NewAmount(userBalance))
	require.NoError(b, err)
	random, nonces := rand.New(rand.NewPCG(1, 1)), make([]protocol.Uint64, senderCount)
	witness, last := new(Witness), Span{Epoch: epoch, End: int(genesis.BlocksPerSegment)}
	var segmentMessages []*Message
	for state.head.Number < genesis.EpochEndBlock(epoch) {
		if state.head.Number%genesis.BlocksPerEpoch == 0 {
			witness, segmentMessages = &Witness{Parent: state.head, Ledger: slices.Clone(state.GetLedger())}, nil
		}
		body := Body{Start: &BlockStart{AccountsRoot: state.head.AccountsRoot}}
		for range transferCount {
			body.Transfers = body.Transfers.Append(random.Uint32N(accountCount), random.Uint32N(accountCount), 1)
		}
		var messages []*Message
		for _, index := range random.Perm(senderCount)[:withdrawalCount] {
			value := protocol.NewAmount(1)
			signed := opstack.SignWithdrawal(signers[index], testChainID, nonces[index], recipient, value)
			nonces[index]++
			message, err := NewMessage(signed, testChainID)
			require.NoError(b, err)
			require.NoError(b, state.ApplyMessage(message))
			body.Transactions, messages = append(body.Transactions, signed), append(messages, message)
		}
		last.Start, last.PreRoot, last.ParentHash = last.End-1, state.head.ComputeOutputRoot(), state.head.ParentHash
		_, err := state.FinishBlock(body.Transfers)
		require.NoError(b, err)
		body.Start.Nodes, err = CollectNodes(state.users.nodes.getNode, body.Start.AccountsRoot, messages)
		require.NoError(b, err)
		witness.Bodies, segmentMessages = append(witness.Bodies, body), append(segmentMessages, messages...)
	}
	witness.Nodes, err = CollectNodes(state.users.nodes.getNode, witness.Parent.AccountsRoot, segmentMessages)
	require.NoError(b, err)
	return witness, last
}

// BenchmarkMassExitLeaf measures the leaf of a segment's last block, on a witness that no task has used before.
func BenchmarkMassExitLeaf(b *testing.B) {
	genesis := &protocol.Genesis{ChainID: testChainID, BlocksPerEpoch: 60, BlocksPerSegment: 60}
	original, last := newMassExitWitness(b, genesis)
	prefix, err := original.EncodePrefix()
	require.NoError(b, err)
	var transactionSize, startSize int
	for _, body := range original.Bodies {
		transactions, err := rlp.EncodeToBytes(body.Transactions)
		require.NoError(b, err)
		transactionSize += len(transactions)
		startSize += len(slices.Concat(body.Start.Nodes...))
	}
	b.Logf("bytes: %d of transactions, %d of the segment's nodes, %d of the blocks' nodes",
		transactionSize, len(slices.Concat(original.Nodes...)), startSize)
	for name, hasStart := range map[string]bool{"replay": false, "start": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				witness, err := DecodeWitness(slices.Concat(prefix, original.Ledger))
				require.NoError(b, err)
				if hasStart {
					witness.Bodies[last.Start].Start = original.Bodies[last.Start].Start
				}
				b.StartTimer()
				require.NoError(b, witness.ExecuteSpan(b.Context(), genesis, last, func(*Block) {}))
			}
		})
	}
	b.Run("decode and hash the inputs", func(b *testing.B) {
		for b.Loop() {
			witness, err := DecodeWitness(prefix)
			require.NoError(b, err)
			witness.HashInputs(0)
		}
	})
}
