package opstack

import (
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

var proofPath = flag.String(
	"proof", "", "JSON file: the result of viem's buildProveWithdrawal, with hex quantities and an outputRoot field",
)

type provenWithdrawal struct {
	Proof
	OutputRoot protocol.Hash
	Withdrawal Withdrawal
}

// requireOnlyOriginalVerifies takes the JSON of a valid provenWithdrawal.
func requireOnlyOriginalVerifies(t *testing.T, encoded []byte) {
	for expected, changes := range map[error]map[string]func(*provenWithdrawal){
		nil: {"original": func(*provenWithdrawal) {}},
		ErrInvalidOutputRootProof: {
			"output root":  func(p *provenWithdrawal) { p.OutputRoot[0] ^= 0x80 },
			"storage root": func(p *provenWithdrawal) { p.OutputRootProof.MessagePasserStorageRoot[31]++ },
			"version": func(p *provenWithdrawal) {
				p.OutputRootProof.Version[31]++
				p.OutputRoot = p.OutputRootProof.Hash()
			},
		},
		ErrInvalidWithdrawalProof: {
			"nonce":  func(p *provenWithdrawal) { p.Withdrawal.Nonce[1]++ },
			"sender": func(p *provenWithdrawal) { p.Withdrawal.Sender[0]++ },
			"target": func(p *provenWithdrawal) { p.Withdrawal.Target[0]++ },
			"value": func(p *provenWithdrawal) {
				p.Withdrawal.Value, _ = p.Withdrawal.Value.Add(protocol.NewAmount(1))
			},
			"gas limit":    func(p *provenWithdrawal) { p.Withdrawal.GasLimit[0]++ },
			"data":         func(p *provenWithdrawal) { p.Withdrawal.Data = append(p.Withdrawal.Data, 0) },
			"no nodes":     func(p *provenWithdrawal) { p.WithdrawalProof = nil },
			"missing node": func(p *provenWithdrawal) { p.WithdrawalProof = p.WithdrawalProof[:1] },
			"altered node": func(p *provenWithdrawal) { p.WithdrawalProof[1][5]++ },
		},
	} {
		for name, change := range changes {
			var proven provenWithdrawal
			require.NoError(t, json.Unmarshal(encoded, &proven))
			change(&proven)
			require.ErrorIs(t, VerifyWithdrawal(proven.OutputRoot, proven.Withdrawal, proven.Proof), expected, name)
		}
	}
}

func TestVerifyWithdrawal(t *testing.T) {
	storage, proven := trie.NewEmpty(nil), provenWithdrawal{Withdrawal: newTestWithdrawal()}
	var key []byte
	for index := range uint64(500) {
		proven.Withdrawal.Nonce = EncodeNonce(index)
		key = crypto.Keccak256(GetStorageSlot(proven.Withdrawal.Hash()).Bytes())
		require.NoError(t, storage.Update(key, []byte{1}))
	}
	proven.OutputRootProof.MessagePasserStorageRoot = storage.Hash()
	proven.OutputRoot = proven.OutputRootProof.Hash()
	var nodes trienode.ProofList
	require.NoError(t, storage.Prove(key, &nodes))
	for _, node := range nodes {
		proven.WithdrawalProof = append(proven.WithdrawalProof, hexutil.Bytes(node))
	}
	encoded, err := json.Marshal(proven)
	require.NoError(t, err)
	requireOnlyOriginalVerifies(t, encoded)
}

func TestVerifyWithdrawalOfExternalChain(t *testing.T) {
	if *proofPath == "" {
		t.Skip("pass -proof FILE to verify a proof from any OP Stack chain")
	}
	encoded, err := os.ReadFile(*proofPath)
	require.NoError(t, err)
	requireOnlyOriginalVerifies(t, encoded)
}
