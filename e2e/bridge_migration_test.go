package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/protocol"
)

func TestBridgeOfTheFirstReleaseMigratesAndIsImported(t *testing.T) {
	governor := protocol.GenerateSigner()
	options := newQuickOptions()
	options.Bridge.WaitForClaims = true
	options.Genesis.RuleVersion = 0
	options.Bridge.Hold = 0
	options.Counts[deployment.Bridge] = 2
	options.Node.Governors = []protocol.Address{governor.Address()}
	options.Node.GovernorThreshold = 1
	h := startBridgeHarness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer)
	second := h.selectBridge(1)
	settings, err := os.ReadFile(h.process.GetConfigPath())
	require.NoError(t, err)
	settingsWithoutKey, _, _ := strings.Cut(string(settings), "[key]")
	oldSettings := regexp.MustCompile(`(?s)(rollup|peer)_urls = \[.*?\]|wait_for_claims = true`).
		ReplaceAllString(settingsWithoutKey, "")
	require.NoError(t, os.WriteFile(h.process.GetConfigPath(), []byte(oldSettings), 0o600))
	h.process.Command[0] = devnettest.GetRelease1Binary(t)
	h.restartBridge()
	identity := protocol.GenerateSigner()
	h.createPayout(identity, protocol.NewAmount(100))
	claims := h.prepareClaims(identity.Address(), 2)
	h.requireClaimOutcome(claims[0], "")

	h.process.Command[0] = devnettest.GetBinary(t)
	h.restartBridge()
	h.requireClaimOutcome(claims[0], bridge.ReasonAlreadyReleased)
	h.requireClaimOutcome(claims[1], protocol.ReasonRecordIncomplete)

	var rules protocol.Config
	require.Eventually(t, func() bool {
		rules, err = h.Client.GetConfig(h.ctx)
		return err == nil && len(rules.Parameters.Governors) > 0
	}, hangTimeout, 20*time.Millisecond)
	rules.Parameters.Bridges = []protocol.Address{h.process.Signer, second.process.Signer}
	action := &protocol.Governance{Number: rules.GovernanceCount + 1, Change: &rules.Parameters}
	action.Signatures = []protocol.Signature{governor.SignDigest(h.Domain.HashGovernance(action))}
	_, err = h.Client.SignAndSubmit(h.ctx, governor, &protocol.Submission{Governance: action})
	require.NoError(t, err)
	second.restartBridge()
	second.waitForBridge(func(status bridge.Status) bool {
		return status.Epoch >= claims[1].Epoch && h.getSummary().PendingChangeCount == 0
	})
	second.requireClaimOutcome(claims[1], protocol.ReasonRecordIncomplete)
	require.Error(t, second.process.CheckReadiness(h.ctx))

	require.NoError(t, os.WriteFile(h.process.GetConfigPath(), settings, 0o600))
	require.NoError(t, h.process.Stop())
	key := h.process.GetKey()
	runClientCommand[map[string]int](h.harness, "bridge", "import", "--from-bridge", h.process.GetConfigPath(),
		"--keystore", string(key.Keystore), "--password-file", string(key.PasswordFile))
	h.restartBridge()
	require.NoError(t, second.process.WaitUntilReady(h.ctx))
	second.requireClaimOutcome(claims[0], bridge.ReasonAlreadyReleased)
	second.requireClaimOutcome(claims[1], "")
	require.NoError(t, h.process.WaitUntilReady(h.ctx))
	h.requireClaimOutcome(claims[1], bridge.ReasonAlreadyReleased)
	h.requireBridgeBalance(identity.Address(), protocol.NewAmount(102))
	second.requireBridgeBalance(identity.Address(), protocol.NewAmount(101)) // An import pays nothing.
}
