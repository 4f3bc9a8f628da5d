package prover

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/executor"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// storingExecutor adds the stored results of a real executor to a fakeExecutor.
type storingExecutor struct {
	*fakeExecutor
	// instanceIDs maps each proved segment to the Info.InstanceID under which it was proved. Peers share it.
	instanceIDs *sync.Map
}

func (e *storingExecutor) ProveWithOptions(
	ctx context.Context, job executor.Job, options executor.ProveOptions,
) (protocol.Receipt, error) {
	info, err := e.GetInfo(ctx)
	if stored, _ := e.instanceIDs.Load(job.Segment); err == nil && stored == info.InstanceID {
		return e.receipts[job.Segment], nil
	}
	receipt, err := e.fakeExecutor.ProveWithOptions(ctx, job, options)
	if err == nil {
		e.instanceIDs.Store(job.Segment, info.InstanceID)
	}
	return receipt, err
}

func (f *poolFixture) addStoringExecutors(hasPeers bool) {
	f.info.InstanceID = 1
	instanceIDs := new(sync.Map)
	for index := range int64(3) {
		if hasPeers {
			f.info.Fleet = executor.FleetInfo{SlotCount: 3, StartUnixMs: 1 + index}
		} else {
			instanceIDs = new(sync.Map)
		}
		added := f.addExecutor(1)
		added.service = &storingExecutor{fakeExecutor: added, instanceIDs: instanceIDs}
	}
}

// Three executors have one slot each, and an epoch takes an hour.
func TestPipelineEndsOneProvingTimeAfterTheSeal(t *testing.T) {
	restart := func(e *fakeExecutor) {
		info := *e.info.Load()
		info.InstanceID++
		e.info.Store(&info)
	}
	lose := func(e *fakeExecutor) { e.info.Store(nil) }
	for name, test := range map[string]struct {
		faultSegment int
		inject       func(*fakeExecutor)
		hasPeers     bool
	}{
		"no fault":                  {0, func(*fakeExecutor) {}, false},
		"loss just before the seal": {segmentCount - 1, lose, true},
		"loss in the epoch":         {segmentCount / 2, lose, false},
		"restart in the epoch":      {segmentCount / 2, restart, false},
	} {
		for faultyIndex := range 3 {
			clocktest.RunTest(t, func(t *testing.T) {
				f := newPoolFixture(t)
				f.addStoringExecutors(test.hasPeers)
				f.startPool(t)
				var segments []finalSegment
				for index, receipt := range f.receipts {
					for range 12 {
						f.placeSegments(segments)
						time.Sleep(time.Minute / 12)
					}
					if index == segmentCount-1 {
						require.Equal(t, index, f.countStoredResults(), name)
					}
					if index == test.faultSegment {
						test.inject(f.executors[faultyIndex])
					}
					job := executor.Job{Epoch: 1, Segment: receipt.Segment, PreRoot: receipt.PreRoot}
					job.Beneficiary = beneficiary
					segments = append(segments, finalSegment{job: job.RemoveSeal(), postRoot: &receipt.PostRoot})
				}
				require.LessOrEqual(t, f.proveSegments(t, segmentCount, f.pool), proofCost+2*time.Second, name)

				f.dropPlacements(1)
				require.Empty(t, f.placements, name)
			})
		}
	}
}
