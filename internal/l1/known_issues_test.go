package l1_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// expectUnpaidFinalization sends call from another account, with the least gas that the portal accepts.
func expectUnpaidFinalization(
	t *testing.T, chain *l1test.Chain, d *l1test.Deployment, withdrawal opstack.Withdrawal, call l1.Call,
) {
	call = l1.Call{To: call.To, Data: call.Data}
	outsider := chain.NewWallet(chain.NewFundedSigner())
	gas, err := outsider.EstimateGas(chain.Context, call)
	require.NoError(t, err)
	fees := l1.Fees{Tip: big.NewInt(params.GWei), Cap: big.NewInt(2 * params.GWei)}
	chain.WaitForReceipt(chain.Broadcast(outsider, call, 0, gas, fees))
	isFinalized := readValue[bool](t, d.Portal, "finalizedWithdrawals", withdrawal.Hash())
	knownissue.ExpectFailure(t, isFinalized && chain.GetBalance(withdrawal.Target) != withdrawal.Value,
		"the portal finalizes a withdrawal whose payment fails")
}

// Known issue KJ12.
func TestOutsiderCannotFinalizeAtAnUnderfundedPortal(t *testing.T) {
	chain, d := startDeployment(t)
	withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa}, l1test.Ether, opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	call := waitForFinalizeCall(t, chain, d, &withdrawal)
	other := opstack.NewWithdrawal(protocol.Address{0xbb}, l1test.Ether, opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &other, 2)
	chain.SendCall(waitForFinalizeCall(t, chain, d, &other))
	expectUnpaidFinalization(t, chain, d, withdrawal, call)
}

// Known issue KJ30.
func TestOutsiderCannotFinalizeAPlainTransferWithTooLittleGas(t *testing.T) {
	const plainTransferGasLimit = 100_000
	chain, d := startDeployment(t)
	withdrawal := opstack.NewWithdrawal(createTarget(chain, twoSlotsCode), l1test.Ether, plainTransferGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	expectUnpaidFinalization(t, chain, d, withdrawal, waitForFinalizeCall(t, chain, d, &withdrawal))
}
