package junk

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/adversarytest"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

// decodeSubmission returns nil for a message that is not one well-formed submission.
func decodeSubmission(message wsconn.Message) *protocol.Submission {
	const requestIDSize = 8
	if message.IsBinary {
		submission, _ := protocol.DecodeSubmission(message.Data[requestIDSize:])
		return submission
	}
	var request struct{ Params [1]*protocol.Submission }
	if json.Unmarshal(message.Data, &request) != nil {
		return nil
	}
	return request.Params[0]
}

func TestJunkReachesLateChecksAndNeverTakesEffect(t *testing.T) {
	arbiter, spammer := adversarytest.NewArbiter(t, 2), protocol.GenerateSigner()
	attackers := adversary.Plan{
		Correct:      arbiter.Chain.Claims[0],
		RootCounts:   []int{100},
		BranchLength: 1,
	}.SignAttackers(
		arbiter.Domain,
	)
	require.NoError(t, adversary.BondIdentities(t.Context(), arbiter, arbiter.Operator, spammer, attackers[0].Identity))
	adversary.SendFlood(t.Context(), []adversary.Arbiter{arbiter}, attackers)
	builder := newBuilder(Target{
		Receipts: arbiter.NewReceiptSigner(), Prover: arbiter.Operator.Address(), Attackers: attackers,
		Accepted: []*protocol.Submission{adversary.SignBond(arbiter.Domain, arbiter.Operator, spammer.Address())},
	}, adversary.Seed{})
	collectReasons := func(kinds []kind, sender *protocol.Signer) []protocol.Reason {
		reasons := map[protocol.Reason]bool{}
		for _, message := range builder.buildCorpus(kinds, sender, adversary.Seed{}) {
			if submission := decodeSubmission(message); submission != nil {
				reasons[protocol.GetReason(arbiter.Submit(submission).Err)] = true
			}
		}
		return slices.Collect(maps.Keys(reasons))
	}
	submissionCount := arbiter.Machine.Summary().SubmissionCount

	const replayed protocol.Reason = ""
	require.ElementsMatch(t, collectReasons(anonymousKinds, nil), []protocol.Reason{
		replayed,
		protocol.ReasonMalformed,
		protocol.ReasonUnauthorized,
		protocol.ReasonInvalidReceipt,
		protocol.ReasonInsufficientBond,
		protocol.ReasonNoFault,
	})
	require.ElementsMatch(t, collectReasons(bondedKinds, spammer), []protocol.Reason{
		protocol.ReasonInvalidParent,
		protocol.ReasonStaleVersion,
		protocol.ReasonInvalidReceipt,
		protocol.ReasonNoFault,
	})
	require.Equal(t, submissionCount, arbiter.Machine.Summary().SubmissionCount)
}
