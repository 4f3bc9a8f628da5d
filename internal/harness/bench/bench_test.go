package bench

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/ops/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.RunTests(m) }

func newScenario(t *testing.T) Scenario {
	t.Helper()
	return Scenario{
		Options: cluster.Options{
			Binary: devnettest.GetBinary(
				t,
			),
			Directory:     t.TempDir(),
			Logger:        slog.New(slog.NewTextHandler(t.Output(), nil)),
			Replicas:      3,
			Segments:      4,
			ExecutorSlots: 1,
			ProofCost:     50 * time.Millisecond,
		},
		Depth: 1, Rounds: 1, RootsPerIdentity: 1, Entry: EntryLast,
	}
}

func TestCombinedAttackSettlesWithoutViolations(t *testing.T) {
	scenario := newScenario(t)
	scenario.Identities, scenario.RootsPerIdentity, scenario.Depth, scenario.Entry = 3, 40, 3, EntryEarly
	scenario.JunkPerMinute, scenario.KillLeader, scenario.ReadsPerSecond, scenario.Subscribers = 3000, true, 20, 5
	report, err := Run(t.Context(), scenario)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, 3, report.ResolvedEpochs)
	require.Equal(t, 3*(40+2), report.AttackProposalsAccepted)
	require.Equal(t, 3, report.EliminatedIdentities)
	require.Positive(t, report.FaultProofsStarted)
	require.Positive(t, report.JunkSentPerMinute)
	require.Positive(t, report.MaxAgentAckMs)
}

func TestSeventeenBackersOfEveryClaimBuyAtMostOneJobEach(t *testing.T) {
	scenario := newScenario(t)
	scenario.Replicas, scenario.Segments, scenario.Strategy = 1, 25, knownStrategies[1]
	scenario.ProofCost = 500 * time.Millisecond
	report, err := Run(t.Context(), scenario)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.LessOrEqual(t, report.FaultProofsStarted, report.EliminatedIdentities)
}

func TestSecondReleaseCanBeMeasured(t *testing.T) {
	scenario := newScenario(t)
	scenario.Binary = devnettest.GetRelease2Binary(t)
	scenario.Identities, scenario.Entry = minCalibratedCount+1, EntryEarly
	report, err := Run(t.Context(), scenario)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, scenario.Identities, report.EliminatedIdentities)
}

func TestAgedReplicaRecoversItsHistory(t *testing.T) {
	report, err := MeasureAge(t.Context(), newScenario(t).Options, 120)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, 120, report.Old.ResolvedEpochs)
	require.Positive(t, report.Old.RejoinMs)
}

func TestInconsistentScenariosAreRejected(t *testing.T) {
	for name, change := range map[string]func(*Scenario){
		"unknown entry":               func(s *Scenario) { s.Entry = "late" },
		"negative identities":         func(s *Scenario) { s.Identities = -1 },
		"decoys without later epochs": func(s *Scenario) { s.Decoys = 1 },
		"self-elimination in a flood": func(s *Scenario) { s.SelfEliminate = true },
		"repeated leader kill":        func(s *Scenario) { s.Rounds, s.KillLeader = 2, true },
	} {
		scenario := newScenario(t)
		require.NoError(t, scenario.Validate())
		change(&scenario)
		require.Error(t, scenario.Validate(), name)
	}
}
