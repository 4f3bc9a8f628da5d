package replica

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

func TestVotersSignOnlyAStatementThatIsTrueNow(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		leader, others := c.findLeader()
		leader.commit(c.newDeposit())
		var deposits []protocol.DepositRecord
		require.NoError(t, leader.ReadArchive(func(a tournament.Archive) { deposits = a.GetDeposits(1, 1).Items }))
		certify := func(statement protocol.Statement, signers ...protocol.Address) error {
			statement.Nonce = protocol.Hash{7}
			signatures, err := leader.CertifyStatement(t.Context(), statement, signers)
			if err == nil {
				require.NoError(t, c.domain.VerifyStatement(statement, signatures, signers))
			}
			return err
		}
		signers, statement := leader.GetSigners(), protocol.DescribeDeposits(1, deposits)
		control := leader.readSummary().Bridge
		require.NoError(t, certify(statement, signers...))
		require.NoError(t, certify(protocol.DescribeBridge(control), signers...))

		control.Paused = true
		deposits[0].Sequence++
		for _, falseStatement := range []protocol.Statement{
			protocol.DescribeBridge(control), protocol.DescribeDeposits(1, deposits),
			protocol.DescribePayouts(1, []protocol.Payout{{Number: 1}}),
			protocol.DescribeReleases(1, []protocol.ReleaseRecord{{Number: 1}}),
		} {
			require.Equal(t, protocol.ReasonNoQuorum, protocol.GetReason(certify(falseStatement, signers...)))
		}

		// A verifier that has pinned a replaced voter gets the signatures of the remaining two, whichever is slower.
		for _, other := range others {
			require.NoError(t, certify(statement, protocol.Address{1}, leader.member.Signer, other.member.Signer))
		}
		others[0].stop()
		require.NoError(t, certify(statement, signers...))
		others[1].stop()
		require.Error(t, certify(statement, signers...))
	})
}

// The clock is simulated, and each signer makes one signature at a time.
func TestFloodOfStatementsLeavesSlowSignersToRootsAndServesEveryCaller(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const callerCount, signatureDuration, maxRequestsPerSecond = 100, 50 * time.Millisecond, 10
		cluster, signers := newClusterWithFaultySigners(t, 3)
		n := cluster.nodes[0]
		var requestCount atomic.Int64
		for _, signer := range signers {
			turn := make(chan struct{}, 1)
			signer.SetHook(func(context.Context) error {
				requestCount.Add(1)
				turn <- struct{}{}
				time.Sleep(signatureDuration)
				<-turn
				return nil
			})
		}
		var callers sync.WaitGroup
		var isStopped atomic.Bool
		var failureCount atomic.Int64
		startTime := time.Now()
		for range callerCount {
			callers.Go(func() {
				for statement := protocol.DescribeDeposits(1<<20, nil); !isStopped.Load(); {
					_, _ = rand.Read(statement.Nonce[:])
					signatures, err := n.CertifyStatement(t.Context(), statement, n.GetSigners())
					if err != nil || cluster.domain.VerifyStatement(statement, signatures, n.GetSigners()) != nil {
						failureCount.Add(1)
					}
				}
			})
		}
		time.Sleep(2 * time.Second)
		root := cluster.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		resolutionTime := time.Now()
		n.requireCertified(root)
		assert.LessOrEqual(t, time.Since(resolutionTime), 5*signatureDuration/2)
		isStopped.Store(true)
		callers.Wait()
		assert.Zero(t, failureCount.Load())
		assert.Less(t, float64(requestCount.Load())/3/time.Since(startTime).Seconds(), float64(maxRequestsPerSecond))
	})
}
