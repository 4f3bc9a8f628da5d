package slowmember

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func injectFor(t *testing.T, duration time.Duration, fault Fault, profile Profile) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	fault.Inject(ctx, profile)
}

func TestFaultFollowsItsProfileAndIsRemoved(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var severities []float64
		record := func(severity float64) { severities = append(severities, severity) }
		injectFor(t, pulsePeriod+stepInterval/2, record, Intermittent)
		require.Equal(t, []float64{1, 1, 1, 0, 0, 0, 1, 0}, severities)
	})
}

func TestStarvedProcessRunsForFivePercentOfTheTime(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var stoppedAt time.Time
		var stoppedTime time.Duration
		injectFor(t, time.Second-time.Millisecond, NewCPUStarvation(func(signal syscall.Signal) {
			if signal == syscall.SIGSTOP {
				stoppedAt = time.Now()
			} else {
				stoppedTime += time.Since(stoppedAt)
			}
		}), Sudden)
		require.Equal(t, 950*time.Millisecond, stoppedTime)
	})
}
