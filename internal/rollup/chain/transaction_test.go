package chain

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	testChainID = 901
	userBalance = 1000
)

// The key is fixed so that each fuzzing process builds the same chain.
var (
	user      = protocol.NewSigner(crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("user"))))
	recipient = protocol.Address{0xaa}
)

func newTestState(t testing.TB) *State {
	users := []protocol.Address{user.Address()}
	for index := range byte(100) {
		users = append(users, protocol.Address{1, index})
	}
	state, err := NewGenesisState(nil, 5, users, protocol.NewAmount(userBalance))
	require.NoError(t, err)
	return state
}

func signPayment(chainID int64, change func(*types.DynamicFeeTx)) *types.Transaction {
	content := &types.DynamicFeeTx{To: &recipient, Value: big.NewInt(userBalance)}
	change(content)
	return types.MustSignNewTx(user.PrivateKey(), types.NewLondonSigner(big.NewInt(chainID)), content)
}

func executeBlock(t testing.TB, state *State, body Body) *Block {
	block, err := state.executeBody(body, testChainID)
	require.NoError(t, err)
	return block
}

func TestInvalidTransactionChangesNothing(t *testing.T) {
	expected := executeBlock(t, newTestState(t), Body{})
	for name, transaction := range map[string]*types.Transaction{
		"other chain": signPayment(testChainID+1, func(*types.DynamicFeeTx) {}),
		"no chain ID": types.MustSignNewTx(user.PrivateKey(), types.HomesteadSigner{},
			&types.LegacyTx{To: &recipient, Value: common.Big1}),
		"unsigned": types.NewTx(&types.DynamicFeeTx{
			ChainID: big.NewInt(testChainID), To: &recipient, Value: common.Big1,
		}),
		"future nonce": signPayment(testChainID, func(c *types.DynamicFeeTx) { c.Nonce = 1 }),
		"overdraft": signPayment(testChainID, func(c *types.DynamicFeeTx) {
			c.Value = big.NewInt(userBalance + 1)
		}),
		"zero value": signPayment(testChainID, func(c *types.DynamicFeeTx) { c.Value = common.Big0 }),
		"257-bit value": signPayment(testChainID, func(c *types.DynamicFeeTx) {
			c.Value.SetBit(common.Big1, 256, 1)
		}),
		"contract creation": signPayment(testChainID, func(c *types.DynamicFeeTx) { c.To = nil }),
		"to the ledger":     signPayment(testChainID, func(c *types.DynamicFeeTx) { c.To = &LedgerAddress }),
		"contract call":     signPayment(testChainID, func(c *types.DynamicFeeTx) { c.Data = []byte{1} }),
		"unknown function": signPayment(testChainID, func(c *types.DynamicFeeTx) {
			c.To = &opstack.MessagePasser
			c.Data = []byte{1}
		}),
		"oversized": signPayment(testChainID, func(c *types.DynamicFeeTx) {
			c.To, c.Data = &opstack.MessagePasser,
				opstack.Withdrawal{Data: make([]byte, MaxTransactionSize)}.EncodeCall()
		}),
	} {
		state := newTestState(t)
		_, err := state.executeBody(Body{Transactions: types.Transactions{transaction}}, testChainID)
		require.ErrorIs(t, err, ErrInvalidTransaction, name)
		require.Equal(t, expected, executeBlock(t, state, Body{}), name)
	}
}

func TestAccountProofsVerifyAgainstStateRoot(t *testing.T) {
	state := newTestState(t)
	block := executeBlock(t, state, Body{Transactions: types.Transactions{
		signPayment(testChainID, func(c *types.DynamicFeeTx) { c.Value = big.NewInt(100) }),
		signPayment(
			testChainID,
			func(c *types.DynamicFeeTx) { c.Nonce, c.To, c.Value = 1, new(user.Address()), big.NewInt(5) },
		),
		opstack.SignWithdrawal(user, testChainID, 2, recipient, protocol.NewAmount(30)),
	}})
	expectedBalances := map[protocol.Address]uint64{
		user.Address():        870,
		recipient:             100,
		opstack.MessagePasser: 30,
		LedgerAddress:         0,
	}
	for address, expectedBalance := range expectedBalances {
		proof, err := ProveAccount(state.users.nodes.getNode, block, address, nil)
		require.NoError(t, err)
		var nodes trienode.ProofList
		for _, node := range proof.AccountProof {
			nodes = append(nodes, rlp.RawValue(node))
		}
		encoded, err := trie.VerifyProof(block.StateRoot, crypto.Keccak256(address[:]), nodes.Set())
		require.NoError(t, err)
		var account types.StateAccount
		require.NoError(t, rlp.DecodeBytes(encoded, &account))
		require.Equal(t, expectedBalance, account.Balance.Uint64())
		require.Equal(t, protocol.NewAmount(expectedBalance), proof.Balance)
		require.Equal(t, account.Root, proof.StorageHash)
	}
}

func TestGenesisRejectsOverflowingSupply(t *testing.T) {
	_, err := NewGenesisState(nil, 1, []protocol.Address{{1}, {2}}, protocol.AmountFromBytes([32]byte{0x80}))
	require.Error(t, err)
}
