package l1_test

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// buildProof returns the proof for a state whose message passer has only this withdrawal.
func buildProof(t *testing.T, withdrawal *opstack.Withdrawal) opstack.Proof {
	key := crypto.Keccak256(opstack.GetStorageSlot(withdrawal.Hash()).Bytes())
	storage := trie.NewEmpty(nil)
	require.NoError(t, storage.Update(key, []byte{1}))
	var nodes trienode.ProofList
	require.NoError(t, storage.Prove(key, &nodes))
	return opstack.Proof{
		OutputRootProof: opstack.OutputRootProof{MessagePasserStorageRoot: storage.Hash()},
		WithdrawalProof: []hexutil.Bytes{[]byte(nodes[0])},
	}
}

// proveWithdrawal relays a root of the epoch that has the withdrawal, proves it as Owner, and returns the game.
func proveWithdrawal(
	t *testing.T, chain *l1test.Chain, d *l1test.Deployment, withdrawal *opstack.Withdrawal, epoch protocol.Uint64,
) protocol.Address {
	proof := buildProof(t, withdrawal)
	receipt := chain.SendCall(d.NewRelayCall(epoch, proof.OutputRootProof.Hash()))
	game, err := d.FindGame(chain.Context, 1)
	require.NoError(t, err)
	require.Equal(t, d.Domain.EpochEndBlock(epoch), game.L2BlockNumber)
	require.NoError(t, service.WaitUntil(chain.Context, l1test.QuickBlocks.Interval, func() error {
		return d.CheckGameAge(chain.Context, game)
	}))
	chain.SendCall(d.NewProveCall(withdrawal, game, proof))
	return receipt.Logs[0].Address
}

func waitForFinalizeCall(
	t *testing.T, chain *l1test.Chain, d *l1test.Deployment, withdrawal *opstack.Withdrawal,
) (call l1.Call) {
	require.NoError(t, service.WaitUntil(chain.Context, l1test.QuickBlocks.Interval, func() (err error) {
		call, err = d.NewFinalizeCall(chain.Context, withdrawal, chain.Owner.Address())
		return err
	}))
	return call
}

// createTarget deploys a contract whose runtime code has at most 32 bytes.
func createTarget(chain *l1test.Chain, runtimeCode string) protocol.Address {
	// PUSH32 code, PUSH0, MSTORE, PUSH1 32, PUSH0, RETURN
	creationCode := "7f" + runtimeCode + strings.Repeat("0", 64-len(runtimeCode)) + "5f5260205ff3"
	call, address := l1.NewCreationCall(protocol.Hash{}, &l1.Artifact{Name: "Target", Bytecode: creationCode}, nil)
	chain.SendCall(call)
	return address
}

// twoSlotsCode stores the value at the block number and at its complement, so that both slots are always new.
const twoSlotsCode = "34435534431955"

// A wallet sets the gas from eth_estimateGas, which is the least for which the portal does not revert.
func TestWithdrawalWithTheSafeGasLimitIsPaidWhoeverFinalizesIt(t *testing.T) {
	chain, d := startDeployment(t)
	contract := createTarget(chain, twoSlotsCode)
	for index, testCase := range []struct {
		target   protocol.Address
		gasLimit uint64
		isPaid   bool
	}{
		{contract, opstack.DefaultGasLimit, false},
		{contract, opstack.SafeGasLimit, true},
		{protocol.Address{0xaa}, 0, true},
	} {
		withdrawal := opstack.NewWithdrawal(testCase.target, protocol.NewAmount(5), testCase.gasLimit)
		proveWithdrawal(t, chain, d, &withdrawal, protocol.Uint64(index+1))
		call := waitForFinalizeCall(t, chain, d, &withdrawal)
		call.MinimumGas = 0
		outsider := chain.NewWallet(chain.NewFundedSigner())
		gas, err := outsider.EstimateGas(chain.Context, call)
		require.NoError(t, err)
		fees := l1.Fees{Tip: big.NewInt(params.GWei), Cap: big.NewInt(2 * params.GWei)}
		chain.WaitForReceipt(chain.Broadcast(outsider, call, 0, gas, fees))

		state, err := d.GetWithdrawalState(chain.Context, withdrawal.Hash())
		require.NoError(t, err)
		require.Equal(t, l1.WithdrawalState{IsFinalized: true, IsPaid: &testCase.isPaid}, state, "case %d", index)
		require.Equal(t, testCase.isPaid, chain.GetBalance(testCase.target) == withdrawal.Value, "case %d", index)
	}
}

func TestFinalizationFailsIfThePaymentFailsAfterItsSimulation(t *testing.T) {
	chain, d := startDeployment(t)
	// The target reverts unless the gas price is 0, as it is in a simulation.
	const simulationOnlyCode = "3a156008575f5ffd5b"
	withdrawal := opstack.NewWithdrawal(createTarget(chain, simulationOnlyCode), l1test.Ether, opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	_, err := chain.Owner.Send(chain.Context, waitForFinalizeCall(t, chain, d, &withdrawal))
	require.Zero(t, chain.GetBalance(withdrawal.Target))
	require.ErrorContains(t, err, "without paying it")
}

func TestGasLimitThatWouldLoseAWithdrawalIsRefused(t *testing.T) {
	chain, d := startDeployment(t)
	contract := createTarget(chain, twoSlotsCode)
	moreThanThePortalHas := protocol.NewAmount(5e18)
	gasLimit, err := d.SelectGasLimit(chain.Context, contract, moreThanThePortalHas, 0)
	require.NoError(t, err)
	require.EqualValues(t, opstack.SafeGasLimit, gasLimit)
	gasLimit, err = d.SelectGasLimit(chain.Context, contract, l1test.Ether, 300_000)
	require.NoError(t, err)
	require.EqualValues(t, 300_000, gasLimit)

	_, err = d.SelectGasLimit(chain.Context, contract, l1test.Ether, 100_000)
	require.ErrorContains(t, err, "could lose the withdrawal")
	const revertCode = "5f5ffd"
	_, err = d.SelectGasLimit(chain.Context, createTarget(chain, revertCode), l1test.Ether, 0)
	require.ErrorContains(t, err, "rejects the payment")
}

// The portal accepts and keeps a proof against a void game, and refuses it only at finalization.
func TestWithdrawalIsProvenAgainOnceItsGameIsVoid(t *testing.T) {
	chain, d := startDeployment(t)
	withdrawal := &opstack.Withdrawal{Target: protocol.Address{0xaa}, Value: l1test.Ether}
	isProven := func() bool {
		result, err := d.IsProven(chain.Context, withdrawal, chain.Owner.Address())
		require.NoError(t, err)
		state, err := d.GetWithdrawalState(chain.Context, withdrawal.Hash())
		require.NoError(t, err)
		require.Equal(t, result, state.TimeLeftMs != nil)
		return result
	}
	proveAtEpoch := func(epoch protocol.Uint64) protocol.Address {
		game := proveWithdrawal(t, chain, d, withdrawal, epoch)
		require.True(t, isProven())
		return game
	}
	voidGame := func(call l1.Call) {
		chain.SendCall(bindGuardian(t, d).NewNamedCall("execute", call.To, []byte(call.Data)))
		assert.False(t, isProven(), call.Description)
		_, err := d.FindGame(chain.Context, 1)
		assert.ErrorContains(t, err, "void", call.Description)
	}

	voidGame(d.Portal.NewNamedCall("blacklistDisputeGame", proveAtEpoch(1)))
	proveAtEpoch(2)
	voidGame(d.Portal.NewNamedCall("setRespectedGameType", l1.GetGameType(d.Domain)))
	proveAtEpoch(3)

	chain.SendCall(waitForFinalizeCall(t, chain, d, withdrawal))
	require.Equal(t, withdrawal.Value, chain.GetBalance(withdrawal.Target))
}

func TestFactoryBondDelaysRootsAndLosesNone(t *testing.T) {
	chain, d := startDeployment(t)
	call := d.NewTransitionsCall(d.NewTransition(1, d.Replicas...))
	chain.SendCall(d.Factory.NewNamedCall("setInitBond", l1.GetGameType(d.Domain), big.NewInt(1)))
	chain.RequireRevert(call, "IncorrectBondAmount")
	chain.SendCall(d.Factory.NewNamedCall("setInitBond", l1.GetGameType(d.Domain), new(big.Int)))
	chain.SendCall(call)
}

func TestWithdrawalIsUnpaidWhileItsMessengerKeepsAFailedMessage(t *testing.T) {
	chain, d := startDeployment(t)
	artifact := l1test.LoadArtifact(t, "FailingMessenger")
	creation, messenger := l1.NewCreationCall(protocol.Hash{}, artifact, nil)
	chain.SendCall(creation)
	withdrawal := opstack.NewWithdrawal(messenger, protocol.NewAmount(1), opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	_, err := chain.Owner.Send(chain.Context, waitForFinalizeCall(t, chain, d, &withdrawal))
	require.ErrorContains(t, err, "has finalized the withdrawal, but its message failed")
	state, err := d.GetWithdrawalState(chain.Context, withdrawal.Hash())
	require.NoError(t, err)
	require.Equal(t, l1.WithdrawalState{IsFinalized: true, IsPaid: new(false), IsReplayable: true}, state)

	chain.SendCall(l1.Call{To: messenger, Data: artifact.PackNamed("relayAgain")})
	state, err = d.GetWithdrawalState(chain.Context, withdrawal.Hash())
	require.NoError(t, err)
	require.Equal(t, l1.WithdrawalState{IsFinalized: true, IsPaid: new(true)}, state)
}
