package main

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/ops/governance"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

var onlyVanguard = protocol.Address{7}

// draftFixture runs governance draft against a replica in this process.
type draftFixture struct {
	*nodetest.Chain
	t *testing.T
}

func startDraftFixture(t *testing.T, ruleVersion protocol.Uint64) draftFixture {
	return draftFixture{nodetest.StartChain(t, func(genesis *protocol.Genesis) {
		genesis.RuleVersion, genesis.Vanguards = ruleVersion, []protocol.Address{onlyVanguard}
	}), t}
}

func (f draftFixture) runCommand(name string, arguments ...string) error {
	command := newRootCommand()
	command.Writer, command.ErrWriter = io.Discard, io.Discard
	prefix := []string{"arbiter", "governance", name, "--rpc-url", f.URL, "--timeout", "1m"}
	return command.Run(f.t.Context(), append(prefix, arguments...))
}

func (f draftFixture) signAndSubmitFile(path string) error {
	action, err := governance.LoadFile(path, f.Domain)
	require.NoError(f.t, err)
	require.NoError(f.t, governance.SignFile(f.t.Context(), path, f.Domain, action, f.Governor))
	return f.runCommand("submit", path)
}

// draftFiles returns the paths in the order of their actions.
func (f draftFixture) draftFiles(flags ...string) ([]string, error) {
	path := filepath.Join(f.t.TempDir(), "draft")
	if err := f.runCommand("draft", append([]string{"--output", path}, flags...)...); err != nil {
		return nil, err
	}
	followUpPaths, err := filepath.Glob(path + ".action-*.toml")
	return append([]string{path}, followUpPaths...), err
}

// submitDraft submits every drafted file.
func (f draftFixture) submitDraft(flags ...string) (fileCount int) {
	paths, err := f.draftFiles(flags...)
	require.NoError(f.t, err)
	for _, path := range paths {
		require.NoError(f.t, f.signAndSubmitFile(path))
	}
	return len(paths)
}

// listParameters returns the parameters in force, followed by those of each pending change.
func (f draftFixture) listParameters() []protocol.Parameters {
	cluster, err := governance.FetchCluster(f.t.Context(), f.Client)
	require.NoError(f.t, err)
	rules, err := tournament.ReplayGovernance(f.Domain, cluster.History, cluster.NowMs)
	require.NoError(f.t, err)
	list := []protocol.Parameters{rules.Parameters}
	for _, pending := range rules.PendingChanges {
		list = append(list, *pending.Change)
	}
	return list
}

func (f draftFixture) getFinalParameters() protocol.Parameters {
	list := f.listParameters()
	return list[len(list)-1]
}

func TestRevocationWithoutASuccessorKeepsAPendingChange(t *testing.T) {
	f := startDraftFixture(t, protocol.LatestRuleVersion)
	f.submitDraft("--bond", "2000wei")
	expected := f.getFinalParameters()
	for _, revoked := range []*protocol.Signer{f.Sequencer, f.Custodian, f.Executor} {
		f.submitDraft("--revoke", revoked.Address().Hex())
		require.Equal(t, protocol.NewAmount(2000), f.getFinalParameters().Bond)
	}

	successor := protocol.Address{9}
	f.submitDraft(
		"--sequencer", successor.Hex(), "--custodian", successor.Hex(), "--add-executors", successor.Hex())
	expected.Sequencer, expected.Custodian, expected.Executors = successor, successor, []protocol.Address{successor}
	require.Equal(t, expected, f.getFinalParameters())
}

func TestRevocationOfAPendingVanguardKeepsTheFallbackWindow(t *testing.T) {
	f := startDraftFixture(t, protocol.LatestRuleVersion)
	successor := protocol.Address{8}.Hex()
	f.submitDraft("--bond", "2000wei", "--vanguards", successor)
	f.submitDraft("--revoke", successor)
	require.Equal(t, protocol.NewAmount(2000), f.getFinalParameters().Bond)
	cluster, err := governance.FetchCluster(t.Context(), f.Client)
	require.NoError(t, err)
	for _, record := range cluster.History {
		require.False(t, record.WithoutVanguards)
	}
}

func TestRevokeOnlyRepeatsNoChange(t *testing.T) {
	f := startDraftFixture(t, protocol.LatestRuleVersion)
	f.submitDraft("--bond", "2000wei")
	f.submitDraft("--revoke", f.Guardian.Address().Hex(), "--revoke-only")
	f.submitDraft("--revoke", f.Sequencer.Address().Hex())
	require.Len(t, f.listParameters(), 1)
}

func TestAppointedKeyHasItsRoleWithoutInterruption(t *testing.T) {
	f := startDraftFixture(t, protocol.LatestRuleVersion)
	rotated, appointed := protocol.Address{2}, protocol.Address{3}
	f.submitDraft("--executors", rotated.Hex())
	f.submitDraft("--revoke", f.Executor.Address().Hex(), "--compromised", "--add-executors", appointed.Hex())
	for _, parameters := range f.listParameters() {
		require.Contains(t, parameters.Executors, appointed)
	}
	require.Equal(t, []protocol.Address{rotated, appointed}, f.getFinalParameters().Executors)
}

func TestDraftRefusesRuleVersion2(t *testing.T) {
	_, err := startDraftFixture(t, protocol.RuleVersion2).draftFiles("--revoke", onlyVanguard.Hex())
	require.ErrorContains(t, err, "the cluster is at rule version 2: upgrade its replicas first")
}

func TestSubmitRefusesAFollowUpWithoutItsPreviousAction(t *testing.T) {
	f := startDraftFixture(t, protocol.LatestRuleVersion)
	f.submitDraft("--executors", protocol.Address{2}.Hex())
	paths, err := f.draftFiles(
		"--revoke", f.Executor.Address().Hex(), "--compromised", "--add-executors", protocol.Address{3}.Hex())
	require.NoError(t, err)
	previousPath, cancellationPath := paths[len(paths)-2], paths[len(paths)-1]
	require.Error(t, f.signAndSubmitFile(cancellationPath))

	f.submitDraft("--revoke", protocol.Address{4}.Hex(), "--revoke-only")
	require.Error(t, f.signAndSubmitFile(previousPath))
	require.ErrorContains(t, f.signAndSubmitFile(cancellationPath), "previous_action")
	require.Len(t, f.listParameters(), 2, "the change stays pending")
}
