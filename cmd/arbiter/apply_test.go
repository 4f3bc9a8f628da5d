package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/protocol"
)

func TestCommandThatHasSubmittedAnActionFailsOnlyWithOutcomeUnknown(t *testing.T) {
	governor := protocol.GenerateSigner()
	options := deployment.DefaultOptions()
	require.NoError(t, options.Governors.UnmarshalText([]byte(governor.Address().Hex())))
	d, err := deployment.Create(t.TempDir(), options)
	require.NoError(t, err)
	server := nodetest.Start(t, d.Domain)
	runCommand := func(arguments ...string) error {
		command := newRootCommand()
		command.Writer, command.ErrWriter = io.Discard, io.Discard
		return command.Run(t.Context(), append(arguments, "--network", d.Directory, "--rpc-url", server.URL))
	}
	path := filepath.Join(t.TempDir(), "action.toml")
	action := &protocol.Governance{Number: 1, Revoke: &protocol.Revocation{Keys: []protocol.Address{{1}}}}
	require.NoError(t, governance.CreateFile(path, d.Domain, action))
	require.NoError(t, governance.SignFile(t.Context(), path, d.Domain, action, governor))

	// The server's signers differ from the deployment's, so apply refuses every step after the action.
	err = runCommand("arbiter", "apply")
	require.ErrorContains(t, err, "have not approved the deployment's signers")
	require.Empty(t, protocol.GetReason(err))
	err = runCommand("arbiter", "apply", path)
	require.ErrorContains(t, err, "have not approved the deployment's signers")
	require.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(err))

	require.NoError(t, os.WriteFile(filepath.Join(d.Directory, "deployment.json"), []byte("damaged"), 0o600))
	err = runCommand("arbiter", "governance", "submit", path)
	require.ErrorContains(t, err, "action 1 was accepted")
	require.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(err))
}
