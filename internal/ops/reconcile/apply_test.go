package reconcile

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestEachReasonToWaitIsReportedOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var lines []string
		var run application
		run.ReportProgress = func(line string) { lines = append(lines, line) }
		first := errors.New("first")
		second := errors.New("second")
		results := []error{errors.Join(first, second, first), second, nil}
		require.NoError(t, run.repeatUntilDone(t.Context(), func(context.Context) error {
			result := results[0]
			results = results[1:]
			return result
		}))
		require.Equal(t, []string{"waiting: first", "waiting: second"}, lines)
	})
}
