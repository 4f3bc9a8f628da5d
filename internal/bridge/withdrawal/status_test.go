package withdrawal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestOnlyAnUndisputedEpochHasTimeLeft(t *testing.T) {
	const windowMs, holdMs = 5000, 700
	for epochState, expected := range map[protocol.EpochState]Progress{
		protocol.EpochUnsealed: {State: StateUnsealed}, // Its time needs a rollup node's schedule.
		protocol.EpochSealed:   {State: StateUnproposed, TimeLeftMs: new(protocol.Uint64(windowMs + holdMs))},
		protocol.EpochDisputed: {State: StateDisputed},
		protocol.EpochBlocked:  {State: StateDisputed},
		protocol.EpochResolved: {State: StateResolved, TimeLeftMs: new(protocol.Uint64(holdMs))},
	} {
		progress := describeEpoch(protocol.Epoch{State: epochState}, windowMs, holdMs)
		require.Equal(t, expected.State, progress.State, epochState)
		require.Equal(t, expected.TimeLeftMs, progress.TimeLeftMs, epochState)
	}
	for awaitsEndorsement, expected := range map[bool]State{false: StatePending, true: StateUnendorsed} {
		epoch := protocol.Epoch{
			State: protocol.EpochPending, TimeLeftMs: new(protocol.Uint64(40)), AwaitsEndorsement: awaitsEndorsement,
		}
		progress := describeEpoch(epoch, windowMs, holdMs)
		require.Equal(t, expected, progress.State)
		require.EqualValues(t, 40+holdMs, *progress.TimeLeftMs)
	}
}
