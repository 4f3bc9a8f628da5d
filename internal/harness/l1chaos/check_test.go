package l1chaos

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOutageThatDelaysARootExcusesIt(t *testing.T) {
	outages := []blockRange{{10, 14}, {15, 16}, {30, 30}}
	for _, testCase := range []struct {
		head, inclusion uint64
		isViolation     bool
	}{
		{1, 3, false}, {1, 4, true},
		{7, 17, true}, {8, 19, false}, {8, 20, true},
		{16, 19, false}, {17, 20, true},
		{12, 31, true}, {29, 33, false},
	} {
		var report Report
		report.addRootDelay(1, testCase.head, testCase.inclusion, outages)
		require.Equal(t, testCase.isViolation, len(report.Violations) > 0, "%+v", testCase)
	}
}

func TestPaymentDelayLeavesOutEachBlockOfAnOutageOnce(t *testing.T) {
	require.EqualValues(t, 10, countWorkingBlocks(10, 20, []blockRange{{5, 10}, {21, 30}}))
	require.EqualValues(t, 5, countWorkingBlocks(10, 20, []blockRange{{12, 15}, {14, 16}}))
}
