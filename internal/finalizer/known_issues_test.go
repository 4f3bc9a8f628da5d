package finalizer_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/opstack"
)

// Known issue finalizer-load.
func TestWithdrawalsOfOneAccountDoNotUseUpTheFeesOfAnother(t *testing.T) {
	for _, attackCount := range []int{0, 40} {
		t.Run(strconv.Itoa(attackCount), func(t *testing.T) {
			f := startFixture(t, createBatcher)
			attacker := f.keys[1].Address()
			for range attackCount {
				f.addWithdrawal(opstack.NewWithdrawal(attacker, usualValue, opstack.SafeGasLimit))
			}
			later := f.addPayments(1)[0]
			f.relayEpoch()
			instance := f.newLimitedFinalizer(f.computeAllowance(), t.TempDir())
			for range 12 {
				_ = f.runRounds(instance) // It fails once the allowance is used up.
				f.chain.IncludePending()
			}
			if attackCount == 0 {
				require.True(t, f.isFinalized(later))
			} else {
				knownissue.ExpectFailure(t, !f.isFinalized(later), "one account's withdrawals use up daily_fee_limit")
			}
		})
	}
}
