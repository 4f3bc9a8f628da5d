package consensus

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// prepareRevocation returns a flag that revokes the certificate of revoked at n, which must not have started.
func (n *testNode) prepareRevocation(revoked *testNode) *atomic.Bool {
	isRevoked, serials := new(atomic.Bool), []protocol.Hash{revoked.getSerial()}
	n.checksCallers = true
	n.settings.GetRevokedCertificates = func() []protocol.Hash {
		if isRevoked.Load() {
			return serials
		}
		return nil
	}
	return isRevoked
}

func TestPeerReportsARollbackToARevokedCertificate(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		rolledBack, observer, candidate := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		isRevoked := observer.prepareRevocation(rolledBack)
		cluster.startNodes()
		cluster.rollBack(rolledBack, observer, candidate)
		isRevoked.Store(true)
		rolledBack.start()
		rolledBack.requireRollbackWithoutElection(candidate)
	})
}

func TestRefusedCallerGetsNoStreamAndRecordsNoBoot(t *testing.T) {
	for _, reason := range []protocol.Reason{protocol.ReasonUnauthorized, protocol.ReasonRuleVersion} {
		clocktest.RunSubtest(t, string(reason), func(t *testing.T) {
			cluster := newStoppedCluster(t, 1)
			observer, caller := cluster.nodes[0], cluster.addNode()
			isRevoked := observer.prepareRevocation(caller)
			observer.settings.OpenMachine, observer.settings.MaxRuleVersion = openVersion2Counter, protocol.RuleVersion2
			observer.start()
			observer.readCount()
			client, err := observer.dial(caller.settings.ClientTLS(observer.member.Name))
			require.NoError(t, err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			request := observer.getIncarnation().router.sender.Handshake
			sendHandshake := func(bootCount uint64) (rollback string, _ error) {
				request.Start.Boot.Count = bootCount
				_, response, err := client.OpenRaftStream(ctx, request)
				return response.Rollback, err
			}
			_, err = sendHandshake(2)
			require.NoError(t, err)

			if reason == protocol.ReasonRuleVersion {
				request.MaxRuleVersion = protocol.RuleVersion1
			} else {
				isRevoked.Store(true)
			}
			rollback, err := sendHandshake(1)
			require.NoError(t, err)
			require.Equal(t, "recorded boot 2 before this boot 1", rollback)
			_, err = sendHandshake(3)
			require.Equal(t, reason, protocol.GetReason(err))
			require.EqualValues(t, 2, observer.dependencies.progress.clone()[caller.member.Name].Boot.Count)
		})
	}
}

// version2Counter is a counter at rule version 2.
type version2Counter struct{ Machine }

func openVersion2Counter(state *storage.State, members *membership.Record) (Machine, error) {
	machine, err := openCounter(state, members)
	return version2Counter{machine}, err
}

func (c version2Counter) SummarizeState() Summary {
	summary := c.Machine.SummarizeState()
	summary.RuleVersion = protocol.RuleVersion2
	return summary
}
