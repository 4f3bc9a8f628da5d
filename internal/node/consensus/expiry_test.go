package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestDelayedProposalHasNoEffectAfterItsOutcomeWasReported(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		leader, sender := cluster.nodes[0], cluster.nodes[1]
		proxy := leader.newProxy()
		sender.settings.Peers = map[string]string{leader.member.Name: proxy.Address()}
		for _, n := range cluster.nodes {
			n.settings.ElectionTimeout = 4 * testElectionTimeout
			n.settings.CanCampaign = func() bool { return n == leader }
		}
		cluster.startNodes()

		proxy.SetBlocked(true)
		result := make(chan error, 1)
		sender.submit(func(_ any, err error) { result <- err })
		require.Equal(t, errOutcomeUnknown, <-result)
		proxy.SetBlocked(false)
		unknownCount := sender.commit() // It follows the delayed proposal on the same connection.
		require.LessOrEqual(t, leader.readCount(), 1+unknownCount)
	})
}
