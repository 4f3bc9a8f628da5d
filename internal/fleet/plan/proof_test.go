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
	thief := p.AddWorker("stolen")
	const resultsPerProof = 50
	for epoch := range protocol.Uint64(2 * maxIdleResultCount / resultsPerProof) {
		var report fleet.Report
		for index := range resultsPerProof {
			id := fleet.TaskID{Job: fleet.Job{Epoch: epoch}, Kind: fleet.KindLeaf, Range: fleet.Range{End: index + 1}}
			report.Results = append(report.Results, fleet.Result{TaskID: id})
		}
		p.ObserveReport(time.Time{}, thief, report)
	}
	require.Equal(t, maxIdleResultCount/resultsPerProof, p.idleProofs.Len())
}
