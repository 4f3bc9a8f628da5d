package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestCertificateDoesNotWaitForASilentVoterOfAnEarlierSet(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3, protocol.LatestRuleVersion)
		n, other, silent := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		proxy := silent.newProxy()
		n.settings.Peers = map[string]string{silent.member.Name: proxy.Address()}
		cluster.startNodes()
		peers := n.host.GetPeers()
		require.Eventually(t, func() bool { return peers.IsReady(silent.host.GetID()) }, testTimeout, pollInterval)
		proxy.SetBlocked(true)
		require.Eventually(t, func() bool {
			status := peers.GetStatus(silent.host.GetID())
			return status == nil || time.Since(status.ReceivedAt) > testElectionTimeout
		}, testTimeout, pollInterval)

		members := *n.host.GetState().Members
		members.SignerChanges = []protocol.SignerChange{{Signers: []protocol.Address{silent.member.Signer}}}
		collector := certify.NewRoots(certify.Options{
			Name: n.member.Name, Signer: n.settings.Signer, State: n.Replica, Peers: peers,
			GetMembers: func() *membership.Record { return &members },
		}, certify.CheckOptions{})
		root := protocol.Root{Epoch: 1, L2BlockNumber: cluster.domain.EpochEndBlock(1)}
		for _, voter := range []*testNode{n, other} {
			signature := voter.signDigest(cluster.domain.HashRoot(root))
			signed := peerapi.SignedRoot{RootKey: peerapi.RootKey{Epoch: root.Epoch}, Signature: signature}
			collector.AddSignatures(voter.member.Name, []peerapi.SignedRoot{signed})
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // Any wait fails.
		require.NoError(t, collector.Certify(ctx, []protocol.Root{root}))
	})
}
