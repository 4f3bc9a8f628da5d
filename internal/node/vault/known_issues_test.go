package vault_test

import (
	"testing"

	"arbiter/internal/harness/knownissue"
)

// Known issue KD27.
func TestPayoutOfAFalseDepositDoesNotBlockLaterPayouts(t *testing.T) {
	f := startWithFalseDeposit(t)
	f.withdrawBalance(falseDepositor)
	f.withdrawBalance(realDepositor)
	knownissue.ExpectFailure(t, f.creditPayouts() != nil, "the payout of a false deposit locks every later payout")
}
