package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

func TestVotersSignOnlyAStatementThatIsTrueNow(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		leader, others := c.findLeader()
		leader.commit(c.newDeposit())
		var deposits []protocol.DepositRecord
		require.NoError(t, leader.ReadArchive(func(a tournament.Archive) { deposits = a.GetDeposits(1, 1).Items }))
		certify := func(statement protocol.Statement, signers ...protocol.Address) error {
			statement.Nonce = protocol.Hash{7}
			signatures, err := leader.CertifyStatement(t.Context(), statement, signers)
			if err == nil {
				valid := protocol.SelectMajority(c.domain.HashStatement(statement), signatures, signers)
				require.Len(t, valid, protocol.Majority(len(signers)))
			}
			return err
		}
		signers, statement := leader.GetSigners(), protocol.DescribeDeposits(1, deposits)
		control := leader.readSummary().Bridge
		require.NoError(t, certify(statement, signers...))
		require.NoError(t, certify(protocol.DescribeBridge(control), signers...))

		control.Paused = true
		deposits[0].Sequence++
		for _, falseStatement := range []protocol.Statement{
			protocol.DescribeBridge(control), protocol.DescribeDeposits(1, deposits),
			protocol.DescribePayouts(1, []protocol.Payout{{Number: 1}}),
			protocol.DescribeReleases(1, []protocol.ReleaseRecord{{Number: 1}}),
		} {
			require.Equal(t, protocol.ReasonNoQuorum, protocol.GetReason(certify(falseStatement, signers...)))
		}

		// A verifier that has pinned a replaced voter gets the signatures of the remaining two, whichever is slower.
		for _, other := range others {
			require.NoError(t, certify(statement, protocol.Address{1}, leader.member.Signer, other.member.Signer))
		}
		others[0].stop()
		require.NoError(t, certify(statement, signers...))
		others[1].stop()
		require.Error(t, certify(statement, signers...))
	})
}
