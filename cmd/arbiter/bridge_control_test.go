package main

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/urfave/cli/v3"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestBridgeControlThatHasActedFailsOnlyWithOutcomeUnknown(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	t.Chdir(t.TempDir())
	require.NoError(t, config.SaveGenesis("genesis.toml", chain.Domain.Genesis))
	require.NoError(t, os.WriteFile("deployment.json", []byte("damaged"), 0o600))
	for _, control := range []protocol.BridgeControl{
		{Action: protocol.BridgePause}, {Action: protocol.BridgeResume}, {Action: protocol.BridgeDeny, Epoch: 1},
	} {
		command := &cli.Command{Writer: io.Discard, Action: func(ctx context.Context, command *cli.Command) error {
			return controlBridge(ctx, command, chain.Client, chain.Guardian, control)
		}}
		controlError := command.Run(t.Context(), []string{"arbiter"})
		summary, err := chain.Client.GetSummary(t.Context())
		require.NoError(t, err)
		require.Equal(t, control.Action == protocol.BridgePause, summary.Bridge.Paused)
		require.Equal(t, control.Epoch, summary.Bridge.DeniedEpoch)
		require.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(controlError), "%v", controlError)
		require.NotContains(t, controlError.Error(), "repeat the command")
	}
}
