package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Nobody signs the appointment of the first governors, so an attacker's replica can report a valid history that starts
// from its own keys. A draft repeats the list of governors, and the real ones would sign it.
func TestDraftAndApplyTrustOnlyTheFirstGovernorsOfTheNetworkFile(t *testing.T) {
	reported := []protocol.Address{protocol.GenerateSigner().Address()}
	options := newQuickOptions()
	options.Genesis.RuleVersion = 0
	options.Node.Governors = reported
	options.Node.GovernorThreshold = 1
	d := drill{startHarness(t, options, deployment.Node)}
	d.waitUntil("the governors are appointed", func() bool { return d.getSummary().GovernanceCount == 1 })
	pinGovernors := func(governors []protocol.Address) {
		network := d.GetNetwork()
		network.Governors = governors
		network.GovernorThreshold = uint64(len(governors))
		require.NoError(t, config.Save(d.GetNetworkPath(), "", network))
	}
	path := filepath.Join(t.TempDir(), "action.toml")
	draft := []string{"governance", "draft", "--max-extra-proposals", "7", "--network", d.Directory, "--output", path}
	for _, governors := range [][]protocol.Address{nil, {protocol.GenerateSigner().Address()}} {
		pinGovernors(governors)
		for _, arguments := range [][]string{draft, {"apply", "--network", d.Directory}} {
			require.Contains(t, runFailingArbiter(t, arguments...), "differ from the governance action 1")
		}
	}
	pinGovernors(reported)
	runArbiter(t, draft...)
}
