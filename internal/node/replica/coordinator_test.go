package replica

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func (n *testNode) restartWith(change func(*Options)) {
	n.stop()
	change(&n.settings)
	n.start()
	n.cluster.waitUntilReady(n)
}

func setLatestVersion(options *Options) { options.MaxRuleVersion = protocol.LatestRuleVersion }

func TestRuleVersionRisesOnlyWhenEveryMemberSupportsIt(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3, 0)
		first, last := cluster.nodes[0], cluster.nodes[2]
		setLatestVersion(&first.settings)
		setLatestVersion(&cluster.nodes[1].settings)
		cluster.startNodes()
		hasRisen := func() bool { return first.GetStatus().RuleVersion == protocol.LatestRuleVersion }
		require.Never(t, hasRisen, 5*coordinationInterval, pollInterval)
		last.stop()
		require.Never(t, hasRisen, 10*coordinationInterval, pollInterval)

		admin := cluster.newAdmin(pki.RoleOperator)
		admin.Addresses = admin.Addresses[:2]
		cluster.requireRefusal(protocol.ReasonRuleVersion, func() (Membership, error) {
			return Membership{}, admin.RevokeCertificate(t.Context(), protocol.Hash{1})
		})
		cluster.requireRefusal(protocol.ReasonRuleVersion, func() (Membership, error) {
			nonVoter := Member{Name: "a", Address: "127.0.0.1:0", Signer: protocol.Address{1}, IsNonVoting: true}
			return admin.Add(t.Context(), nonVoter)
		})

		last.restartWith(setLatestVersion)
		require.Eventually(t, hasRisen, testTimeout, pollInterval)
		require.EqualValues(t, 1, last.readSummary().SubmissionCount)

		last.stop()
		last.settings.MaxRuleVersion = protocol.RuleVersion1
		expected := fmt.Sprint("the cluster is at rule version ", uint64(protocol.LatestRuleVersion))
		_, err := New(last.settings)
		require.ErrorContains(t, err, expected)

		last.wipeData("")
		last.settings.FS = vfs.Default
		downgraded, err := New(last.settings)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		require.ErrorContains(t, downgraded.Run(ctx, last.socket.Listen()), expected)
	})
}

func TestFirstGovernorsNeedIdenticalConfigurationsAndAreAppointedOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3, 0)
		configure := func(threshold protocol.Uint64, governors ...protocol.Address) func(*Options) {
			return func(options *Options) {
				setLatestVersion(options)
				options.FirstGovernors = protocol.FirstGovernors{Governors: governors, Threshold: threshold}
			}
		}
		a, b := protocol.Address{1}, protocol.Address{2}
		configure(2, a, b)(&cluster.nodes[0].settings)
		configure(2, b, a)(&cluster.nodes[1].settings)
		configure(1, a, b)(&cluster.nodes[2].settings)
		cluster.startNodes()
		getGovernors := func() []protocol.Address {
			cluster.nodes[0].readSummary()
			return getTournament(cluster.nodes[0].host.GetState()).rules.Parameters.Governors
		}
		time.Sleep(10 * coordinationInterval)
		require.Empty(t, getGovernors())
		cluster.nodes[2].restartWith(configure(2, a, b))
		require.Eventually(t, func() bool { return len(getGovernors()) > 0 }, testTimeout, pollInterval)
		for _, n := range cluster.nodes {
			n.restartWith(configure(1, protocol.Address{3}))
		}
		time.Sleep(5 * coordinationInterval)
		require.ElementsMatch(t, []protocol.Address{a, b}, getGovernors())
	})
}
