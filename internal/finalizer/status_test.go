package finalizer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/opstack"
	"arbiter/internal/timeline"
)

func TestStatusHasTheLastPaidEpochAndThePause(t *testing.T) {
	f := startFixture(t, createBatcher)
	instance := f.newFinalizer(f.keys[0])
	f.relayEpoch()
	f.runBlocks(1, instance)
	require.Equal(t, timeline.FinalizerStatus{PaidEpoch: 1, CanPay: true}, instance.GetStatus())

	payable := f.addPayments(2)
	f.addWithdrawal(opstack.NewWithdrawal(f.createTarget(revertCode), usualValue, opstack.SafeGasLimit))
	f.relayEpoch()
	f.relayEpoch()
	f.runBlocks(1, instance)
	require.Equal(t, 1, f.countProofs(payable[0]))
	require.EqualValues(t, 1, instance.GetStatus().PaidEpoch, "epoch 2 has proven and unpaid withdrawals")
	f.runUntilPaid(payable, instance)
	f.runBlocks(1, instance)
	require.EqualValues(t, 3, instance.GetStatus().PaidEpoch, "a payment that fails keeps no epoch open")

	f.callAsGuardian(l1.Call{To: f.getSuperchainConfig(), Data: bindings.Superchain.PackPause("test")})
	f.runBlocks(1, instance)
	require.Equal(t, timeline.FinalizerStatus{PaidEpoch: 3}, instance.GetStatus())
}
