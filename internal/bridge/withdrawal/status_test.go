package withdrawal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestOnlyAnUndisputedEpochHasTimeLeft(t *testing.T) {
	const windowMs, holdMs = 5000, 700
	for epochState, expected := range map[protocol.EpochState]State{
		protocol.EpochUnsealed: StateUnsealed,
		protocol.EpochSealed:   StateUnproposed,
		protocol.EpochDisputed: StateDisputed,
		protocol.EpochBlocked:  StateDisputed,
		protocol.EpochResolved: StateResolved,
	} {
		progress := describeEpoch(protocol.Epoch{State: epochState}, windowMs, holdMs)
		require.Equal(t, expected, progress.State, epochState)
		require.Nil(t, progress.TimeLeftMs, epochState)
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
