package e2e

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

func newUniqueDeposit() *protocol.Submission {
	deposit := &protocol.Deposit{Account: protocol.Address{1}, Amount: protocol.NewAmount(1)}
	rand.Read(deposit.DepositID[:])
	return &protocol.Submission{Deposit: deposit}
}

func TestSettlementContinuesAfterLeadersAreKilled(t *testing.T) {
	for name, replicaCount := range map[string]int{"3 replicas": 3, "5 replicas": 5} {
		t.Run(name, func(t *testing.T) {
			options := newQuickOptions()
			options.Counts[deployment.Node] = replicaCount
			h := startHarness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer)
			h.requireSettled(1)
			for range replicaCount - protocol.Majority(replicaCount) {
				leader, err := h.FindLeader(h.ctx)
				require.NoError(t, err)
				leader.Kill()
				h.requireSettled(h.getSummary().SealedEpoch + 1)
			}
		})
	}
}

func TestMinorityRefusesWrites(t *testing.T) {
	h := startHarness(t, newQuickOptions(), deployment.Node)
	leader, err := h.FindLeader(h.ctx)
	require.NoError(t, err)
	nodes := h.GetProcesses(deployment.Node)
	for _, node := range nodes {
		if node != leader {
			node.Kill()
		}
	}
	minority := h.Client.SingleAttempt(slices.Index(nodes, leader))

	// Until the leader has noticed the loss, a write may enter its log, but is never acknowledged.
	_, err = minority.SignAndSubmit(h.ctx, h.Custodian, newUniqueDeposit())
	require.Contains(t, []protocol.Reason{
		protocol.ReasonOutcomeUnknown, protocol.ReasonNoQuorum,
	}, protocol.GetReason(err), "%v", err)
	require.Eventually(t, func() bool { return leader.CheckReadiness(h.ctx) != nil }, hangTimeout, 10*time.Millisecond)
	refused, err := h.Domain.Sign(newUniqueDeposit(), h.Custodian)
	require.NoError(t, err)
	_, err = minority.Submit(h.ctx, refused.Submission)
	require.Equal(t, protocol.ReasonNoQuorum, protocol.GetReason(err), "%v", err)
	runFailingArbiter(t, "status", "--network", h.Directory)

	require.NoError(t, h.Start(h.ctx, deployment.Node))
	result, err := h.Client.GetSubmission(h.ctx, refused.ID)
	require.NoError(t, err)
	assert.Nil(t, result, "a submission refused with no_quorum was saved")
	_, err = h.Client.Submit(h.ctx, refused.Submission)
	assert.NoError(t, err)
}

func TestKillingAllReplicasKeepsEveryAcknowledgedSubmission(t *testing.T) {
	const writerCount, resultsPerRound = 12, 300
	h := startHarness(t, newQuickOptions(), deployment.Node)
	var acknowledged []protocol.Result
	for round := 1; round <= 3; round++ {
		ctx, stopWriters := context.WithCancel(h.ctx)
		for result := range h.startDepositWriters(ctx, writerCount) {
			acknowledged = append(acknowledged, result)
			if len(acknowledged) == round*resultsPerRound {
				h.killAllReplicas()
				stopWriters()
			}
		}
		stopWriters()
		require.NoError(t, h.Start(h.ctx, deployment.Node))
		h.requireStoredOnEachReplica(t, acknowledged)
	}
}

// requireStoredOnEachReplica makes one attempt per replica. It uses a new client, because h.Client can still be waiting
// for a dial that a replica's exit left unanswered, and calls share a dial.
func (h *harness) requireStoredOnEachReplica(t *testing.T, expected []protocol.Result) {
	urls := h.GetNetwork().ArbiterURLs
	reader, err := h.GetEndpoints().NewClient(client.Options{
		GenesisHash: h.Domain.GenesisHash, Signers: h.GetNetwork().Signers, Identity: h.Custodian,
	})
	require.NoError(t, err)
	defer reader.Close()
	for index := range urls {
		replica := reader.SingleAttempt(index)
		require.NoError(t, replica.Connect(h.ctx)) // A single attempt doesn't wait for a slow TLS handshake.
		stored, err := client.CollectItems(h.ctx, replica.GetSubmissions, 1)
		require.NoError(t, err)
		for _, result := range expected {
			require.LessOrEqual(t, int(result.Sequence), len(stored), "replica %d lost a submission", index)
			require.Equal(t, result, stored[result.Sequence-1])
		}
	}
}

// startDepositWriters yields each acknowledged deposit. The channel closes after ctx ends.
func (h *harness) startDepositWriters(ctx context.Context, writerCount int) <-chan protocol.Result {
	results := make(chan protocol.Result)
	var writers sync.WaitGroup
	for index := range writerCount {
		replica := h.Client.SingleAttempt(index % len(h.GetProcesses(deployment.Node)))
		writers.Go(func() {
			for ctx.Err() == nil {
				if result, err := replica.SignAndSubmit(ctx, h.Custodian, newUniqueDeposit()); err == nil {
					results <- result
				} else {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	go func() {
		writers.Wait()
		close(results)
	}()
	return results
}

func (h *harness) killAllReplicas() {
	var group sync.WaitGroup
	for _, node := range h.GetProcesses(deployment.Node) {
		group.Go(node.Kill)
	}
	group.Wait()
}
