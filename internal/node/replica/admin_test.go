package replica

import (
	"context"
	"crypto/tls"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func (c *testCluster) newAdmin(role pki.Role) Admin {
	admin := Admin{TLS: c.issueIdentity("caller", role).NewClientConfig(pki.RoleReplica, ""), dialer: c.network.Dial}
	for _, n := range c.nodes {
		admin.Addresses = append(admin.Addresses, n.member.Address)
	}
	return admin
}

func TestReplacingTheLeaderKeepsStateAndCertifiesOldRoots(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		admin := cluster.newAdmin(pki.RoleOperator)
		leader, _ := cluster.findLeader()
		leader.settleEpoch()
		added := cluster.addNode()
		var membership Membership
		cluster.waitUntil(func() (err error) {
			membership, err = admin.Add(t.Context(), added.member)
			return err
		})
		require.False(t, membership.Members[3].Voter)
		added.start()
		require.Eventually(t, func() bool { return len(added.GetSigners()) == 4 }, testTimeout, pollInterval)
		cluster.requireRemoval(func() error {
			_, err := admin.Remove(t.Context(), leader.member.Name)
			return err
		})
		added.readSummary()
		require.Len(t, added.GetStatus().Members, 3)
		require.NoError(t, cluster.domain.VerifyCertificate(added.readCertifiedRoots()[1], added.GetSigners()))
		require.NotContains(t, added.GetSigners(), leader.member.Signer)
		history := added.GetSignerChanges()
		require.Len(t, history, 3)
		require.Equal(t, added.GetSigners(), history[2].Signers)
		for index, change := range history[1:] {
			require.EqualValues(t, index+1, change.Version)
			signers := map[protocol.Address]bool{}
			for _, signature := range change.Signatures {
				signer, err := signature.RecoverSigner(cluster.domain.HashSigners(change.Version, change.Signers))
				require.NoError(t, err)
				require.Contains(t, history[index].Signers, signer)
				signers[signer] = true
			}
			require.Len(t, signers, protocol.Majority(len(history[index].Signers)))
		}
		require.Eventually(t, func() bool { return leader.CheckReady() != nil }, testTimeout, pollInterval)
	})
}

func TestTransfersUnderLoadApplyEachCommandOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		admin := cluster.newAdmin(pki.RoleOperator)
		ctx, stopLoad := context.WithCancel(t.Context())
		var group sync.WaitGroup
		var acknowledgedCount, unknownCount atomic.Uint64
		for _, n := range cluster.nodes {
			group.Go(func() {
				for ctx.Err() == nil {
					outcome := n.submit(cluster.newDeposit())
					assert.False(t, outcome.IsRetry)
					if outcome.Err == nil {
						acknowledgedCount.Add(1)
					} else if protocol.GetReason(outcome.Err) == protocol.ReasonOutcomeUnknown {
						unknownCount.Add(1)
					}
				}
			})
		}
		for round := range 9 {
			cluster.waitUntil(func() error {
				_, err := admin.TransferLeadership(ctx, cluster.nodes[round%3].member.Name)
				return err
			})
		}
		stopLoad()
		group.Wait()
		depositCount := uint64(cluster.nodes[0].readSummary().DepositCount)
		require.GreaterOrEqual(t, depositCount, acknowledgedCount.Load())
		require.LessOrEqual(t, depositCount, acknowledgedCount.Load()+unknownCount.Load())
	})
}

func TestAdminRefusesOtherRolesAndUnsafeChanges(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		_, err := cluster.newAdmin(pki.RoleReplica).List(t.Context())
		require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(err))

		admin := cluster.newAdmin(pki.RoleOperator)
		cluster.requireRefusal(protocol.ReasonMalformed, func() (Membership, error) {
			return admin.Remove(t.Context(), "unknown")
		})
		twin := Member{Name: "twin", Address: "127.0.0.1:0", Signer: cluster.nodes[0].member.Signer}
		cluster.requireRefusal(protocol.ReasonMalformed,
			func() (Membership, error) { return admin.Add(t.Context(), twin) })

		cluster.nodes[2].stop()
		admin.Addresses = admin.Addresses[:1]
		require.Eventually(t, func() bool {
			return !cluster.nodes[0].GetStatus().Members[2].Ready
		}, testTimeout, pollInterval)
		_, err = admin.Remove(t.Context(), cluster.nodes[1].member.Name)
		require.Equal(t, protocol.ReasonNoQuorum, protocol.GetReason(err))
		require.Len(t, cluster.nodes[0].GetSigners(), 3)
	})
}

func TestRevokedCertificatesAreRefused(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		admin, stolen := cluster.newAdmin(pki.RoleOperator), cluster.newAdmin(pki.RoleOperator)
		revoke := func(config *tls.Config) {
			serial := pki.GetSerial(config.Certificates[0].Leaf)
			cluster.waitUntil(func() error { return admin.RevokeCertificate(t.Context(), serial) })
		}
		revoke(stolen.TLS)
		for _, n := range cluster.nodes {
			n.readSummary()
		}
		_, err := stolen.List(t.Context())
		require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(err))

		revoked, others := cluster.findLeader()
		revoke(revoked.settings.ServerTLS)
		others[0].commit(cluster.newDeposit())
		require.Eventually(t, func() bool { return revoked.CheckReady() != nil }, testTimeout, pollInterval)
		others[0].commit(cluster.newDeposit())
		require.Never(t, func() bool {
			summary, _ := revoked.Watch()
			return summary.DepositCount == 2
		}, time.Second, pollInterval)
	})
}

func TestSuspectReplicaKeepsItsRevocationsAcrossARestart(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		suspect, admin := cluster.nodes[0], cluster.newAdmin(pki.RoleOperator)
		identity := cluster.issueIdentity("removed", pki.RoleReplica)
		revoked := identity.NewServerConfig(pki.RoleReplica).Certificates[0].Leaf
		cluster.waitUntil(func() error { return admin.RevokeCertificate(t.Context(), pki.GetSerial(revoked)) })
		suspect.stop()
		copyPath := suspect.settings.DataDir + "-copy"
		require.NoError(t, os.CopyFS(copyPath, os.DirFS(suspect.settings.DataDir)))
		suspect.settings.DataDir = copyPath
		suspect.start()
		require.Error(t, suspect.host.GetDirectory().Verify())
		require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(suspect.host.CheckCertificate(revoked)))
	})
}

func TestBackupIncludesAcknowledgedWrites(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		cluster.nodes[0].commit(cluster.newDeposit())
		acknowledgedIndex := uint64(cluster.nodes[0].GetStatus().AppliedIndex)
		var snapshot storage.Snapshot
		require.NoError(t, cluster.newAdmin(pki.RoleOperator).Backup(t.Context(), func(input io.Reader) (err error) {
			snapshot, err = storage.ReadSnapshot(input)
			return err
		}))
		require.Greater(t, snapshot.Position.Index, acknowledgedIndex)
	})
}
