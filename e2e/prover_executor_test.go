package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover"
	"arbiter/internal/executor"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
)

func TestJobOutlastsJobTimeoutWhileItAdvances(t *testing.T) {
	d := startDispute(t, withProofsOnly, func(options *deployment.Options) {
		options.Executor.ProofCost = config.Duration(1500 * time.Millisecond)
	})
	d.editProver(func(c *prover.Config) { c.JobTimeout = config.Duration(time.Second) })
	d.startServices(deployment.Executor, deployment.Prover)
	d.sealEpoch()
	d.postWrongClaims(1, 3)
	d.waitForMetric("arbiter_prover_eliminations_total", 1)
}

func TestExecutorWithASilentRollupNodeHoldsNoJob(t *testing.T) {
	d := startDispute(t, withProofsOnly, withInstanceCount(deployment.Executor, 2))
	silent := d.startRollupProxy(rollupproxy.Faults{IsSilent: true})
	require.NoError(t, deployment.EditConfig(d.executor.Instance, func(c *executor.Config) {
		c.RollupURL = silent.URL
		c.RollupURLs = nil
	}))
	require.NoError(t, d.executor.Start())
	d.startServices(deployment.Executor)
	d.launchProver("--validity")
	require.NoError(t, d.prover.WaitUntilReady(d.ctx))
	d.sealEpoch()
	d.requireSettlement(0)
}
