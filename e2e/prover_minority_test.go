package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
)

func TestProverWithOneWrongAndOneDeadNodeBacksTheCorrectClaim(t *testing.T) {
	d := startDispute(t, func(options *deployment.Options) {
		options.Vanguards = config.NewAddressList()
		options.Genesis.Window = config.Duration(24 * time.Second)
	})
	d.routeRollup(rollupproxy.NewLie(6), rollupproxy.Faults{}, rollupproxy.Faults{CloseInterval: 1})
	d.sealEpoch()
	d.startServices(deployment.Executor)
	d.launchProver()
	d.waitForProverError("can't be judged")
	d.postWrongClaims(1, 3)
	d.waitUntil(func() bool { return d.getSummary().Ledger.EliminatedCount == 1 })
	correct, err := d.Client.GetClaim(d.ctx, d.chain.FindClaim(1).ID)
	require.NoError(t, err)
	require.NotNil(t, correct)
	require.LessOrEqual(t, int(d.getSummary().PendingClaimCount), 1)
}
