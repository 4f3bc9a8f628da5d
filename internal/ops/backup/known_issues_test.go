package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
)

// Known issue runbooks-3.
func TestRestoreWithAnOldCopyOfARecordKeepsAPaidWithdrawalSpent(t *testing.T) {
	f := copyFixture(t, secondFixture)
	options := f.newStaleOptions(t)
	record := &options.Records[0]
	record.Bridge = protocol.BridgeState{Open: true}
	paidCount := requireRestore(t, options).Restored.ReleaseCount
	require.Positive(t, paidCount)

	record.Releases = []protocol.ReleaseRecord{}
	report, err := runRestore(t, options)
	isPayable := report.Restored.ReleaseCount < paidCount && !report.Restored.Bridge.Paused
	knownissue.ExpectFailure(t, err == nil && isPayable,
		"a restore with a record from before a release omits that release, and does not pause")
}

// Known issue KJ29.
func TestRestoreRefusesARecordWithAForgedPayout(t *testing.T) {
	f := copyFixture(t, secondFixture)
	options := f.newStaleOptions(t)
	require.Zero(t, requireRestore(t, options).Source.PayoutCount)

	attacker := protocol.Address{0xbb}
	options.Records[0].Payouts[0].Recipient = attacker
	_, err := runRestore(t, options)
	isListed := err == nil && f.restoreAndStart(t, options).readAnswers(t).Record.Payouts[0].Recipient == attacker
	knownissue.ExpectFailure(t, isListed, "the restored cluster lists a payout with the recipient of a forged record")
}

// If the approved change was never applied, a and d can start while b and c are a majority of the lost cluster.
// Known issue migration-1.
func TestRestoreFencesTheVotersBeforeAnUnappliedReplacement(t *testing.T) {
	err := fenceCase{source: "abc", approved: []string{"abcd", "abd"}, members: "abd"}.runRestore(t)
	knownissue.ExpectFailure(t, err == nil, "a restore keeps keys of which a majority may have no fence")
}
