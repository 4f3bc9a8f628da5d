package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/devnettest"
)

// installerStubs replace the commands that need root or a running service. The call that equals $FAILING_CALL fails.
const installerStubs = `
systemctl() { echo "systemctl $*"; [[ $* != "$FAILING_CALL" ]]; }
curl() { echo "curl ${*: -1}"; }
install() { command install $(printf '%s\n' "$@" | grep -vxE -e '-o|-g|arbiter'); }
id() { :; }; chown() { :; }; sync() { :; }
export -f systemctl curl install id chown sync
`

// installerHost runs deploy/systemd/install for the host "a", whose file system is under root.
type installerHost struct {
	*deployment.Deployment
	t    *testing.T
	root string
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
	for _, directory := range []string{"usr/local/bin", "etc/systemd/system"} {
		require.NoError(t, os.MkdirAll(filepath.Join(h.root, directory), 0o700))
	}
	require.NoError(t, os.Symlink(devnettest.GetBinary(t), filepath.Join(h.root, "usr/local/bin/arbiter")))
	require.Contains(t, h.requireInstalled(), "systemctl restart arbiter-node@1")
	return h
}

func (h *installerHost) runInstaller(failingCall string) (string, error) {
	script := installerStubs + `cp -aT "$1" "$DESTDIR/instances" && ../deploy/systemd/install "$DESTDIR/instances"`
	command := exec.CommandContext(h.t.Context(), "bash", "-c", script, "bash", filepath.Join(h.Directory, "hosts/a"))
	command.Env = append(os.Environ(), "DESTDIR="+h.root, "FAILING_CALL="+failingCall)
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
	output, err := h.runInstaller("")
	require.Error(t, err)
	assert.Contains(t, output, "another deployment")
	assert.NoDirExists(t, h.getInstalledPath("node-2"))
}
