package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/metricstest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/rolluptest"
)

// startDataWorker starts a worker that reaches the fixture's executor and rollup nodes.
func (f *fixture) startDataWorker(t *testing.T, changes ...func(*WorkerConfig)) (_ *service.Runtime, stop func()) {
	settings := DefaultWorkerConfig()
	settings.Genesis, settings.DataDir, settings.Slots = f.config.Genesis, config.Path(t.TempDir()), 2
	settings.Executors, settings.RollupURLs = []string{f.config.WorkerListen}, []string{f.node.URL}
	settings.TLS, settings.Proving = issueCertificate(t, f.authority, pki.RoleWorker), f.config.GetProving()
	for _, change := range changes {
		change(&settings)
	}
	require.NoError(t, settings.Validate())
	return rolluptest.StartService(t, RunWorker, settings)
}

func (f *fixture) waitForPlacement(t *testing.T, memberCount float64) {
	f.waitForGauge(t, "arbiter_placement_available_segments", 24)
	f.waitForGauge(t, "arbiter_placement_members", memberCount)
	f.waitForGauge(t, "arbiter_placement_missing_objects", 0)
}

func TestSecondWorkerProvesFromTheDataOfTheFirst(t *testing.T) {
	f := newLargeFixture(t)
	f.addRollupNodes(t)
	f.config.WorkerListen, f.config.ProofCost = rolluptest.FindFreeAddress(t), splitCost
	urls := f.config.getRollupURLs()
	for index, url := range urls {
		urls[index] = startProxyOf(t, url, "/v1/witnesses", corruptBody) // The executor's own tasks fail.
	}
	f.config.RollupURL, f.config.RollupURLs = urls[0], urls[1:]
	f.startExecutor(t)
	_, stopFirst := f.startDataWorker(t)
	f.waitForPlacement(t, 2)
	second, _ := f.startDataWorker(t)
	f.waitForPlacement(t, 3)
	stopFirst()
	f.waitForGauge(t, fleetSlotsMetric, 3)
	f.requireProof(t, 2)
	f.requireProof(t, 7)
	received := metricstest.ReadValues(t, second.Registry, "arbiter_data_received_bytes_total")
	require.Zero(t, received["rollup"])
	require.Positive(t, received["peer"])
}
