package backup_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/audit"
	"arbiter/internal/node/replica"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/backup/backuptest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

var fixtureName = flag.String("fixture", "", "`name` under testdata at which TestWriteFixture keeps its output")

// The files of a fixture. The data directory has flushed state, and later entries that only its log has.
const (
	genesisFile   = "genesis.toml"
	dataDirectory = "data"
	// staleBackup precedes every root and payout. currentBackup has the state of dataDirectory.
	staleBackup   = "stale.backup"
	currentBackup = "current.backup"
	answersFile   = "answers.json"
	// continuationFile has signed submissions that resolve epoch 3.
	continuationFile = "continuation.json"
)

type fixture struct {
	path   string
	domain *protocol.Domain
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.path, name) }

func writeJSON(t *testing.T, path string, value any) {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func readJSON[T any](t *testing.T, path string) (value T) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &value))
	return value
}

func copyFixture(t *testing.T, path string) *fixture {
	f := &fixture{path: t.TempDir()}
	require.NoError(t, os.CopyFS(f.path, os.DirFS(path)))
	var err error
	f.domain, err = config.LoadGenesis(config.Path(f.getPath(genesisFile)))
	require.NoError(t, err)
	return f
}

var vanguard = protocol.GenerateSigner()

var firstRoot, firstReleases = protocoltest.NewReleases(1, 2, protocol.Address{1}, protocol.NewAmount(1))

func appointVanguard(genesis *protocol.Genesis) {
	genesis.Vanguards = []protocol.Address{vanguard.Address()}
}

// writeRules leaves a revoked key, a revoked certificate, a cancelled and a pending change, a release and a pause.
func writeRules(t *testing.T, d *protocoltest.Deployment, h *host) {
	parameters := d.Domain.GetInitialParameters()
	parameters.MaxExtraProposals = 1
	pause := &protocol.BridgeControl{Action: protocol.BridgePause, Note: "fixture"}
	h.submitAll(t,
		d.SignGovernance(protocol.Governance{Number: 1, Revoke: &protocol.Revocation{Keys: []protocol.Address{{9}}}}),
		d.SignGovernance(protocol.Governance{Number: 2, Change: &parameters}),
		d.SignGovernance(protocol.Governance{Number: 3, Cancel: 2}),
		d.SignGovernance(protocol.Governance{Number: 4, Change: &parameters}),
		d.Sign(d.Bridge, protocol.Submission{Release: &firstReleases[0]}),
		d.Sign(d.Guardian, protocol.Submission{BridgeControl: pause}))
	require.NoError(t, h.admin.RevokeCertificate(t.Context(), protocol.Hash{31: 1}))
}

// writeHistory puts a record in every table that a deployment without a vault normally uses,
// with a flush between two phases.
func (f *fixture) writeHistory(t *testing.T, d *protocoltest.Deployment, dataDir string) *host {
	h := startHost(t, d.Domain, dataDir)
	bondSigner := func() *protocol.Signer {
		signer := protocol.GenerateSigner()
		h.submitAll(t, d.SignBond(signer.Address()))
		return signer
	}
	honest, attacker := vanguard, bondSigner()
	h.submitAll(t, d.SignBond(honest.Address()))
	first := d.ComputeChild(d.GetGenesisClaim())
	first.Checkpoints[len(first.Checkpoints)-1] = firstRoot
	first.ID = protocol.ComputeClaimID(first.Parent, first.Checkpoints)
	second := d.ComputeChild(first)
	third, wrong := d.ComputeChild(second), d.GenerateFaultyChild(d.GetGenesisClaim())
	h.submitAll(t, d.SignSeal(1), d.SignProposal(attacker, wrong, 0), d.SignProposal(honest, first, 0))
	_, err := backup.Save(t.Context(), h.admin, f.getPath(staleBackup))
	require.NoError(t, err)
	h.submitAll(t, d.SignSeal(2), d.SignSeal(3), d.SignProposal(honest, second, 0), d.SignProposal(honest, third, 0),
		d.SignProposal(attacker, d.GenerateFaultyChild(second), 0), d.SignProposal(bondSigner(), wrong, 1),
		d.SignFaultProof(honest, first, wrong.ID), d.SignValidityProof(honest, first))
	writeRules(t, d, h)

	h = restartAndFlush(t, h, d.Domain, dataDir)
	rival := d.GenerateFaultyChild(second)
	h.submitAll(
		t,
		d.SignProposal(bondSigner(), d.GenerateFaultyChild(first), 0),
		d.SignValidityProof(honest, second),
		d.SignBond(
			attacker.Address(),
		),
		d.Sign(bondSigner(), protocol.Submission{Withdraw: &protocol.Withdraw{Version: 1}}),
		d.SignProposal(bondSigner(), rival, 0),
		d.SignProposal(bondSigner(), rival, 1),
	)
	writeJSON(
		t,
		f.getPath(continuationFile),
		[]*protocol.Submission{d.SignFaultProof(honest, third, rival.ID), d.SignValidityProof(honest, third)},
	)
	return h
}

// restartAndFlush waits for the flush that follows every start.
func restartAndFlush(t *testing.T, h *host, domain *protocol.Domain, dataDir string) *host {
	h.stop()
	listTables := func() []string {
		paths, _ := filepath.Glob(filepath.Join(dataDir, "*", "state", "*.sst"))
		return paths
	}
	before := listTables()
	h = startHost(t, domain, dataDir)
	require.Eventually(t, func() bool { return !slices.Equal(before, listTables()) }, time.Minute, 10*time.Millisecond)
	return h
}

func TestWriteFixture(t *testing.T) {
	t.Parallel()
	d, dataDir := protocoltest.NewDeployment(t, protocoltest.WithLatestRules, appointVanguard), t.TempDir()
	f := &fixture{path: t.TempDir(), domain: d.Domain}
	members := []replica.Member{
		{Name: replicaName, Address: "127.0.0.1:7545", Signer: backuptest.ReplicaSigner.Address()},
	}
	options := replica.BootstrapOptions{
		Domain:    d.Domain,
		ClusterID: protocol.Hash{1},
		Name:      replicaName,
		Members:   members,
	}
	require.NoError(t, replica.Bootstrap(dataDir, options))
	h := f.writeHistory(t, d, dataDir)
	_, err := backup.Save(t.Context(), h.admin, f.getPath(currentBackup))
	require.NoError(t, err)
	writeJSON(t, f.getPath(answersFile), h.readAnswers(t))
	require.NoError(t, config.SaveGenesis(f.getPath(genesisFile), d.Domain.Genesis))
	h.stop()
	require.NoError(t, os.CopyFS(f.getPath(dataDirectory), os.DirFS(dataDir)))

	checkFixture(t, f.path)
	if *fixtureName != "" && !t.Failed() {
		require.NoError(t, os.CopyFS(filepath.Join("testdata", *fixtureName), os.DirFS(f.path)))
	}
}

// The fixtures were written by released versions. Never regenerate one.
func TestReleasedFixtures(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/v*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

func checkFixture(t *testing.T, path string) {
	t.Run("open", func(t *testing.T) {
		f := copyFixture(t, path)
		backuptest.AdoptDirectory(t, f.getPath(dataDirectory))
		h := startHost(t, f.domain, f.getPath(dataDirectory))
		require.Equal(t, readJSON[answers](t, f.getPath(answersFile)), h.readAnswers(t))
		f.checkContinuation(t, h)
	})
	for _, source := range []string{dataDirectory, currentBackup} {
		t.Run("restore "+source, func(t *testing.T) {
			f := copyFixture(t, path)
			options := f.newOptions(source)
			// This record adds nothing. Without one, the restore's own pause would replace the fixture's.
			options.Records = []protocol.BridgeRecord{{
				GenesisHash: f.domain.GenesisHash, Releases: []protocol.ReleaseRecord{},
				Bridge: protocol.BridgeState{Version: 1},
			}}
			h := f.restoreAndStart(t, options)
			require.Equal(t, readJSON[answers](t, f.getPath(answersFile)).clearRestoredFields(),
				h.readAnswers(t).clearRestoredFields())
			f.checkContinuation(t, h)
		})
	}
}

func (f *fixture) newOptions(source string) backup.RestoreOptions {
	return backup.RestoreOptions{
		Domain: f.domain, SourcePath: f.getPath(source), OutputPath: f.getPath("restored"),
	}
}

func (f *fixture) restoreAndStart(t *testing.T, options backup.RestoreOptions) *host {
	_, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)
	return startHost(t, f.domain, filepath.Join(options.OutputPath, replicaName))
}

func (f *fixture) runAudit(t *testing.T, h *host) audit.Report {
	report, err := audit.Run(t.Context(), h, f.domain, []protocol.Address{backuptest.ReplicaSigner.Address()})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	return report
}

func (f *fixture) checkContinuation(t *testing.T, h *host) {
	h.submitAll(t, readJSON[[]*protocol.Submission](t, f.getPath(continuationFile))...)
	report := f.runAudit(t, h)
	require.EqualValues(t, 3, report.Summary.ResolvedEpoch)
	require.Empty(t, report.Unverified)
}
