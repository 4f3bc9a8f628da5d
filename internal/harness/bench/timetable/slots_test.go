package timetable

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet/cost"
)

func TestFloorCountsOnlyTheSlotsThatWerePresent(t *testing.T) {
	start := time.Unix(1000, 0)
	newHistory := func(slotCount int, isWorker bool, first, last time.Duration) History {
		samples := []Sample{{Time: start.Add(first + uploadTimeout)}, {Time: start.Add(last - uploadTimeout)}}
		return History{IsWorker: isWorker, SlotCount: slotCount, Samples: samples}
	}
	histories := []History{
		newHistory(5, false, -time.Minute, time.Hour),
		newHistory(5, false, -time.Minute, 20*time.Second),
		newHistory(10, true, -time.Minute, 10*time.Second),
		newHistory(10, true, 30*time.Second, time.Hour),
	}
	fleet := newFleet(cost.Default, CountSlots(histories))
	require.Equal(t, 20, fleet.SlotCount)
	fleet.Shortfalls = ListShortfalls(histories, start, start.Add(time.Minute))
	twentyEpochs := slices.Repeat([][][]int{{{0}}}, 20)
	// The first 30 s have 200 + 100 + 50 slot-seconds, and 15 slots need 3.33 s for the other 50.
	require.InDelta(t, 33.33, fleet.ComputeDisputeFloor(twentyEpochs, 0).Delay.Seconds(), 0.01)
}
