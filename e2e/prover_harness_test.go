package e2e

import (
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const (
	rollupAPIKey       = "5ecre7a91key"
	validityJobsMetric = "arbiter_prover_validity_segments_started_total"
)

// withProofsOnly leaves the defence to the prover alone, and makes it independent of this machine's speed: there are
// no vanguards, and only a validity proof resolves an epoch before the test ends.
func withProofsOnly(options *deployment.Options) {
	options.Vanguards = config.NewAddressList()
	options.Genesis.Window = config.Duration(time.Hour)
	options.Executor.ProofCost = 0
}

func (d *dispute) editProver(edit func(*prover.Config)) {
	require.NoError(d.t, deployment.EditConfig(d.prover.Instance, edit))
}

// launchProver bonds and starts the first prover, and does not wait until it is ready.
func (d *dispute) launchProver(arguments ...string) {
	require.NoError(d.t, d.DepositBond(d.ctx, d.prover.Signer))
	d.prover.Command = append(d.prover.Command, arguments...)
	require.NoError(d.t, d.prover.Start())
}

func (d *dispute) startRollupProxy(faults rollupproxy.Faults) *rollupproxy.Proxy {
	proxy, err := rollupproxy.Listen(d.GetNetwork().RollupURL, &d.Domain.Genesis)
	require.NoError(d.t, err)
	d.t.Cleanup(proxy.Close)
	proxy.SetFaults(faults)
	return proxy
}

// routeRollup gives the stopped prover one rollup node for each setting of faults, at a URL with an API key.
func (d *dispute) routeRollup(faults ...rollupproxy.Faults) (proxies []*rollupproxy.Proxy) {
	var urls []string
	for _, setting := range faults {
		proxy := d.startRollupProxy(setting)
		proxies = append(proxies, proxy)
		urls = append(urls, proxy.URL+"/v2/"+rollupAPIKey)
	}
	d.editProver(func(c *prover.Config) {
		c.RollupURL = urls[0]
		c.RollupURLs = urls[1:]
	})
	return proxies
}

// waitForProverError waits until the prover is not ready for a cause, and returns its answer.
func (d *dispute) waitForProverError(cause string) (message string) {
	d.t.Helper()
	d.waitUntil(func() bool {
		if err := d.prover.CheckReadiness(d.ctx); err != nil {
			message = err.Error()
		}
		return strings.Contains(message, cause)
	})
	return message
}

// waitForArbiterTime waits until durationMs of arbiter time have passed.
func (d *dispute) waitForArbiterTime(durationMs protocol.Uint64) {
	d.t.Helper()
	endMs := d.getSummary().NowMs + durationMs
	d.waitUntil(func() bool { return d.getSummary().NowMs > endMs })
}
