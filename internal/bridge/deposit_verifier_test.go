package bridge

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestPayoutsNeverExceedTheVerifiedDeposits(t *testing.T) {
	unsigned := signDeposit(custodian, 2, 10)
	unsigned.Signature = protocol.Signature{}
	inflated := signDeposit(custodian, 2, 1)
	inflated.Deposit.Amount = protocol.NewAmount(10)
	for name, forged := range map[string]*protocol.Submission{
		"unsigned": unsigned, "inflated": inflated,
		"other signer": signDeposit(bridgeSigner, 2, 10), "repeated": signDeposit(custodian, 1, 10),
	} {
		t.Run(name, func(t *testing.T) {
			arbiter := newArbiter()
			arbiter.listDeposit(signDeposit(custodian, 1, 10))
			arbiter.listDeposit(forged)
			arbiter.listPayout(10)
			arbiter.listPayout(1)
			s := openTestStore(t, vfs.NewMem())
			for range 2 {
				require.NoError(t, newTestFollower(arbiter, s).custody.synchronizeLists(t.Context()))
				requireBalance(t, s, 10)
				require.EqualValues(t, 1, s.getHeader().UncreditedPayoutCount)
			}
		})
	}
}

func TestTrustedDepositCoversWaitingPayoutsOnce(t *testing.T) {
	signed := signDeposit(custodian, 1, 10)
	arbiter := newArbiter()
	arbiter.listDeposit(&protocol.Submission{Deposit: signed.Deposit})
	arbiter.listPayout(10)
	f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
	require.NoError(t, f.custody.synchronizeLists(t.Context()))
	requireBalance(t, f.store, 0)

	f.trusted.Deposits = []protocol.Deposit{*signed.Deposit}
	for range 2 {
		require.NoError(t, newCustody(f).synchronizeLists(t.Context()))
		requireBalance(t, f.store, 10)
		arbiter.listDeposit(signed)
		arbiter.listPayout(10)
	}
}

func TestOnlyGovernorsAppointACustodian(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	verifier := newDepositVerifier(&follower{followerOptions: followerOptions{domain: d.Domain}})
	parameters := d.Domain.GetInitialParameters()
	parameters.Custodian = custodian.Address()
	history := []protocol.GovernanceRecord{
		{Governance: *d.SignGovernance(protocol.Governance{Number: 1, Change: &parameters}).Governance},
		{Governance: *d.SignGovernance(protocol.Governance{Number: 2, Cancel: 1}).Governance},
	}
	require.Equal(t, []protocol.Address{custodian.Address()}, verifier.listAppointedCustodians(history[:1]))
	require.Empty(t, verifier.listAppointedCustodians(history))
	history[0].Change.Custodian = recipient
	require.Empty(t, verifier.listAppointedCustodians(history[:1]))
}
