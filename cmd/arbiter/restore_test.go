package main

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/protocol"
)

func TestRestoreRefusesAFollowUpWithoutItsPreviousAction(t *testing.T) {
	governor := protocol.GenerateSigner()
	options := deployment.DefaultOptions()
	require.NoError(t, options.Governors.UnmarshalText([]byte(governor.Address().Hex())))
	d, err := deployment.Create(t.TempDir(), options)
	require.NoError(t, err)

	directory := t.TempDir()
	newRevocation := func(number protocol.Uint64, key protocol.Address) *protocol.Governance {
		return &protocol.Governance{Number: number, Revoke: &protocol.Revocation{Keys: []protocol.Address{key}}}
	}
	createSignedFile := func(name string, action *protocol.Governance) string {
		path := filepath.Join(directory, name)
		require.NoError(t, governance.CreateFile(path, d.Domain, action))
		require.NoError(t, governance.SignFile(t.Context(), path, d.Domain, action, governor))
		return path
	}
	previous, followUp := newRevocation(1, protocol.Address{1}), newRevocation(2, protocol.Address{2})
	followUpPaths, err := governance.CreateFollowUpFiles(
		filepath.Join(directory, "previous.toml"), d.Domain, previous, []*protocol.Governance{followUp})
	require.NoError(t, err)
	require.NoError(t, governance.SignFile(t.Context(), followUpPaths[0], d.Domain, followUp, governor))

	outputPath := filepath.Join(directory, "restored")
	restoreAfter := func(firstPath string) error {
		command := newRootCommand()
		command.Writer, command.ErrWriter = io.Discard, io.Discard
		return command.Run(t.Context(), []string{
			"arbiter", "restore", "--genesis", filepath.Join(d.Directory, "genesis.toml"), "--no-bridge",
			"--source", filepath.Join(d.Directory, "node-1", "data"), "--output", outputPath,
			"--governance", followUpPaths[0], "--governance", firstPath,
		})
	}
	otherPath := createSignedFile("other.toml", newRevocation(1, protocol.Address{3}))
	require.ErrorContains(t, restoreAfter(otherPath), "action 1 differs from previous_action")
	require.NoDirExists(t, outputPath)
	require.NoError(t, restoreAfter(createSignedFile("previous.toml", previous)))
}

func TestRestoreReportsThePauseThatItReplaces(t *testing.T) {
	require.Contains(t, restorePausedRecord(t, "suspected theft"), `bridges; earlier: suspected theft"`)
	require.Contains(t, restorePausedRecord(t, ""), `bridges; earlier: a pause without a note"`)
	require.Contains(t, restorePausedRecord(t, "records"), `bridges; earlier: records"`)
}

// restorePausedRecord returns the report of a restore from a record with a guardian's pause.
func restorePausedRecord(t *testing.T, note string) string {
	d, err := deployment.Create(t.TempDir(), deployment.DefaultOptions())
	require.NoError(t, err)
	// The signer is no bridge's, so the restore pauses for lack of a record.
	record, err := json.Marshal(protocol.BridgeRecord{
		GenesisHash: d.Domain.GenesisHash, Signer: protocol.Address{2},
		Bridge: protocol.BridgeState{Version: 2, Paused: true, PausedBy: protocol.Address{1}, Note: note},
	})
	require.NoError(t, err)
	recordPath := filepath.Join(t.TempDir(), "record.json")
	require.NoError(t, os.WriteFile(recordPath, record, 0o600))

	var output strings.Builder
	command := newRootCommand()
	command.Writer, command.ErrWriter = &output, io.Discard
	require.NoError(t, command.Run(t.Context(), []string{
		"arbiter", "restore", "--genesis", filepath.Join(d.Directory, "genesis.toml"), "--bridge", recordPath,
		"--source", filepath.Join(d.Directory, "node-1", "data"), "--output", filepath.Join(t.TempDir(), "restored"),
	}))
	return output.String()
}
