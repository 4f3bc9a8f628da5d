package replica

import (
	"context"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// Known issue KJ22.
func TestVoterRefusesAWithdrawnApprovalWithoutAnInformedPeer(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		knownissue.ExpectFailure(t, signWithdrawnApproval(t, false) == nil,
			"a voter signs a set with a withdrawn approval")
	})
}

// A new data directory has no pinned history. Known issue KD51.
func TestVoterWithoutAPinKeepsItsFirstGovernorsAfterAnEditOfItsConfiguration(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newGovernedCluster(t, 2)
		voter, approved := cluster.nodes[0], []protocol.Address{cluster.nodes[1].member.Signer}
		voter.commit(cluster.signApproval(cluster.governor, approved))
		require.NoError(t, voter.signSigners(1, approved))
		voter.stop()
		require.NoError(t, os.Remove(voter.governance.getFile().Path))
		voter.settings.FirstGovernors = newSoleGovernor(protocol.GenerateSigner())
		voter.start()
		knownissue.ExpectFailure(t, voter.signSigners(1, approved) != nil, "a voter refuses an approved set of signers")
	})
}

// Known issue vault-quota. The topic has the quota of the vault's payouts, and each payload stands for a payout count.
func TestRequestsForOldPayoutCountsDoNotDelayANewOne(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const burstCount, floodCount = 200, 40
		cluster, _ := newClusterWithFaultySigners(t, 1)
		n := cluster.nodes[0]
		n.restartWith(func(*Options) {
			n.checkStatement = func(_ context.Context, payload []byte) (protocol.Hash, error) {
				return protocol.Hash{payload[0]}, nil
			}
		})
		collectSignatures := func(payoutCount byte) error {
			_, err := n.CollectSignatures(t.Context(), "test", []byte{payoutCount})
			return err
		}
		for payoutCount := range byte(burstCount) {
			require.NoError(t, collectSignatures(payoutCount))
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for index := range byte(floodCount) {
			flood.Go(func() { _ = collectSignatures(burstCount + index) })
		}
		synctest.Wait()
		startTime := time.Now()
		err := collectSignatures(burstCount + floodCount)
		knownissue.ExpectFailure(t, err != nil || time.Since(startTime) > time.Second,
			"the certificate of a new payout count waits behind the requests for old ones")
	})
}
