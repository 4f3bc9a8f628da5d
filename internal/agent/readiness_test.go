package agent

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestReadinessHasAGracePeriodOnlyAfterItsFirstPass(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		err := ErrDiverged
		r := &readiness{logger: slog.New(slog.DiscardHandler), checks: []func() error{func() error { return err }}}
		require.ErrorIs(t, r.check(), ErrDiverged)
		err = nil
		require.NoError(t, r.check())
		err = ErrDiverged
		require.NoError(t, r.check())
		time.Sleep(readinessGracePeriod)
		require.ErrorIs(t, r.check(), ErrDiverged)
	})
}
