package bridge

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestListsOfOneFaultyReplicaNeitherStopTheBridgeNorAreRecorded(t *testing.T) {
	for name, falsify := range map[string]func(*fakeArbiter){
		"payout above deposits": func(a *fakeArbiter) { a.listPayout(1000) },
		"added payout":          func(a *fakeArbiter) { a.listPayout(1) },
		"changed new payout":    func(a *fakeArbiter) { a.payouts[1].Amount = protocol.NewAmount(1) },
		"changed old payout":    func(a *fakeArbiter) { a.payouts[0].Amount = protocol.NewAmount(1) },
		"added deposit":         func(a *fakeArbiter) { a.listDeposit(signDeposit(custodian, 9, 1)) },
		"changed old deposit":   func(a *fakeArbiter) { a.deposits[0].Account[0]++ },
		"changed signature":     func(a *fakeArbiter) { a.deposits[1].Signature[0]++ },
		"omitted new deposit":   func(a *fakeArbiter) { a.deposits = a.deposits[:1] },
	} {
		for _, ruleVersion := range []protocol.Uint64{protocol.RuleVersion4, protocol.RuleVersion5} {
			clocktest.RunTest(t, func(t *testing.T) {
				t.Logf("%s under rule version %d", name, ruleVersion)
				honest, faulty := newCluster(ruleVersion)
				s := openTestStore(t, vfs.NewMem())
				honest.appendItems(1)
				faulty.appendItems(1)
				f, _ := startFollower(t, faulty, s, newPolledReplicas(faulty, honest, honest)...)
				for _, arbiter := range []*fakeArbiter{honest, faulty} {
					arbiter.applyChange(func(a *fakeArbiter) {
						a.listDeposit(signDeposit(custodian, 2, 10))
						a.listPayout(15)
					})
				}
				faulty.applyChange(falsify)
				advanceClock(time.Second)
				require.NoError(t, f.checkReadiness())
				require.EqualValues(t, 2, s.getHeader().DepositCount)
				requireBalance(t, s, 3+15)
			})
		}
	}
}

func TestPayoutOfALoneReplicaIsNotRecorded(t *testing.T) {
	forEachLoneReplica(t, func(t *testing.T, honest, faulty *fakeArbiter, replicas []replicaClient) {
		honest.appendItems(1)
		faulty.appendItems(1)
		faulty.payouts[0].Amount = protocol.NewAmount(10)
		f, _ := startFollower(t, faulty, openTestStore(t, vfs.NewMem()), replicas...)
		advanceClock(4 * majorityTimeout)
		require.Error(t, f.checkReadiness())
		require.Zero(t, f.store.getHeader().PayoutCount)
		requireBalance(t, f.store, 0)
	})
}

func TestLostReplicasBlockNoCertifiedPayout(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		honest, lost := newCluster(protocol.RuleVersion5)
		honest.appendItems(1)
		lost.err = client.ErrUnreachable
		f, _ := startFollower(t, honest, openTestStore(t, vfs.NewMem()), newPolledReplicas(lost, lost, honest)...)
		advanceClock(time.Second)
		require.NoError(t, f.checkReadiness())
		requireBalance(t, f.store, 3)
	})
}

func TestStoppingBridgeRecordsNoPayoutOfOneReplica(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		faulty, slow, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
		faulty.appendItems(1)
		slow.appendItems(1)
		_, stop := startFollower(t, faulty, s, polledReplica{faulty}, slowPayouts{polledReplica{slow}},
			slowPayouts{polledReplica{slow}})
		advanceClock(majorityTimeout / 2)
		stop()
		require.Zero(t, s.getHeader().PayoutCount)
	})
}

// slowPayouts is a replica that answers every request except those for payouts.
type slowPayouts struct{ replicaClient }

func (slowPayouts) GetPayouts(
	ctx context.Context, _ protocol.Uint64, _ int,
) (page protocol.Page[protocol.Payout], _ error) {
	<-ctx.Done()
	return page, ctx.Err()
}

func TestChangedPayoutOfAMajorityHaltsTheBridge(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		changed, original, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
		changed.appendItems(1)
		original.appendItems(1)
		f, _ := startFollower(t, changed, s, newPolledReplicas(original, changed, changed)...)
		changed.applyChange(func(a *fakeArbiter) { a.payouts[0].Recipient[0]++ })
		advanceClock(time.Second)
		require.Equal(t, ReasonHalted, protocol.GetReason(f.checkReadiness()))
	})
}
