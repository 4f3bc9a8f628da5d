package replica

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// governedCluster has one governor, whom the replicas' configurations name.
type governedCluster struct {
	*testCluster
	governor *protocol.Signer
}

func newStoppedGovernedCluster(t *testing.T, size int) governedCluster {
	cluster := governedCluster{newStoppedCluster(t, size, protocol.LatestRuleVersion), protocol.GenerateSigner()}
	for _, n := range cluster.nodes {
		n.settings.FirstGovernors = newSoleGovernor(cluster.governor)
	}
	return cluster
}

func newGovernedCluster(t *testing.T, size int) governedCluster {
	cluster := newStoppedGovernedCluster(t, size)
	cluster.startNodes()
	hasGovernors := func() bool { return cluster.nodes[0].readSummary().GovernanceCount == 1 }
	require.Eventually(t, hasGovernors, testTimeout, pollInterval)
	return cluster
}

func newSoleGovernor(governor *protocol.Signer) protocol.FirstGovernors {
	return protocol.FirstGovernors{Governors: []protocol.Address{governor.Address()}, Threshold: 1}
}

// signApproval numbers the sets from version 1.
func (c governedCluster) signApproval(governor *protocol.Signer, sets ...[]protocol.Address) protocol.Submission {
	action := &protocol.Governance{Number: 2}
	for index, signers := range sets {
		set := protocol.SignerSet{Version: protocol.Uint64(index + 1), Signers: signers}
		action.SignerSets = append(action.SignerSets, set)
	}
	action.Signatures = append(action.Signatures, governor.SignDigest(c.domain.HashGovernance(action)))
	return protocol.Submission{Governance: action}
}

func (n *testNode) signSigners(version protocol.Uint64, signers []protocol.Address) error {
	change := protocol.SignerChange{Version: version, Signers: signers}
	payload := encodeSignerChange(&change)
	return n.cluster.getDefiniteResult(func() error {
		_, err := n.statements.Sign(n.cluster.Context(), signersTopic, payload)
		return err
	})
}

func TestOnlyAnApprovedSetAndVersionChangesTheSigners(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newGovernedCluster(t, 3)
		admin := cluster.newAdmin(pki.RoleOperator)
		admin.Addresses = admin.Addresses[:1]
		first, removed := cluster.nodes[0], cluster.nodes[2]
		voters := first.GetSigners()
		added := cluster.addNode()
		added.settings.FirstGovernors = first.settings.FirstGovernors
		add := func() error { _, err := admin.Add(t.Context(), added.member); return err }
		remove := func() error { _, err := admin.Remove(t.Context(), removed.member.Name); return err }
		require.ErrorContains(t, cluster.getDefiniteResult(add), "governors have not approved")
		require.ErrorContains(t, cluster.getDefiniteResult(remove), "governors have not approved")
		require.ErrorContains(t, first.signSigners(1, voters[:2]), "governors have not approved")

		replaced := []protocol.Address{voters[0], voters[1], added.member.Signer}
		first.commit(cluster.signApproval(cluster.governor, voters[:2], replaced))
		require.ErrorContains(t, first.signSigners(1, voters[1:]), "governors have not approved")
		require.ErrorContains(t, first.signSigners(9, voters[:2]), "signer version is 9, expected 1")

		cluster.requireRemoval(remove)
		require.Len(t, first.GetSigners(), 2)
		serial := pki.GetSerial(removed.settings.ServerTLS.Certificates[0].Leaf)
		require.Equal(t, []protocol.Hash{serial}, first.getRevokedCertificates())
		require.NoError(t, cluster.getDefiniteResult(add))
		require.ErrorContains(t, first.signSigners(2, replaced), "has not proved that it has the key")
		added.start()
		require.Eventually(t, func() bool { return slices.Equal(replaced, first.GetSigners()) }, testTimeout,
			pollInterval)
	})
}

// A snapshot from a modified replica can hold any state.
func TestVoterVerifiesTheGovernanceHistoryOfItsState(t *testing.T) {
	for expected, replacesGovernors := range map[string]bool{"0 governors have signed": false, "differ from": true} {
		clocktest.RunSubtest(t, expected, func(t *testing.T) {
			cluster := newStoppedGovernedCluster(t, 2)
			attacker := protocol.GenerateSigner()
			appointed := newSoleGovernor(cluster.governor)
			if replacesGovernors {
				appointed = newSoleGovernor(attacker)
			}
			voter := cluster.nodes[0]
			signers := []protocol.Address{cluster.nodes[1].member.Signer}
			approval, err := voter.newCommand(cluster.signApproval(attacker, signers))
			require.NoError(t, err)
			approval.Cosigners = appointed.Governors
			forged := tournament.NewMemoryStore()
			appointment := tournament.NewInternalCommand(cluster.domain, protocol.Internal{FirstGovernors: &appointed})
			outcomes := tournament.Open(cluster.domain, forged).Apply(0, []tournament.Command{appointment, approval})
			require.NoError(t, outcomes[1].Err)
			for _, n := range cluster.nodes {
				n.settings.DataDir += "-forged"
				require.NoError(t, Bootstrap(n.settings.DataDir, BootstrapOptions{
					Domain: cluster.domain, ClusterID: protocol.Hash{1}, Name: n.member.Name, State: forged,
					Members: []Member{voter.member, cluster.nodes[1].member},
				}))
			}
			cluster.startNodes()
			require.ErrorContains(t, voter.signSigners(1, signers), expected)
		})
	}
}

func TestVoterKeepsItsFirstGovernorsAfterAnEditOfItsConfiguration(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newGovernedCluster(t, 2)
		voter := cluster.nodes[0]
		approved := []protocol.Address{cluster.nodes[1].member.Signer}
		voter.commit(cluster.signApproval(cluster.governor, approved))
		require.NoError(t, voter.signSigners(1, approved))
		for _, edited := range []protocol.FirstGovernors{newSoleGovernor(protocol.GenerateSigner()), {}} {
			voter.stop()
			voter.settings.FirstGovernors = edited
			voter.start()
			require.NoError(t, voter.signSigners(1, approved))
			unapproved := []protocol.Address{voter.member.Signer}
			require.ErrorContains(t, voter.signSigners(1, unapproved), "governors have not approved")
		}
	})
}

func TestVoterRefusesAStateThatOmitsTheWithdrawalOfAnApproval(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newGovernedCluster(t, 2)
		voter := cluster.nodes[0]
		signers := []protocol.Address{cluster.nodes[1].member.Signer}
		approval := cluster.signApproval(cluster.governor, signers)
		current := protocol.SignerSet{Version: 2, Signers: voter.GetSigners()}
		withdrawal := &protocol.Governance{Number: 3, SignerSets: []protocol.SignerSet{current}}
		withdrawal.Signatures = []protocol.Signature{
			cluster.governor.SignDigest(cluster.domain.HashGovernance(withdrawal)),
		}
		voter.commit(approval)
		voter.commit(protocol.Submission{Governance: withdrawal})
		require.ErrorContains(t, voter.signSigners(1, signers), "governors have not approved")

		command, err := voter.newCommand(approval)
		require.NoError(t, err)
		appointment := protocol.Internal{FirstGovernors: &voter.settings.FirstGovernors}
		forged := tournament.NewMemoryStore()
		commands := []tournament.Command{tournament.NewInternalCommand(cluster.domain, appointment), command}
		require.NoError(t, tournament.Open(cluster.domain, forged).Apply(0, commands)[1].Err)
		for _, n := range cluster.nodes {
			n.stop()
			savedPath := filepath.Join(n.settings.DataDir, "seen-governance.json")
			n.settings.DataDir += "-forged"
			require.NoError(t, Bootstrap(n.settings.DataDir, BootstrapOptions{
				Domain: cluster.domain, ClusterID: protocol.Hash{1}, Name: n.member.Name, State: forged,
				Members: []Member{voter.member, cluster.nodes[1].member},
			}))
			// The installation of a snapshot keeps this file. The other replica may not have written it yet.
			_ = os.Rename(savedPath, filepath.Join(n.settings.DataDir, filepath.Base(savedPath)))
		}
		cluster.startNodes()
		require.ErrorContains(t, voter.signSigners(1, signers), "lacks governance actions")
	})
}

func TestLogEntryWithoutAMajoritysSignaturesChangesNoVoter(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		proposer := cluster.nodes[0]
		signed := &protocol.SignerChange{Version: 1, Signers: proposer.GetSigners()[:2]}
		signature := proposer.signDigest(cluster.domain.HashSigners(signed.Version, signed.Signers))
		signed.Signatures = []protocol.Signature{signature, signature}
		for _, certificate := range []*protocol.SignerChange{nil, signed} {
			change := membership.Change{
				Kind: raftpb.ConfChangeRemoveNode, Member: cluster.nodes[2].member, Signers: certificate,
			}
			err := cluster.getDefiniteResult(func() error {
				return proposer.getIncarnation().CommitMemberChange(t.Context(), change)
			})
			require.ErrorContains(t, err, "no majority of the voters has signed")
		}
		require.Len(t, proposer.GetSigners(), 3)
	})
}

func TestLearnerWithAnotherKeyIsNotPromoted(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		admin := cluster.newAdmin(pki.RoleOperator)
		leader, added := cluster.nodes[0], cluster.addNode()
		// A replica compares its key with its member's only when it loads its state, which here precedes the addition.
		added.settings.Peers = map[string]string{leader.member.Name: leader.member.Address}
		added.start()
		require.Eventually(t, func() bool { return added.getIncarnation() != nil }, testTimeout, pollInterval)
		added.member.Signer = protocol.GenerateSigner().Address()
		cluster.waitUntil(func() error { _, err := admin.Add(t.Context(), added.member); return err })
		cluster.waitUntilReady(added)
		require.Never(t, func() bool { return len(leader.GetSigners()) == 2 }, 15*coordinationInterval, pollInterval)
	})
}

func TestCollectorCountsNoInvalidSignature(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 2, protocol.LatestRuleVersion)
		for index, n := range cluster.nodes {
			digest := protocol.Hash{byte(index)}
			n.checkStatement = func(context.Context, []byte) (protocol.Hash, error) { return digest, nil }
		}
		cluster.startNodes()
		_, err := cluster.nodes[0].CollectSignatures(t.Context(), "test", nil)
		require.ErrorContains(t, err, "1 of 2 voters signed")
	})
}

func TestNonVotingCertificateOfANonMemberCannotAppendEntries(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		voter := cluster.nodes[0]
		files, err := cluster.authority.IssueNonVoting(t.TempDir(), "unadded")
		require.NoError(t, err)
		identity, err := files.Load(pki.RoleReplica)
		require.NoError(t, err)
		client, err := voter.dial(identity.NewClientConfig(pki.RoleReplica, ""))
		require.NoError(t, err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		stream, _, err := client.OpenRaftStream(ctx, voter.getHandshake())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(membership.ComputeID("unadded")), To: new(voter.host.GetID()),
			Term: new(uint64(voter.GetStatus().Term + 1)),
		}))
		require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(stream.WaitForEnd()))
	})
}

// startOutdatedCluster returns a cluster at rule version 2, whose first upgradedCount voters refuse the others.
func startOutdatedCluster(t *testing.T, upgradedCount int) governedCluster {
	cluster := governedCluster{newStoppedCluster(t, 3, protocol.RuleVersion2), protocol.GenerateSigner()}
	for _, n := range cluster.nodes {
		n.settings.FirstGovernors = newSoleGovernor(cluster.governor)
	}
	cluster.startNodes()
	first := cluster.nodes[0]
	require.Eventually(t, func() bool { return first.readSummary().GovernanceCount == 1 }, testTimeout, pollInterval)
	for _, n := range cluster.nodes[:upgradedCount] {
		n.stop()
		setLatestVersion(&n.settings)
		n.settings.MinPeerRuleVersion = protocol.RuleVersion4
	}
	return cluster
}

func TestVoterThatIsLostUnderRuleVersion2CanBeRemoved(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startOutdatedCluster(t, 2)
		first, lost := cluster.nodes[0], cluster.nodes[2]
		lost.stop()
		first.start()
		cluster.nodes[1].start()
		waitForVersion := func(expected protocol.Uint64) {
			require.Eventually(t, func() bool { return first.readSummary().RuleVersion == expected },
				testTimeout, pollInterval)
		}
		waitForVersion(protocol.RuleVersion4)
		admin := cluster.newAdmin(pki.RoleOperator)
		admin.Addresses = admin.Addresses[:1]
		removeVoter := func() error {
			return cluster.getDefiniteResult(func() error {
				_, err := admin.Remove(t.Context(), lost.member.Name)
				return err
			})
		}
		require.ErrorContains(t, removeVoter(), "governors have not approved")

		remaining := first.GetSigners()[:2]
		first.commit(cluster.signApproval(cluster.governor, remaining))
		_ = removeVoter() // After an unknown outcome, the repetition finds no such member.
		require.Equal(t, remaining, first.GetSigners())
		waitForVersion(protocol.LatestRuleVersion)
	})
}

func TestUpgradedVoterLeavesAnOutdatedMajorityUnharmed(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startOutdatedCluster(t, 1)
		upgraded := cluster.nodes[0]
		upgraded.start()
		require.Never(t, func() bool { return upgraded.GetStatus().Ready }, 10*time.Second, pollInterval)
		require.Contains(t, upgraded.GetStatus().Detail, "runs version 2, which cannot run beside")
		for _, n := range cluster.nodes[1:] {
			require.EqualValues(t, protocol.RuleVersion2, n.readSummary().RuleVersion)
		}

		upgraded.restartWith(func(options *Options) { options.MaxRuleVersion, options.MinPeerRuleVersion = 0, 0 })
		require.EqualValues(t, 1, upgraded.readSummary().GovernanceCount)
	})
}

func TestRevocationIsRefusedUnderRuleVersion2(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startOutdatedCluster(t, 0)
		cluster.nodes[0].restartWith(func(options *Options) { options.MinPeerRuleVersion = protocol.RuleVersion2 })
		cluster.nodes[0].readSummary()
		action := &protocol.Governance{Number: 2, Revoke: &protocol.Revocation{Keys: []protocol.Address{{1}}}}
		action.Signatures = []protocol.Signature{cluster.governor.SignDigest(cluster.domain.HashGovernance(action))}
		command, err := cluster.nodes[0].newCommand(protocol.Submission{Governance: action})
		require.NoError(t, err)
		outcome := make(chan error, 1)
		cluster.nodes[0].Submit(command, func(result tournament.Outcome) { outcome <- result.Err })
		require.Equal(t, protocol.ReasonRuleVersion, protocol.GetReason(<-outcome))
	})
}
