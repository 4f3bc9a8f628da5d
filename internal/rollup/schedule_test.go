package rollup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestScheduleEndsEpochsOnTimeWithFewBatches(t *testing.T) {
	for interval, expectedBatchCount := range map[time.Duration]int{time.Hour: 3600, 3020 * time.Millisecond: 61} {
		now := time.Unix(0, 0)
		plan := schedule{
			genesis:       &protocol.Genesis{BlocksPerEpoch: 3600},
			epochInterval: interval,
			startTime:     now,
			startBlock:    3600,
		}
		batchCount := 0
		for head := plan.startBlock; head < 7200; head = plan.getDueBlock(now) {
			now = now.Add(plan.getDelay(now, head))
			batchCount++
		}
		require.WithinDuration(t, plan.startTime.Add(interval), now, 10*time.Microsecond)
		require.Equal(t, expectedBatchCount, batchCount)
	}
}
