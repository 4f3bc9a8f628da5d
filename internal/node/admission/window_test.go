package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/admission/precheck"
	"arbiter/internal/tournament"
)

// delayingReplica makes each view wait for viewDelay, and commits nothing.
type delayingReplica struct {
	precheck.Replica
	viewDelay time.Duration
}

func (r delayingReplica) ViewMachine(query func(*tournament.Machine)) error {
	time.Sleep(r.viewDelay)
	query(nil)
	return nil
}

func (delayingReplica) Submit(tournament.Command, func(tournament.Outcome)) {}

func TestLogWindowShrinksOnlyWhileTheApplierIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countCommandsInWindow := func(viewDelay, pause time.Duration) (commandCount int) {
			replica := windowedReplica{delayingReplica{viewDelay: viewDelay}, new(capacity)}
			require.NoError(t, replica.ViewMachine(func(*tournament.Machine) {}))
			time.Sleep(pause)
			for ; replica.capacity.inFlightBytes.Load() < logWindowBytes; commandCount++ {
				replica.Submit(tournament.Command{}, nil)
			}
			return commandCount
		}
		require.Equal(t, 128, countCommandsInWindow(time.Millisecond, 0))
		require.Equal(t, 32, countCommandsInWindow(slowViewDuration, 0))
		require.Equal(t, 128, countCommandsInWindow(slowViewDuration, slowApplyPeriod))
	})
}
