package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
)

// The steps are those of "Free the old bonds" in docs/runbooks/wrong-root.md.
func TestRetiredDeploymentFreesTheBondsOfAnUnprovableDispute(t *testing.T) {
	options := newQuickOptions()
	options.Genesis.Window = config.Duration(time.Hour)
	d := drill{startHarness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer)}
	d.proposeWrongSibling(d.bondSigner())
	require.NoError(t, d.GetProcesses(deployment.Rollup)[0].Stop())
	proposer := d.loadKey(deployment.Proposer)
	require.Error(t, d.withdrawBond(proposer))

	d.submitFile(d.draftAndSign("draft", "--revoke", d.Domain.Sequencer.Hex(), "--compromised"))
	summary := d.getSummary()
	require.Zero(t, summary.PendingClaimCount)
	require.Equal(t, summary.ResolvedEpoch, summary.SealedEpoch, "no epoch accepts a proposal")
	require.NoError(t, d.withdrawBond(proposer))
}
