package retry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/wire/retry"
)

func TestPeakRisesAtOnceAndHalvesInEachHalfLife(t *testing.T) {
	peak := retry.Peak{HalfLife: time.Minute}
	require.Zero(t, peak.GetValue(0))
	peak.AddSample(time.Minute, 8*time.Second)
	peak.AddSample(2*time.Minute, 3*time.Second)
	require.Equal(t, 4*time.Second, peak.GetValue(2*time.Minute))
	require.Equal(t, 2*time.Second, peak.GetValue(3*time.Minute))
	peak.AddSample(3*time.Minute, 3*time.Second)
	require.Equal(t, 3*time.Second, peak.GetValue(3*time.Minute))
}
