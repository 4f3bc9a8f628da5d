package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/replica"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// installerStubs replace the commands that need root or a running service. The call that equals $FAILING_CALL fails.
const installerStubs = `
systemctl() { echo "systemctl $*"; [[ $* != "$FAILING_CALL" ]]; }
curl() { if [[ $* == *--retry* ]]; then echo "curl ${*: -1}"; eval "$DURING_WAIT"; else echo "$READINESS"; fi; }
install() { command install $(printf '%s\n' "$@" | grep -vxE -e '-o|-g|arbiter'); }
id() { :; }; chown() { :; }; sync() { :; }
export -f systemctl curl install id chown sync
`

// installerHost runs deploy/systemd/install for the host "a", whose file system is under root.
type installerHost struct {
	*deployment.Deployment
	t    *testing.T
	root string
	// source is the directory that the host receives.
	source string
	// readiness is the answer of the installed replica's /readyz before its restart.
	readiness string
	// concurrentCommand runs in a shell while the installer waits for the restarted replica.
	concurrentCommand string
}

func createOnHosts(t *testing.T, hosts ...string) *deployment.Deployment {
	options := deployment.DefaultOptions()
	options.SetHosts(hosts)
	options.Rollup.Chain.Accounts = 1024
	created, err := deployment.Create(t.TempDir(), options)
	require.NoError(t, err)
	return created
}

func newInstalledHost(t *testing.T) *installerHost {
	if runtime.GOOS != "linux" {
		t.Skip("the installer needs GNU coreutils")
	}
	t.Parallel()
	h := &installerHost{Deployment: createOnHosts(t, "a", "b", "c"), t: t, root: t.TempDir()}
	h.source = filepath.Join(h.Directory, "hosts/a")
	for _, directory := range []string{"usr/local/bin", "etc/systemd/system"} {
		require.NoError(t, os.MkdirAll(filepath.Join(h.root, directory), 0o700))
	}
	require.NoError(t, os.Symlink(devnettest.GetBinary(t), filepath.Join(h.root, "usr/local/bin/arbiter")))
	require.Contains(t, h.requireInstalled(), "systemctl restart arbiter-node@1")
	return h
}

func (h *installerHost) runInstaller(failingCall string) (string, error) {
	script := installerStubs + `cp -aT "$1" "$DESTDIR/instances" && ../deploy/systemd/install "$DESTDIR/instances"`
	command := exec.CommandContext(h.t.Context(), "bash", "-c", script, "bash", h.source)
	command.Env = append(os.Environ(), "DESTDIR="+h.root, "FAILING_CALL="+failingCall, "READINESS="+h.readiness,
		"DURING_WAIT="+h.concurrentCommand)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (h *installerHost) requireInstalled() string {
	output, err := h.runInstaller("")
	require.NoError(h.t, err, output)
	return output
}

func (h *installerHost) getInstalledPath(name string) string {
	return filepath.Join(h.root, "var/lib/arbiter", name)
}

func (h *installerHost) replaceInReplicaConfig(old, replacement string) {
	path := h.GetInstances(deployment.Node)[0].GetConfigPath()
	text, err := os.ReadFile(path)
	require.NoError(h.t, err)
	require.Contains(h.t, string(text), old)
	require.NoError(h.t, os.WriteFile(path, []byte(strings.Replace(string(text), old, replacement, 1)), 0o600))
}

func TestInstallerCompletesAnInterruptedRun(t *testing.T) {
	h := newInstalledHost(t)
	h.replaceInReplicaConfig("metrics_listen = '127.0.0.1:7402'", "  Metrics_Listen = ':9100' # It can't be 7402.")
	output, err := h.runInstaller("restart arbiter-node@1")
	require.Error(t, err, output)
	output = h.requireInstalled()
	assert.Contains(t, output, "systemctl restart arbiter-node@1")
	assert.Contains(t, output, "curl http://localhost:9100/readyz")
	assert.NotContains(t, h.requireInstalled(), "systemctl restart")
}

func TestInstallerRestartsAWorkerWithANewCredential(t *testing.T) {
	h := newInstalledHost(t)
	h.source = t.TempDir()
	installWorker := func() string {
		target := filepath.Join(h.source, "worker-1")
		require.NoError(t, exec.Command("cp", "-aT", h.GetWorker().Directory, target).Run())
		return h.requireInstalled()
	}
	assert.Contains(t, installWorker(), "systemctl restart arbiter-worker@1")
	assert.FileExists(t, filepath.Join(h.root, "etc/systemd/system/arbiter-worker@.service"))
	assert.NotContains(t, installWorker(), "systemctl restart")
	expected, err := h.ReplaceWorkerCredential(func(protocol.Hash) error { return nil })
	require.NoError(t, err)
	assert.Contains(t, installWorker(), "systemctl restart arbiter-worker@1")
	installed, err := pki.LoadCertificate(h.getInstalledPath("worker-1/tls.crt"))
	require.NoError(t, err)
	assert.True(t, installed.Equal(expected))
}

// A run outlives a dropped SSH connection, so the operator's repetition can overlap its wait.
func TestInstallerSucceedsIfARepetitionOverlapsItsWait(t *testing.T) {
	h := newInstalledHost(t)
	h.replaceInReplicaConfig("127.0.0.1:7402", ":9100")
	h.concurrentCommand = `DURING_WAIT= ../deploy/systemd/install "$DESTDIR/instances"`
	assert.Equal(t, 2, strings.Count(h.requireInstalled(), "curl http://localhost:9100/readyz"))
}

func TestInstallerDeletesOnlyUnusedFilesThatItInstalled(t *testing.T) {
	h := newInstalledHost(t)
	fence := h.getInstalledPath("node-1/key.json.fence")
	password := h.getInstalledPath("node-1/key.password")
	require.NoError(t, os.WriteFile(fence, nil, 0o600))
	h.replaceInReplicaConfig("'key.password'", "'/run/credential'")
	for _, service := range []deployment.Service{deployment.Node, deployment.Executor} {
		require.NoError(t, os.Remove(string(h.GetInstances(service)[0].GetKey().PasswordFile)))
	}
	h.requireInstalled()
	assert.NoFileExists(t, password)
	assert.FileExists(t, fence)
	assert.DirExists(t, h.getInstalledPath("node-1/data"))
	assert.FileExists(t, h.getInstalledPath("executor-1/key.password"), "its configuration names it")

	require.NoError(t, os.WriteFile(password, nil, 0o600))
	output, err := h.runInstaller("")
	require.Error(t, err)
	assert.Contains(t, output, "only this host has "+password)
	assert.FileExists(t, password)
}

func TestInstallerStopsRetiredInstancesBeforeTheirSuccessorsStart(t *testing.T) {
	h := newInstalledHost(t)
	_, err := h.ReplaceHost("a", "a")
	require.NoError(t, err)
	assert.Regexp(t, `(?s)disable --now arbiter-node@1.*restart arbiter-node@4`, h.requireInstalled())
	assert.DirExists(t, h.getInstalledPath("retired/node-1/data"))
}

func TestInstallerRefusesASecondDeployment(t *testing.T) {
	h := newInstalledHost(t)
	h.Deployment = createOnHosts(t, "b", "a", "c")
	h.source = filepath.Join(h.Directory, "hosts/a")
	output, err := h.runInstaller("")
	require.Error(t, err)
	assert.Contains(t, output, "another deployment")
	assert.NoDirExists(t, h.getInstalledPath("node-2"))
}

func TestInstallerDoesNotWaitForARestoredReplica(t *testing.T) {
	h := newInstalledHost(t)
	_, _, err := h.ReplaceSigners()
	require.NoError(t, err)
	markerFile := replica.GetRestoreMarkerFile(h.getInstalledPath("node-1/data"))
	require.NoError(t, markerFile.SaveValue(replica.RestoreMarker{}))
	output, err := h.runInstaller("restart arbiter-node@1")
	require.Error(t, err, output)
	require.NoError(t, markerFile.Remove(), "as the replica does when it starts")
	output = h.requireInstalled()
	assert.Contains(t, output, "systemctl restart arbiter-node@1")
	assert.NotContains(t, output, "/readyz")
}

func TestInstallerDoesNotWaitForAReplicaThatAwaitsItsFirstStart(t *testing.T) {
	h := newInstalledHost(t)
	waiting := devnettest.OpenDevnet(t, newQuickOptions()).GetProcesses(deployment.Node)[0]
	require.NoError(t, waiting.Start())
	require.Eventually(t, func() bool {
		h.readiness = fmt.Sprint(waiting.CheckReadiness(t.Context()))
		return strings.Contains(h.readiness, "node-3")
	}, time.Minute, 50*time.Millisecond)
	h.replaceInReplicaConfig("metrics_listen", "absent_voters = ['node-3']\nmetrics_listen")
	output := h.requireInstalled()
	assert.Contains(t, output, "systemctl restart arbiter-node@1")
	assert.NotContains(t, output, "/readyz")
}
