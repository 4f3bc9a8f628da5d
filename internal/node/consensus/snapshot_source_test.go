package consensus

import (
	"crypto/x509"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func (n *testNode) getCertificate() *x509.Certificate {
	certificate, err := x509.ParseCertificate(n.settings.ClientTLS("").Certificates[0].Certificate[0])
	require.NoError(n.cluster, err)
	return certificate
}

func (n *testNode) getSerial() protocol.Hash { return pki.GetSerial(n.getCertificate()) }

// The revoked member runs a cluster of its own, and reports the others as revoked.
func TestEmptyMemberDoesNotRecoverFromARevokedPeer(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		empty, intact := cluster.nodes[0], cluster.nodes[1:]
		revoked := cluster.addNode()
		cluster.initializeNodes(protocol.Hash{2}, revoked)
		revoked.settings.GetRevokedCertificates = func() []protocol.Hash {
			return []protocol.Hash{intact[0].getSerial(), intact[1].getSerial()}
		}
		empty.settings.DataDir = t.TempDir()
		empty.settings.Peers = map[string]string{}
		for _, n := range cluster.nodes[1:] {
			empty.settings.Peers[n.member.Name] = n.member.Address
		}
		var isCampaignAllowed atomic.Bool
		for _, n := range intact {
			serials := []protocol.Hash{revoked.getSerial()}
			n.settings.GetRevokedCertificates = func() []protocol.Hash { return serials }
			n.settings.AbsentVoters, n.settings.CanCampaign = []string{empty.member.Name}, isCampaignAllowed.Load
			n.start()
		}
		empty.start()
		for _, n := range intact {
			require.Eventually(t, func() bool { return empty.GetPeers().GetStatus(n.GetID()) != nil },
				testTimeout, pollInterval)
		}
		revoked.start()
		require.Eventually(t, func() bool {
			return empty.GetPeers().IsReady(revoked.GetID())
		}, testTimeout, pollInterval)
		time.Sleep(minContactTimeout + 2*recoveryRetryInterval)
		isCampaignAllowed.Store(true)
		intact[0].commit()
		require.NotZero(t, empty.readCount())
		require.Len(t, empty.GetState().Members.VoterIDs, 3)
	})
}
