package l1_test

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

func TestWithdrawalSurvivesIfAnotherOneEmptiesThePortalAfterItsSimulation(t *testing.T) {
	chain, d := startDeployment(t)
	var withdrawal opstack.Withdrawal
	var plain l1.Call
	var guarded [2]l1.Call
	for index := range guarded {
		withdrawal = opstack.NewWithdrawal(protocol.Address{0xaa, byte(index)}, l1test.Ether, opstack.MaxGasLimit)
		proveWithdrawal(t, chain, d, &withdrawal, protocol.Uint64(index+1))
		plain = waitForFinalizeCall(t, chain, d, &withdrawal)
		var err error
		guarded[index], err = d.GuardPayment(chain.Context, plain)
		require.NoError(t, err)
	}
	t.Logf("gas of a guarded payment to a new account: %d", chain.SendCall(guarded[0]).GasUsed)
	_, err := chain.Owner.Send(chain.Context, plain)
	require.ErrorIs(t, err, l1.ErrPaymentFails)

	// This transaction stands for one that was pending during the first payment.
	fees := l1.Fees{Tip: big.NewInt(params.GWei), Cap: big.NewInt(2 * params.GWei)}
	hash := chain.Broadcast(chain.NewWallet(chain.NewFundedSigner()), guarded[1], 0, params.MaxTxGas, fees)
	require.Equal(t, types.ReceiptStatusFailed, chain.WaitForReceipt(hash).Status)

	donation := d.Portal.NewCall(bindings.Portal.PackDonateETH())
	donation.Value = l1test.Ether
	chain.SendCall(donation)
	chain.SendCall(guarded[1])
	require.Equal(t, l1test.Ether, chain.GetBalance(withdrawal.Target))
}

func TestWithdrawalThatCannotBeGuardedIsPaid(t *testing.T) {
	chain, d := startDeployment(t)
	for index, withdrawal := range []opstack.Withdrawal{
		{Target: protocol.Address{0xaa}},
		{Target: protocol.Address{0xaa}, Value: l1test.Ether, Data: make([]byte, 100_000)},
	} {
		proveWithdrawal(t, chain, d, &withdrawal, protocol.Uint64(index+1))
		call, err := d.GuardPayment(chain.Context, waitForFinalizeCall(t, chain, d, &withdrawal))
		require.NoError(t, err)
		chain.SendCall(call)
		require.Equal(t, withdrawal.Value, chain.GetBalance(withdrawal.Target))
	}
}

func TestGuardedPaymentLeavesAMessengerTheGasOfItsTarget(t *testing.T) {
	chain, d := startDeployment(t)
	// With more than 500,000 gas, the code emits an event. With less, it reverts only for the estimation address.
	const messengerCode = "5a6207a12010601657" + "32600114601157" + "00" + "5b5f5ffd00" + "5b5f5fa000"
	messenger := createTarget(chain, messengerCode)
	withdrawal := opstack.Withdrawal{Target: messenger, Value: l1test.Ether}
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	call, err := d.GuardPayment(chain.Context, waitForFinalizeCall(t, chain, d, &withdrawal))
	require.NoError(t, err)

	// A wallet that is short of funds adds no margin to its estimate.
	wallet := chain.NewWallet(chain.NewFundedSigner())
	gas, err := wallet.EstimateGas(chain.Context, call)
	require.NoError(t, err)
	fees := l1.Fees{Tip: big.NewInt(params.GWei), Cap: big.NewInt(2 * params.GWei)}
	receipt := chain.WaitForReceipt(chain.Broadcast(wallet, call, 0, gas, fees))
	require.True(t, slices.ContainsFunc(receipt.Logs, func(log *types.Log) bool { return log.Address == messenger }))
}

func TestWithdrawalWithoutValueIsFinalizedThroughANodeThatOmitsRevertData(t *testing.T) {
	chain, d := startDeployment(t)
	withdrawal := opstack.Withdrawal{Target: createTarget(chain, "5f5fa0")} // LOG0
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	contracts := findContractsThroughProxy(t, chain, d, func(request []byte, forward l1test.Handler) []byte {
		response := forward(request)
		if bytes.Contains(response, []byte("execution reverted")) {
			return geth.NewErrorResponse(-32015, "VM execution error.")
		}
		return response
	})
	call, err := contracts.GuardPayment(chain.Context, waitForFinalizeCall(t, chain, d, &withdrawal))
	require.NoError(t, err)
	chain.SendCall(call)
	require.True(t, readValue[bool](t, d.Portal, "finalizedWithdrawals", withdrawal.Hash()))
}

func findContractsThroughProxy(
	t *testing.T, chain *l1test.Chain, d *l1test.Deployment, intercept geth.Interceptor,
) *l1.Contracts {
	client, err := l1.NewClient(l1test.StartProxy(t, chain.URL, intercept))
	require.NoError(t, err)
	contracts, err := client.FindContracts(chain.Context, d.Domain, d.Portal.Address)
	require.NoError(t, err)
	return contracts
}

func TestTargetIsSimulatedInATransactionOfAnotherAccountThanThePortal(t *testing.T) {
	chain, d := startDeployment(t)
	const requiresOriginCode = "3332146009575f5ffd5b"
	_, err := d.SelectGasLimit(chain.Context, createTarget(chain, requiresOriginCode), l1test.Ether, 0)
	require.ErrorContains(t, err, "rejects the payment")

	// The target reverts unless its caller's method returns one word.
	readsPortalCode := fmt.Sprintf("63%x5f525f5f6004601c335afa3d602014601a575f5ffd5b", bindings.Portal.PackPaused())
	_, err = d.SelectGasLimit(chain.Context, createTarget(chain, readsPortalCode), l1test.Ether, 0)
	require.NoError(t, err)
}

// A neighbour that first differs in byte 5 embeds the leaf. One in byte 31 also embeds the branch above it.
func TestWithdrawalWithEmbeddedTrieNodesIsProven(t *testing.T) {
	chain, d := startDeployment(t)
	for index, neighbours := range []map[int]byte{{5: 0x10}, {0: 0x10, 5: 0x01}, {31: 0x01}, {30: 0x10, 31: 0x01}} {
		withdrawal := &opstack.Withdrawal{Nonce: opstack.EncodeNonce(uint64(index))}
		key := crypto.Keccak256(opstack.GetStorageSlot(withdrawal.Hash()).Bytes())
		storage := trie.NewEmpty(nil)
		storage.MustUpdate(key, []byte{1})
		for byteIndex, mask := range neighbours {
			neighbour := bytes.Clone(key)
			neighbour[byteIndex] ^= mask
			storage.MustUpdate(neighbour, []byte{1})
		}
		proof := opstack.Proof{OutputRootProof: opstack.OutputRootProof{MessagePasserStorageRoot: storage.Hash()}}
		var nodes trienode.ProofList
		require.NoError(t, storage.Prove(key, &nodes))
		for _, node := range nodes {
			proof.WithdrawalProof = append(proof.WithdrawalProof, hexutil.Bytes(node))
		}
		require.Greater(t, len(proof.ListPortalNodes(withdrawal.Hash())), len(nodes))
		chain.SendCall(d.NewRelayCall(protocol.Uint64(index+1), proof.OutputRootProof.Hash()))
		game, err := d.FindGame(chain.Context, 1)
		require.NoError(t, err)
		chain.SendCall(d.NewProveCall(withdrawal, game, proof))
	}
}
