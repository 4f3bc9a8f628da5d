package replica

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// The L1 contracts accept a certified signer set whether or not the cluster ever commits it.
func TestVotersSignOnlySignerSetsThatOneMemberChangeYields(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		caller := cluster.addMember(true)
		voters := caller.GetSigners()
		requestCertificate := func(signers ...protocol.Address) error {
			payload, err := json.Marshal(protocol.SignerChange{Version: 1, Signers: signers})
			require.NoError(t, err)
			_, err = caller.CollectSignatures(t.Context(), signersTopic, payload)
			return err
		}
		cluster.waitUntil(func() error { return requestCertificate(voters[1:]...) })

		outsider := protocol.GenerateSigner().Address()
		for name, signers := range map[string][]protocol.Address{
			"only an outsider":           {outsider},
			"an added outsider":          append(slices.Clone(voters), outsider),
			"an added non-voting member": append(slices.Clone(voters), caller.member.Signer),
			"a replaced voter":           {voters[0], voters[1], outsider},
			"two removed voters":         voters[:1],
		} {
			require.Eventually(t, func() bool {
				err := requestCertificate(signers...)
				return !assert.Error(t, err, name) || strings.Contains(err.Error(), "no change of one member")
			}, testTimeout, pollInterval, name)
		}
	})
}

func TestLeaderRefusesProposalsOfANonMemberAndForgedSenders(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		leader := cluster.nodes[0]
		identity := cluster.issueIdentity("removed", pki.RoleReplica)
		client, err := leader.dial(identity.NewClientConfig(pki.RoleReplica, ""))
		require.NoError(t, err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		stream, _, err := client.OpenRaftStream(ctx, leader.getHandshake())
		require.NoError(t, err)
		for _, senderID := range []uint64{membership.ComputeID("removed"), leader.host.GetID()} {
			command, err := leader.newCommand(cluster.newDeposit())
			require.NoError(t, err)
			data := (&entry{commands: []tournament.Command{command}}).encode()
			require.NoError(t, stream.Send(&raftpb.Message{
				Type: raftpb.MsgProp.Enum(), From: &senderID, To: new(leader.host.GetID()),
				Term: new(uint64(leader.GetStatus().Term)), Entries: []*raftpb.Entry{{Data: data}},
			}))
		}
		require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(stream.WaitForEnd()))
		leader.commit(cluster.newDeposit())
		require.EqualValues(t, 1, leader.readSummary().DepositCount)
	})
}

func TestCertificateSatisfiesThePinsFromBeforeAReplacement(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, others := cluster.findLeader()
		pinned, late := leader.GetSigners(), others[1]
		added := cluster.addMember(false)
		require.Eventually(t, func() bool { return len(leader.GetSigners()) == 4 }, testTimeout, pollInterval)
		admin := cluster.newAdmin(pki.RoleOperator)
		require.Eventually(t, func() bool {
			_, _ = admin.Remove(t.Context(), others[0].member.Name)
			return len(added.GetSignerChanges()) == 3
		}, testTimeout, pollInterval)
		leader.settleEpoch()
		require.Eventually(t, func() bool {
			peers := added.host.GetPeers()
			return peers.IsReady(leader.host.GetID()) && peers.IsReady(late.host.GetID())
		}, testTimeout, pollInterval)

		// This collector has received only the pushes of one majority, which includes the new voter.
		collector := certify.NewRoots(certify.Options{
			Name: added.member.Name, Signer: added.settings.Signer, State: added.Replica, Peers: added.host.GetPeers(),
			GetMembers: func() *membership.Record { return added.host.GetState().Members },
		}, certify.CheckOptions{})
		roots := added.readCertifiedRoots()[1:]
		key := peerapi.RootKey{Epoch: 1, Root: roots[0].Root, ClaimID: roots[0].ClaimID}
		for _, n := range []*testNode{leader, added} {
			signature := n.signDigest(cluster.domain.HashRoot(roots[0]))
			collector.AddSignatures(n.member.Name, []peerapi.SignedRoot{{RootKey: key, Signature: signature}})
		}
		cluster.waitUntil(func() error {
			return errors.Join(collector.Certify(t.Context(), roots),
				cluster.domain.VerifyCertificate(roots[0], pinned))
		})
	})
}
