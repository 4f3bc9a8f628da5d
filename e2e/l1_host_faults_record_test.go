//go:build faults

package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// hostFaultRecord is what clients sent and got back. Times count from the start of the run.
type hostFaultRecord struct {
	Reads              []summaryRead
	Writes             []acknowledgedWrite
	Withdrawals, Bonds []l1Payment
	// DestroyedAt is the loss of every voter, and RestoredAt precedes the start of the restored ones.
	DestroyedAt, RestoredAt time.Duration
	// The remaining fields are read after the last fault. RollupRoots starts at epoch 1.
	Results     []protocol.Result
	RollupRoots []protocol.Hash
	PortalLoss  protocol.Amount
}

type summaryRead struct {
	Start, End time.Duration
	Summary    protocol.Summary
}

type acknowledgedWrite struct {
	End    time.Duration
	Result protocol.Result
}

// l1Payment has a recipient that receives nothing else.
type l1Payment struct {
	Recipient      protocol.Address
	Expected, Paid protocol.Amount
}

// listViolations returns one example for each violated promise.
func (r *hostFaultRecord) listViolations() map[string]string {
	violations := map[string]string{}
	check := func(holds bool, promise string, example any) {
		if !holds {
			violations[promise] = fmt.Sprintf("%+v", example)
		}
	}
	mayBeLost := func(end time.Duration) bool { return r.DestroyedAt-time.Second <= end && end < r.RestoredAt }
	claimIDs := map[protocol.Uint64]protocol.Hash{}
	for _, read := range r.Reads {
		summary := read.Summary
		sum, _ := summary.Ledger.Held.Add(summary.Ledger.Paid)
		check(sum == summary.Ledger.Deposited, "conservation", read)
		epoch := summary.ResolvedEpoch
		check(epoch == 0 || summary.ResolvedRoot == r.RollupRoots[epoch-1], "correct_root", read)
		claimID, isKnown := claimIDs[epoch]
		check(!isKnown || claimID == summary.ResolvedClaimID, "one_root", read)
		claimIDs[epoch] = summary.ResolvedClaimID
		isOrdered := func(end time.Duration) bool {
			return end < read.Start && (!mayBeLost(end) || read.End < r.RestoredAt)
		}
		check(!slices.ContainsFunc(r.Reads, func(earlier summaryRead) bool {
			return isOrdered(earlier.End) &&
				(earlier.Summary.ResolvedEpoch > epoch || earlier.Summary.SubmissionCount > summary.SubmissionCount)
		}), "linearizability", read)
		check(!slices.ContainsFunc(r.Writes, func(earlier acknowledgedWrite) bool {
			return isOrdered(earlier.End) && earlier.Result.Sequence > summary.SubmissionCount
		}), "linearizability", read)
	}
	for _, write := range r.Writes {
		check(mayBeLost(write.End) || slices.Contains(r.Results, write.Result), "durability", write)
	}
	var total protocol.Amount
	for _, payment := range r.Withdrawals {
		check(payment.Paid == payment.Expected, "released_once", payment)
		total, _ = total.Add(payment.Expected)
	}
	check(r.PortalLoss == total, "certified_payment", r.PortalLoss)
	for _, payment := range r.Bonds {
		check(payment.Paid == payment.Expected, "payouts", payment)
	}
	return violations
}

func (r *hostFaultRecord) requireMutationsAreCaught(t *testing.T) {
	encoded, err := json.Marshal(r)
	require.NoError(t, err)
	last := len(r.Reads) - 1
	for promise, mutate := range map[string]func(*hostFaultRecord){
		"conservation":      func(m *hostFaultRecord) { m.Reads[0].Summary.Ledger.Held = oneWei },
		"correct_root":      func(m *hostFaultRecord) { m.Reads[last].Summary.ResolvedRoot[0]++ },
		"one_root":          func(m *hostFaultRecord) { m.Reads[0].Summary.ResolvedClaimID[0]++ },
		"linearizability":   func(m *hostFaultRecord) { m.Reads[last].Summary = m.Reads[0].Summary },
		"durability":        func(m *hostFaultRecord) { m.Writes[0].Result.Sequence++ },
		"released_once":     func(m *hostFaultRecord) { m.Withdrawals[0].Paid = protocol.Amount{} },
		"certified_payment": func(m *hostFaultRecord) { m.PortalLoss, _ = m.PortalLoss.Add(oneWei) },
		"payouts":           func(m *hostFaultRecord) { m.Bonds[0].Paid = protocol.NewAmount(2) },
	} {
		var mutated hostFaultRecord
		require.NoError(t, json.Unmarshal(encoded, &mutated))
		mutate(&mutated)
		require.Contains(t, mutated.listViolations(), promise)
	}
}
