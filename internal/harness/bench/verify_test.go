package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/protocol"
)

func TestVerificationDetectsEachViolation(t *testing.T) {
	options := newScenario(t).Options
	options.Replicas, options.Window = 1, time.Hour
	replicas, err := cluster.Start(t.Context(), options)
	require.NoError(t, err)
	defer replicas.Close()
	chain, identity := replicas.NewGenesisChain(), protocol.GenerateSigner()
	require.NoError(t, replicas.BondIdentities(t.Context(), identity))
	require.NoError(t, replicas.SealSyntheticEpochs(t.Context(), &chain, 1))
	require.NoError(
		t,
		cluster.SubmitAll(t.Context(), replicas.Client, replicas.SignProposal(identity, chain.Claims[0])),
	)
	verifyRecord := func(change func(*runner)) []string {
		r := &runner{cluster: replicas, recorder: newRecorder(), attackers: map[protocol.Address]protocol.Uint64{}}
		r.custodian = r.connectClient(0, replicas.Custodian)
		for _, sender := range []*protocol.Signer{replicas.Custodian, replicas.Sequencer, identity} {
			r.recorder.senders[sender.Address()] = true
		}
		change(r)
		r.verifyFinalState(t.Context())
		return r.violations.ListMessages()
	}

	require.Empty(t, verifyRecord(func(*runner) {}))
	require.Len(t, verifyRecord(func(r *runner) { r.recorder.acknowledged[protocol.Hash{1}] = 1 }), 1, "lost write")
	earlier, err := replicas.Client.GetSubmissions(t.Context(), 1, 1)
	require.NoError(t, err)
	// A repeated seed makes a submission a retry, whose acknowledgement has a sequence from before the run.
	acknowledgeRetry := func(id protocol.Hash) func(*runner) {
		return func(r *runner) {
			r.initial.SubmissionCount = earlier.Items[0].Sequence
			r.recorder.acknowledged[id] = earlier.Items[0].Sequence
		}
	}
	require.Empty(t, verifyRecord(acknowledgeRetry(earlier.Items[0].ID)), "retry")
	require.Len(t, verifyRecord(acknowledgeRetry(protocol.Hash{1})), 1, "lost write before the run")
	require.Len(
		t,
		verifyRecord(func(r *runner) { delete(r.recorder.senders, identity.Address()) }),
		1,
		"committed junk",
	)
	require.Len(t, verifyRecord(func(r *runner) { r.attackers[identity.Address()] = 1 }), 1, "surviving attacker")
	require.Len(t, verifyRecord(func(r *runner) { r.jobCounts = []cluster.JobCounts{{ValidityCount: 1}} }), 1, "job")

	r, root := &runner{
		cluster: replicas,
		chain:   chain,
	}, protocol.Root{
		Epoch:         1,
		Root:          chain.LastRoot,
		ClaimID:       chain.LastID,
		L2BlockNumber: 4,
	}
	require.NoError(t, r.verifyRoot(&root))
	root.Root[0]++
	require.Error(t, r.verifyRoot(&root))
}

func TestLocalTimeEstimateAccountsForStoppedArbiterTime(t *testing.T) {
	start, recorder := time.Now(), newRecorder()
	recorder.clockSamples = []clockSample{{sentAt: start, timeMs: 1000}, {sentAt: start.Add(time.Minute), timeMs: 3000}}
	require.Equal(t, start.Add(time.Second), recorder.estimateLocalTime(2000))
	require.Equal(t, start.Add(time.Minute+time.Second), recorder.estimateLocalTime(4000))
}

func TestEpochThatResolvesBeforeTheAttackIsAViolation(t *testing.T) {
	for acceptedCount, expectedCount := range []int{1, 0} {
		r := &runner{
			Scenario: Scenario{Identities: 8},
			report:   Report{ResolvedEpochs: 1, AttackProposalsAccepted: acceptedCount},
		}
		r.verifyAttackTookPlace()
		require.Len(t, r.violations.ListMessages(), expectedCount)
	}
}
