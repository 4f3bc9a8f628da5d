package deployment

import (
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/executor"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func createThreeHosts(t *testing.T) *Deployment {
	t.Parallel()
	options := DefaultOptions()
	options.SetHosts([]string{"a.example", "b.example", "c.example"})
	options.Executor.ProofCost = config.Duration(7 * time.Second)
	d, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	return d
}

// loadWorker checks that the workers' file names exactly the executors that listen for them.
func loadWorker(t *testing.T, d *Deployment) (loaded executor.WorkerConfig) {
	t.Helper()
	require.NoError(t, config.Load(d.GetWorker().GetConfigPath(), &loaded))
	var expected []string
	for _, instance := range d.GetInstances(Executor) {
		var settings executor.Config
		require.NoError(t, config.Load(instance.GetConfigPath(), &settings))
		if settings.WorkerListen != "" {
			expected = append(expected, instance.Host+settings.WorkerListen)
		}
	}
	assert.Len(t, expected, min(maxPlanningExecutors, len(d.GetInstances(Executor))))
	assert.Equal(t, expected, loaded.Executors)
	assert.Equal(t, d.GetNetwork().ArbiterURLs, loaded.ArbiterURLs)
	assert.Equal(t, config.Duration(7*time.Second), loaded.ProofCost)
	_, err := loaded.TLS.Load(pki.RoleWorker)
	require.NoError(t, err)
	return loaded
}

func TestWorkerDirectoryHasNoSecretOfAnotherService(t *testing.T) {
	d := createThreeHosts(t)
	loaded := loadWorker(t, d)
	names, err := fs.Glob(os.DirFS(d.GetWorker().Directory), "*")
	require.NoError(t, err)
	assert.Equal(t, []string{"ca.crt", "config.toml", "genesis.toml", "tls.crt", "tls.key"}, names)
	text, err := os.ReadFile(d.GetWorker().GetConfigPath())
	require.NoError(t, err)
	assert.NotContains(t, string(text), d.derivePriorityToken())
	certificate, err := pki.LoadCertificate(string(loaded.TLS.Cert))
	require.NoError(t, err)
	assert.Error(t, certificate.VerifyHostname("worker"))
}

func TestWorkerDirectoryFollowsEachChange(t *testing.T) {
	d := createThreeHosts(t)
	for _, edit := range []func(*Deployment) (*Change, error){
		func(d *Deployment) (*Change, error) { return d.AddInstance(Executor, "d.example") },
		func(d *Deployment) (*Change, error) { return d.AddInstance(Executor, "e.example") },
		func(d *Deployment) (*Change, error) { return d.RemoveInstance("executor-2") },
		func(d *Deployment) (*Change, error) { return d.ReplaceHost("a.example", "f.example") },
	} {
		edited, change, err := Edit(d.Directory, "init", edit)
		require.NoError(t, err)
		assert.Empty(t, change.Conflicts)
		loadWorker(t, edited)
	}
}

func TestUpgradeAddsTheWorkerDirectory(t *testing.T) {
	d := createThreeHosts(t)
	require.NoError(t, os.RemoveAll(d.GetWorker().Directory))
	for _, instance := range d.GetInstances(Executor) {
		instance.WorkerAddress = ""
		require.NoError(t, EditConfig(instance, func(c *executor.Config) { c.WorkerListen = "" }))
	}
	require.NoError(t, d.saveManifest())

	d, _, err := Edit(d.Directory, "init", func(d *Deployment) (*Change, error) {
		return d.AddInstance(Executor, "d.example")
	})
	require.NoError(t, err)
	assert.False(t, d.HasWorkerDirectory(), "the executors may still run a version without worker_listen")
	d, change, err := Edit(d.Directory, "init", (*Deployment).Upgrade)
	require.NoError(t, err)
	assert.Contains(t, change.Updated, "worker/config.toml")
	loadWorker(t, d)
	_, change, err = Edit(d.Directory, "init", (*Deployment).Upgrade)
	require.NoError(t, err)
	assert.Empty(t, change.Updated)
}

func TestFailedRevocationKeepsTheWorkerCredential(t *testing.T) {
	d := createThreeHosts(t)
	original, err := pki.LoadCertificate(string(d.GetWorker().GetTLS().Cert))
	require.NoError(t, err)
	_, err = d.ReplaceWorkerCredential(func(protocol.Hash) error { return assert.AnError })
	require.ErrorIs(t, err, assert.AnError)

	var revoked []protocol.Hash
	replacement, err := d.ReplaceWorkerCredential(func(serial protocol.Hash) error {
		revoked = append(revoked, serial)
		return nil
	})
	require.NoError(t, err)
	assert.Equal(t, []protocol.Hash{pki.GetSerial(original)}, revoked)
	assert.NotEqual(t, original.PublicKey, replacement.PublicKey)
	assert.Equal(t, d.buildWorkerConfig(pki.GetSerial(replacement)).RollupURLs, loadWorker(t, d).RollupURLs)
	assert.NotEqual(t, d.buildWorkerConfig(pki.GetSerial(original)).RollupURLs, loadWorker(t, d).RollupURLs)

	d, change, err := Edit(d.Directory, "init", func(d *Deployment) (*Change, error) {
		return d.ReplaceHost("a.example", "f.example")
	})
	require.NoError(t, err)
	assert.Empty(t, change.Conflicts)
	assert.Equal(t, d.buildWorkerConfig(pki.GetSerial(replacement)).RollupURLs, loadWorker(t, d).RollupURLs)
}
