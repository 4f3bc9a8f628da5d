package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

func TestOnlyL1PauseAcceptsANodeWhoseLatestBlockIsOld(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup)
	url := startLaggingProxy(t, h.L1.URL)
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

func TestApplyRemovesAStolenVoterWhileTheL1NodeLags(t *testing.T) {
	o, _ := installL1Deployment(t)
	url := startLaggingProxy(t, strings.TrimPrefix(o.environment[0], "ARBITER_L1_URL="))
	o.destroyHost("127.0.0.3")
	steps := o.runCommand("init --dir . --replace-host 127.0.0.3=127.0.0.5 --compromised")
	preparation, remainder, hasApply := strings.Cut(steps, "arbiter apply")
	require.True(t, hasApply, steps)
	o.runSteps(preparation)
	arguments, _, _ := strings.Cut(remainder, "\n")

	output, err := o.newCommand("apply" + arguments + " --l1-url " + url).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the L1 node lags")
	require.Contains(t, string(output), "node-4 must run and catch up", "apply has requested no member change")
	o.waitUntil(func() bool {
		status, err := o.Client.GetStatus(o.ctx)
		isStolen := func(member protocol.Member) bool { return member.Name == "node-2" }
		return err == nil && !slices.ContainsFunc(status.Members, isStolen)
	})
	require.NotContains(t, string(output), "deposited")
	require.Contains(t, o.runCommand("apply"+arguments), "updated the portal's pausers")
}

// startLaggingProxy returns the URL of a proxy to nodeURL whose blocks are an hour old.
func startLaggingProxy(t *testing.T, nodeURL string) string {
	return l1test.StartProxy(t, nodeURL, func(request []byte, forward l1test.Handler) []byte {
		return l1test.ReplaceQuantity(forward(request), "timestamp", uint64(time.Now().Add(-time.Hour).Unix()))
	})
}
