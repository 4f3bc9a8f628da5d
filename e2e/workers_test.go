package e2e

import (
	"crypto/tls"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/executor"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/tasklog"
)

// newWorkerOptions returns a deployment whose one slot cannot keep up with its validity proofs.
func newWorkerOptions() deployment.Options {
	options := newQuickOptions()
	options.Genesis.Window = config.Duration(time.Hour)
	options.Executor.Slots, options.Executor.ProofCost = 1, config.Duration(300*time.Millisecond)
	options.Prover.Validity = true
	options.Rollup.EpochLimit = 3
	return options
}

var provingServices = []deployment.Service{deployment.Node, deployment.Rollup, deployment.Executor}

// copyWorkerDirectory returns the configuration in a copy, as another machine has it.
func (h *harness) copyWorkerDirectory() (configPath string) {
	directory := filepath.Join(h.t.TempDir(), "worker")
	require.NoError(h.t, os.Mkdir(directory, 0o700))
	require.NoError(h.t, os.CopyFS(directory, os.DirFS(h.GetWorker().Directory)))
	return filepath.Join(directory, "config.toml")
}

// startWorker runs the documented command, without the ID that the devnet gives its own workers.
func (h *harness) startWorker(configPath string, flags ...string) *devnet.Process {
	process, err := h.AddWorker(1)
	require.NoError(h.t, err)
	process.Command = append([]string{process.Command[0], "worker", "--config", configPath}, flags...)
	require.NoError(h.t, process.Start())
	return process
}

func (h *harness) waitForWorkerCount(expected int) (workers []executor.WorkerInfo) {
	h.t.Helper()
	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		var err error
		workers, err = h.ListWorkers(h.ctx)
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(slices.Clone(workers), func(w executor.WorkerInfo) bool {
			return w.SlotCount == 0
		}), expected)
	}, hangTimeout, 20*time.Millisecond)
	return workers
}

// waitForWorkerTask returns once the first executor has a record of a finished task of the worker.
func (h *harness) waitForWorkerTask(id string) {
	h.t.Helper()
	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		address := h.GetInstances(deployment.Executor)[0].MetricsAddress
		inbox, err := tasklog.FetchInbox(h.ctx, address, tasklog.InboxCursor{})
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(inbox.Records, func(r tasklog.Record) bool {
			return r.Worker == id && r.Outcome == tasklog.OutcomeDone
		}))
	}, hangTimeout, 50*time.Millisecond)
}

func TestWorkersFromOneCopiedDirectoryProveEpochs(t *testing.T) {
	h := startHarness(t, newWorkerOptions(), provingServices...)
	assert.Equal(t, "[]\n", runArbiter(t, "workers", "--json", "--network", h.Directory))
	configPath := h.copyWorkerDirectory()
	first := h.startWorker(configPath, "--slots", "2")
	h.startWorker(configPath, "--slots", "1", "--data-dir", t.TempDir())
	h.waitForWorkerCount(2)
	assert.Contains(t, runFailingArbiter(t, "worker", "--config", configPath), "--data-dir")

	listed := runClientCommand[[]map[string]json.RawMessage](h, "workers")
	require.Len(t, listed, 2)
	assert.ElementsMatch(t, []string{"1", "2"}, []string{string(listed[0]["slots"]), string(listed[1]["slots"])})
	assert.Equal(t, "0", string(listed[0]["busySlots"]))
	assert.NotEqual(t, listed[0]["id"], listed[1]["id"])

	require.NoError(t, h.Start(h.ctx, deployment.Prover))
	for _, worker := range h.waitForWorkerCount(2) {
		h.waitForWorkerTask(worker.ID)
	}
	require.NoError(t, first.Stop())
	h.waitForWorkerCount(1)
	h.requireSettled(3)
}

func TestReplacedWorkerCredentialEndsOpenConnections(t *testing.T) {
	h := startHarness(t, newWorkerOptions(), provingServices...)
	leakedPath := h.copyWorkerDirectory()
	leaked := h.startWorker(leakedPath, "--id", "leaked")
	h.waitForWorkerCount(1)

	runArbiter(t, "workers", "replace-credential", "--network", h.Directory)
	h.waitForWorkerCount(0)
	require.True(t, leaked.IsRunning())
	h.startWorker(h.copyWorkerDirectory(), "--id", "renewed", "--slots", "1")
	require.NoError(t, h.Start(h.ctx, deployment.Prover))
	h.waitForWorkerTask("renewed")
	assert.Equal(t, "renewed", h.waitForWorkerCount(1)[0].ID)
	assert.Contains(t, leaked.ReadLogTail(), "revoked")
	h.requireSettled(3)
}

func TestWorkerCertificateOpensOnlyTheWorkersPort(t *testing.T) {
	h := startHarness(t, newWorkerOptions(), provingServices...)
	// In TLS 1.3 a client learns of its refusal at the first read. A gRPC server that accepts it sends its settings.
	readFirstByte := func(files pki.Files, role pki.Role, serverRole pki.Role, address string) error {
		identity, err := files.Load(role)
		require.NoError(t, err)
		dialer := tls.Dialer{Config: identity.NewClientConfig(serverRole, "")}
		dialer.Config.NextProtos = []string{"h2"}
		connection, err := dialer.DialContext(h.ctx, "tcp", address)
		require.NoError(t, err)
		defer connection.Close()
		_, err = connection.Read(make([]byte, 1))
		return err
	}
	worker, operator := h.GetWorker().GetTLS(), h.GetOperatorTLS()
	serverRoles := map[deployment.Service]pki.Role{
		deployment.Node: pki.RoleReplica, deployment.Rollup: pki.RoleRollup, deployment.Executor: pki.RoleExecutor,
	}
	for _, instance := range h.Instances {
		if role := serverRoles[instance.Service]; instance.PeerAddress != "" {
			assert.NoError(t, readFirstByte(operator, pki.RoleOperator, role, instance.PeerAddress), instance.Name)
			assert.Error(t, readFirstByte(worker, pki.RoleWorker, role, instance.PeerAddress), instance.Name)
		}
	}
	address := h.GetInstances(deployment.Executor)[0].WorkerAddress
	assert.NoError(t, readFirstByte(worker, pki.RoleWorker, pki.RoleExecutor, address))
	assert.Error(t, readFirstByte(operator, pki.RoleOperator, pki.RoleExecutor, address))
}

func TestDevnetRunsWorkers(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output := runArbiter(t, "devnet", "--epochs", "2", "--data-dir", directory, "--blocks-per-epoch", "600",
		"--workers", "2")
	assert.Len(t, resolvedLine.FindAllString(output, -1), 2)
	encoded, err := os.ReadFile(filepath.Join(directory, devnet.DescriptorName))
	require.NoError(t, err)
	var descriptor devnet.Descriptor
	require.NoError(t, json.Unmarshal(encoded, &descriptor))
	assert.Equal(t, "worker-2", descriptor.Services[len(descriptor.Services)-1].Name)
	assert.NoDirExists(t, filepath.Join(directory, "worker", "data"))
}
