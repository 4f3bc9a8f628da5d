package bench

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/harness/testworker"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == testworker.CommandName {
		cliutil.Main(&cli.Command{Name: "arbiter-bench", Commands: []*cli.Command{testworker.NewCommand()}})
		return
	}
	devnettest.RunTests(m)
}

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
		Fleet: Fleet{BenchBinary: os.Args[0]},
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

func TestTimeTableCoversEveryAttackedEpoch(t *testing.T) {
	scenario := newScenario(t)
	scenario.Replicas, scenario.Identities, scenario.AttackedEpochs, scenario.Entry = 1, 2, 3, EntryEarly
	report, err := Run(t.Context(), scenario)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, 3, report.ResolvedEpochs)
	require.Equal(t, 3*2, report.EliminatedIdentities)
	table := report.TimeTable
	require.Empty(t, table.Unmeasured)
	require.Equal(t, 0.3, table.CPU.Floor)
	require.GreaterOrEqual(t, table.CPU.Done, table.CPU.Floor-0.01)
	require.NotEmpty(t, table.Phases)
	require.Positive(t, report.ProofCPUSeconds)
	require.Positive(t, report.OriginBytes)
}

func TestEveryHostStartsFromTheKeptChain(t *testing.T) {
	options := newScenario(t).Options
	options.Hosts, options.HasRollup, options.EpochInterval, options.Window = 3, true, time.Hour, time.Hour
	options.EpochCount, options.BlocksPerEpoch, options.LiveBlocks, options.ChainCache = 1, 400, 300, t.TempDir()
	var genesisRoots []protocol.Hash
	for range 2 {
		options.Directory = t.TempDir()
		started, err := cluster.Start(t.Context(), options)
		require.NoError(t, err)
		t.Cleanup(started.Close)
		for _, node := range started.GetProcesses(deployment.Rollup) {
			require.NoError(t, node.WaitUntilReady(t.Context()))
			head, err := measure.ReadMetric(t.Context(), node.GetMetricsURL(), "arbiter_rollup_head_block")
			require.NoError(t, err)
			require.GreaterOrEqual(t, head, 100.0)
		}
		genesisRoots = append(genesisRoots, started.Domain.GenesisRoot)
	}
	require.Equal(t, genesisRoots[0], genesisRoots[1], "each new chain funds a random user")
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

func TestPreviousVersionCanBeMeasured(t *testing.T) {
	scenario := newScenario(t)
	scenario.Binary = devnettest.GetPreviousBinary(t)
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
		"blocks that no segment has":  func(s *Scenario) { s.BlocksPerEpoch = 6 },
		"lost host beyond the hosts":  func(s *Scenario) { s.Hosts, s.LoseHost, s.LostHost = 3, true, 4 },
		"loss without a flood":        func(s *Scenario) { s.Hosts, s.LoseHost, s.HostLossDelay = 3, true, 1 },
		"epochs without attack":       func(s *Scenario) { s.AttackedEpochs = 2 },
		"more liars than workers":     func(s *Scenario) { s.Workers, s.LyingWorkers = 1, 2 },
		"slow workers that compute":   func(s *Scenario) { s.Workers, s.SlowWorkers, s.Slowdown = 1, 1, 2 },
		"kill of the only executor":   func(s *Scenario) { s.KillScheduler = true },
		"no epoch left to attack":     func(s *Scenario) { s.Depth, s.UndisputedEpochs = 2, 2 },
		"repeated leader kill":        func(s *Scenario) { s.Rounds, s.KillLeader = 2, true },
	} {
		scenario := newScenario(t)
		require.NoError(t, scenario.Validate())
		change(&scenario)
		require.Error(t, scenario.Validate(), name)
	}
}

func TestWithdrawalsOfADisputedEpochArePaidWithoutViolations(t *testing.T) {
	scenario := newScenario(t)
	scenario.Replicas, scenario.Identities, scenario.Withdrawals, scenario.EpochInterval = 1, 1, 40, time.Minute
	scenario.BlocksPerEpoch, scenario.Entry, scenario.Cooldown = 240, EntrySeal, laterEpochInterval
	report, err := Run(t.Context(), scenario)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, 40, report.WithdrawalsPaid)
	require.Equal(t, 1, report.EliminatedIdentities)
	require.Positive(t, report.HoldToLastPaymentMs)
}
