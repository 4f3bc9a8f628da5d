package finalizer_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"arbiter/internal/finalizer"
	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	revertCode = "5f5ffd"
	// simulationOnlyCode uses up its gas unless the gas price is 0, as it is in a simulation.
	simulationOnlyCode = "3a15600657fe5b"
	// twoSlotsCode stores the value in two new slots.
	twoSlotsCode = "34435534431955"
)

// newMessage returns a withdrawal with which the messenger on L1 calls target.
func newMessage(
	t *testing.T, messenger, sender, target protocol.Address, value protocol.Amount, message []byte,
) opstack.Withdrawal {
	data, err := l1test.LoadArtifact(t, "RelayingMessenger").ABI.Pack(
		"relayMessage", new(big.Int), sender, target, l1.ToWei(value), new(big.Int), message)
	require.NoError(t, err)
	withdrawal := opstack.NewWithdrawal(messenger, value, 500_000)
	withdrawal.Sender, withdrawal.Data = common.HexToAddress("0x4200000000000000000000000000000000000007"), data
	return withdrawal
}

func TestPaymentThatFailsIsNeverFinalizedAndBlocksNoOther(t *testing.T) {
	f := startFixture(t, createBatcher)
	creation, messenger := l1.NewCreationCall(protocol.Hash{}, l1test.LoadArtifact(t, "RelayingMessenger"), nil)
	f.includeCall(f.chain.Owner, creation)
	rejecting, burning := f.createTarget(revertCode), f.createTarget(simulationOnlyCode)
	var failing []opstack.Withdrawal
	for _, withdrawal := range []opstack.Withdrawal{
		opstack.NewWithdrawal(rejecting, usualValue, opstack.SafeGasLimit),
		opstack.NewWithdrawal(f.createTarget("fe"), usualValue, opstack.SafeGasLimit),
		opstack.NewWithdrawal(burning, usualValue, opstack.SafeGasLimit),
		opstack.NewWithdrawal(f.Portal.Address, usualValue, opstack.SafeGasLimit),
		newMessage(t, messenger, protocol.Address{}, rejecting, usualValue, nil),
		newMessage(t, messenger, protocol.Address{}, burning, usualValue, nil),
	} {
		failing = append(failing, f.addWithdrawal(withdrawal))
	}
	recipient := protocol.Address{0xaa}
	payable := append(f.addPayments(3),
		f.addWithdrawal(newMessage(t, messenger, protocol.Address{}, recipient, usualValue, nil)),
		// A wallet's estimate would finalize this one unpaid, because its target needs more than its gas limit.
		f.addWithdrawal(opstack.NewWithdrawal(f.createTarget(twoSlotsCode), usualValue, 0)),
		f.addWithdrawal(opstack.NewWithdrawal(protocol.Address{0xbb}, usualValue, l1.MaxBatchedGasLimit)))
	f.relayEpoch()
	instance := f.newFinalizer(f.keys[0])
	f.runUntilPaid(payable, instance)
	require.Equal(t, usualValue, f.chain.GetBalance(recipient))

	// Neither a simulation's failure nor a restart costs further gas.
	nonce := f.getNonce(f.keys[0])
	f.runBlocks(3, instance)
	restarted := f.newFinalizer(f.keys[0])
	f.runBlocks(3, restarted)
	require.Equal(t, nonce, f.getNonce(f.keys[0]))
	for index, withdrawal := range failing {
		require.False(t, f.isFinalized(withdrawal), "withdrawal %d", index)
	}
	require.EqualValues(t, len(failing), f.readMetric(restarted, "withdrawals", "failing"))
}

func TestPaymentThatFailsOnlyInTransactionsIsRetriedLessAndLessOften(t *testing.T) {
	f := startFixture(t, createBatcher)
	f.addWithdrawal(opstack.NewWithdrawal(f.createTarget(simulationOnlyCode), usualValue, opstack.SafeGasLimit))
	f.relayEpoch()
	instance := f.newFinalizer(f.keys[0])
	f.runBlocks(1, instance)
	var attemptHours []int
	for hour := range 12 {
		f.advanceTime(3600)
		nonce := f.getNonce(f.keys[0])
		if f.runBlocks(1, instance); f.getNonce(f.keys[0]) > nonce {
			attemptHours = append(attemptHours, hour)
		}
	}
	require.Equal(t, []int{0, 1, 2, 3, 5, 10}, attemptHours)
}

func TestWithdrawalSurvivesIfThePortalRunsOutOfEtherAfterTheSimulation(t *testing.T) {
	f := startFixture(t, createBatcher)
	own := f.addWithdrawal(opstack.NewWithdrawal(protocol.Address{0xaa}, l1test.Ether, opstack.SafeGasLimit))
	other := f.addWithdrawal(opstack.NewWithdrawal(protocol.Address{0xbb}, protocol.NewAmount(1), opstack.SafeGasLimit))
	f.relayEpoch()
	game, proof := f.buildProof(other)
	instance := f.newFinalizer(f.keys[0])
	require.NoError(t, f.runRounds(instance))
	f.includeCall(f.chain.Owner, f.NewProveCall(&other, game, proof))
	require.EqualValues(t, 1, f.readMetric(instance, "skipped_withdrawals_total", ""))
	f.advanceTime(2)

	// The payment of 1 wei gets a block of its own while the finalizer's transaction is pending.
	require.NoError(t, f.runRounds(instance))
	call, err := f.NewFinalizeCall(f.ctx, &other, f.chain.Owner.Address())
	require.NoError(t, err)
	fees := l1.Fees{Tip: big.NewInt(1e9), Cap: big.NewInt(1e10)}
	transaction, err := f.chain.NewWallet(f.keys[1]).SignTransaction(f.ctx, call, 0, 2*call.MinimumGas, fees)
	require.NoError(t, err)
	encoded, _ := transaction.MarshalBinary()
	_, err = f.chain.BuildBlockWith(f.ctx, encoded)
	require.NoError(t, err)
	f.chain.IncludePending()
	require.EqualValues(t, 2, f.getNonce(f.keys[0]))
	require.True(t, f.isFinalized(other))
	require.False(t, f.isFinalized(own))

	donation := f.Portal.NewCall(bindings.Portal.PackDonateETH())
	donation.Value = protocol.NewAmount(1)
	f.includeCall(f.chain.Owner, donation)
	f.advanceTime(60)
	require.Equal(t, 1, f.runUntilPaid([]opstack.Withdrawal{own}, instance))
}

func TestManyFailingPaymentsStarveNoLaterOne(t *testing.T) {
	f := startFixture(t, createBatcher)
	// Each of these uses up a quarter of a simulation's gas, so one plan reaches only 32 of them.
	burning := f.createTarget("fe")
	for range 40 {
		f.addWithdrawal(opstack.NewWithdrawal(burning, usualValue, opstack.SafeGasLimit))
	}
	payable := f.addPayments(1)
	f.relayEpoch()
	instance := f.newFinalizer(f.keys[0], func(c *finalizer.Config) { c.GasPerBlock = 30_000_000 })
	for range 4 {
		require.NoError(t, f.runRounds(instance))
		f.advanceTime(3600) // Every failed payment is due again.
	}
	require.Zero(t, f.runUntilPaid(payable))
}

func TestQueueThatIsFullOfFailingPaymentsTakesLaterWithdrawals(t *testing.T) {
	const capacity = 3
	f := startFixture(t, createBatcher)
	instance := f.newFinalizer(f.keys[0])
	instance.SetQueueCapacity(capacity)
	reverting := f.createTarget("5f5ffd")
	for range 2 {
		for range capacity {
			f.addWithdrawal(opstack.NewWithdrawal(reverting, usualValue, opstack.SafeGasLimit))
		}
		f.relayEpoch()
		f.runBlocks(5, instance)
		require.Equal(t, capacity, instance.CountEntries())
	}
	require.EqualValues(t, capacity, f.readMetric(instance, "skipped_withdrawals_total", ""))
	payable := f.addPayments(1)
	f.relayEpoch()
	f.runUntilPaid(payable, instance)
}
