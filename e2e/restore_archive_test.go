package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/audit"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/programtest"
	"arbiter/protocol"
)

func (h *harness) waitForMetric(process *devnet.Process, name string, minimum float64) {
	require.Eventually(h.t, func() bool {
		value, err := measure.ReadMetric(h.ctx, process.GetMetricsURL(), name)
		return err == nil && value >= minimum
	}, time.Minute, 20*time.Millisecond, "%s is below %v", name, minimum)
}

// waitForArchive returns once the archive has every submission that has been acknowledged.
func (h *harness) waitForArchive() {
	leader, err := h.FindLeader(h.ctx)
	require.NoError(h.t, err)
	status, err := h.Client.GetStatus(h.ctx)
	require.NoError(h.t, err)
	index := status.AppliedIndex
	for _, member := range status.Members {
		index = max(index, member.AppliedIndex)
	}
	h.waitForMetric(leader, "arbiter_archive_index", float64(index))
}

func TestRestoreFromAnObjectStoreAfterItsOutageAndALeaderChange(t *testing.T) {
	store := programtest.StartObjectStore(t)
	options := newQuickOptions()
	options.Node.ArchiveURL = strings.Replace(store.URL, "?", "/some/prefix?", 1)
	services := []deployment.Service{
		deployment.Node, deployment.Rollup, deployment.Executor, deployment.Prover, deployment.Bridge,
	}
	h := startHarness(t, options, services...)
	nodes := h.GetProcesses(deployment.Node)
	h.waitForArchive()

	require.NoError(t, store.Server.Process.Signal(syscall.SIGSTOP))
	attacker := h.bondSigner()
	h.proposeWrongSibling(attacker)
	h.requireSettled(h.getSummary().SealedEpoch + 1)
	leader, err := h.FindLeader(h.ctx)
	require.NoError(t, err)
	h.waitForMetric(leader, "arbiter_archive_age_seconds", 2)
	leader.Kill()
	require.NoError(t, store.Server.Process.Signal(syscall.SIGCONT))

	var clusterID protocol.Hash
	for round := range 2 {
		depositor := h.bondSigner()
		before := h.getSummary()
		h.waitForArchive()
		report := h.restoreCluster(nodes, "--source", options.Node.ArchiveURL,
			"--bridge", h.GetProcesses(deployment.Bridge)[0].GetDataDirectory())
		require.GreaterOrEqual(t, report.Source.SubmissionCount, before.SubmissionCount)
		require.Equal(t, round > 0, report.Archive.ClusterID == clusterID, "the source is the last restored cluster")
		clusterID = report.ClusterID

		require.NoError(t, h.Start(h.ctx, services...))
		require.Equal(t, protocol.ReasonEliminated, protocol.GetReason(h.withdrawBond(attacker)))
		require.NoError(t, h.withdrawBond(depositor))
		h.requireSettled(report.Restored.SealedEpoch + 1)
		require.Empty(t, runClientCommand[audit.Report](h, "audit").Violations)
	}
}
