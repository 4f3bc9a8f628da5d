package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
)

func TestRaceWithAnotherPlannerIsNoFaultOfTheWorker(t *testing.T) {
	p := New(fleet.Layout{SegmentCount: 1, BlockCount: 1, StepSize: 1}, cost.Model{Total: time.Second})
	now, w, job := time.Unix(1, 0), p.AddKeylessWorker("a", "address"), fleet.Job{Epoch: 1}
	w.isProven = true
	p.ObserveReport(now, w, fleet.Report{SlotCount: 1})
	j := p.AddJob(now, job, fleet.Rank{Class: fleet.ClassOptional})
	p.SetTrace(now, j, make(fleet.Trace, 2), true)
	require.Len(t, p.Plan(now).Orders, 1)

	foreign := fleet.Status{TaskID: fleet.TaskID{Job: job, Kind: fleet.KindLeaf, Range: fleet.Range{End: 1}}}
	p.ObserveReport(now, w, fleet.Report{SlotCount: 1, OrderCount: 1, Tasks: []fleet.Status{foreign}})
	p.ObserveReport(now, w, fleet.Report{SlotCount: 1, OrderCount: 1})
	require.True(t, w.isProven)
	require.Zero(t, j.faultCount)

	require.Len(t, p.Plan(now).Orders, 1)
	p.ObserveReport(now, w, fleet.Report{SlotCount: 1, OrderCount: 2})
	require.False(t, w.isProven, "it has refused a task for a free slot")
	require.Equal(t, 1, j.faultCount)
}
