package withdrawal

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestPortalStateDecidesTheProgress(t *testing.T) {
	unproven := l1.WithdrawalState{}
	held := l1.WithdrawalState{TimeLeftMs: new(protocol.Uint64(1))}
	mature := l1.WithdrawalState{TimeLeftMs: new(protocol.Uint64)}
	for index, testCase := range []struct {
		epoch    protocol.Uint64
		valueWei uint64
		problem  protocol.L1ProblemKind
		state    l1.WithdrawalState
		expected State
	}{
		{2, 5, "", unproven, ""},
		{1, 5, "", unproven, StateRelayed},
		{1, 5, protocol.L1RootsDelayed, unproven, StateRelayed},
		{1, 5, protocol.L1GameVoid, unproven, StateOutage},
		{1, 5, protocol.L1GameVoid, held, StateHeld},
		{1, 5, "", mature, StateClaimable},
		{1, 6, "", mature, StateUnderfunded},
		{1, 5, protocol.L1NotRespected, mature, StateOutage},
		{1, 5, protocol.L1FactoryReplaced, unproven, StateOutage},
		{1, 5, "", l1.WithdrawalState{IsFinalized: true, IsPaid: new(false), IsHeld: true}, StateHeld},
		{1, 5, protocol.L1PortalPaused, mature, StatePaused},
		{1, 6, protocol.L1PortalPaused, l1.WithdrawalState{IsFinalized: true}, StateOutage},
		{1, 5, "", l1.WithdrawalState{IsFinalized: true, IsPaid: new(true)}, StateFinalized},
		{1, 5, "", l1.WithdrawalState{IsFinalized: true, IsPaid: new(false)}, StateFailed},
		{1, 5, "", l1.WithdrawalState{IsFinalized: true, IsPaid: new(false), IsReplayable: true}, StateOutage},
	} {
		status := Status{Epoch: testCase.epoch, Value: protocol.NewAmount(testCase.valueWei)}
		portal := protocol.L1Status{
			RelayedEpoch: 1, PortalBalance: protocol.NewAmount(5),
			Problems: []protocol.L1Problem{{Kind: testCase.problem}},
		}
		progress, _ := describePortal(status, portal, testCase.state)
		require.Equal(t, testCase.expected, progress.State, "case %d", index)
	}
}

// fixedL1Status never connects if status is nil.
type fixedL1Status struct{ status *protocol.L1Status }

func (r fixedL1Status) Connect(ctx context.Context) error {
	if r.status == nil {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (r fixedL1Status) GetL1Status(context.Context) (*protocol.L1Status, error) { return r.status, nil }

func TestL1StatusComesFromAReplicaWhoseL1NodeWorks(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		failing := fixedL1Status{&protocol.L1Status{Problems: []protocol.L1Problem{{Kind: protocol.L1Unavailable}}}}
		for _, last := range []fixedL1Status{{&protocol.L1Status{RelayedEpoch: 1}}, failing} {
			status, err := fetchL1Status(t.Context(), failing, []fixedL1Status{failing, {}, last})
			require.NoError(t, err)
			require.Equal(t, last.status, status)
		}
	})
}
