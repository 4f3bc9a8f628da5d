package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
)

func TestOnlyL1PauseAcceptsANodeWhoseLatestBlockIsOld(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup)
	url := l1test.StartProxy(t, h.L1.URL, func(request []byte, forward l1test.Handler) []byte {
		return l1test.ReplaceQuantity(forward(request), "timestamp", uint64(time.Now().Add(-time.Hour).Unix()))
	})
	signerKey := string(h.GetInstances(deployment.Node)[0].GetKey().Keystore)
	for _, arguments := range [][]string{
		{"audit"}, {"l1", "status"}, h.withAdminKey(deployment.L1OwnerKey, "apply"),
		h.withAdminKey(deployment.UserKey, "l1", "claim"),
		h.withAdminKey(deployment.UserKey, "l1", "signers", "--old-key", signerKey, "--new-key", signerKey),
	} {
		h.requireCommandFails("the L1 node lags", append(arguments, "--l1-url", url)...)
	}
	runClientCommand[any](h.harness, h.withAdminKey(deployment.GuardianKey, "l1", "pause", "--l1-url", url)...)
	require.True(t, runClientCommand[struct{ Paused bool }](h.harness, "l1", "status").Paused)
}
