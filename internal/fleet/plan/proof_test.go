package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/protocol"
)

func TestInventedResultsOfAllProofsTogetherAreLimited(t *testing.T) {
	p := New(fleet.Layout{SegmentCount: 1, BlockCount: 60, StepSize: 1}, cost.Model{})
	attacker := p.AddWorker("stolen")
	const resultsPerProof = 50
	for epoch := range protocol.Uint64(2 * maxIdleResultCount / resultsPerProof) {
		var report fleet.Report
		for index := range resultsPerProof {
			id := fleet.TaskID{Job: fleet.Job{Epoch: epoch}, Kind: fleet.KindLeaf, Range: fleet.Range{End: index + 1}}
			report.Results = append(report.Results, fleet.Result{TaskID: id})
		}
		p.ObserveReport(time.Time{}, attacker, report)
	}
	require.Equal(t, maxIdleResultCount/resultsPerProof, p.idleProofs.Len())
}

func TestInventedResultsOfProofsWithInventedTasksAreLimited(t *testing.T) {
	p := New(fleet.Layout{SegmentCount: 1, BlockCount: 60, StepSize: 1}, cost.Model{})
	report := fleet.Report{SlotCount: fleet.MaxSlotCount}
	for epoch := range protocol.Uint64(fleet.MaxSlotCount) {
		id := fleet.TaskID{Job: fleet.Job{Epoch: epoch}, Kind: fleet.KindLeaf, Range: fleet.Range{End: 1}}
		report.Tasks = append(report.Tasks, fleet.Status{TaskID: id})
		for index := range maxRetainedResults {
			part := fleet.Part{PreRoot: protocol.Hash{byte(index)}}
			report.Results = append(report.Results, fleet.Result{TaskID: id, Part: part})
		}
	}
	p.ObserveReport(time.Time{}, p.AddKeylessWorker("a", "address"), report)
	resultCount := 0
	for _, f := range p.proofs {
		resultCount += len(f.results)
	}
	require.Equal(t, maxIdleResultCount, resultCount)
}

// Many steps of a plan take time in proportion to the tasks of one proof.
func TestInventedTasksOfOneProofAreLimited(t *testing.T) {
	p := New(fleet.Layout{SegmentCount: 1, BlockCount: 60, StepSize: 1}, cost.Model{})
	report := fleet.Report{SlotCount: fleet.MaxSlotCount}
	for index := range fleet.MaxSlotCount {
		job := fleet.Job{InputsRoot: protocol.Hash{byte(index), byte(index >> 8)}}
		report.Tasks = append(report.Tasks, fleet.Status{TaskID: fleet.TaskID{Job: job, Range: fleet.Range{End: 1}}})
	}
	p.ObserveReport(time.Time{}, p.AddKeylessWorker("a", "address"), report)
	require.Len(t, p.proofs[proofKey{job: fleet.Job{}.RemoveSeal()}].runs, maxRunCount)
}
