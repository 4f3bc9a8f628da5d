package dashboard_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/internal/timeline"
	"arbiter/protocol"
)

// recordTexts collects the text of selector's element after every change of the page. The result returns them.
func (p *page) recordTexts(selector string) (getTexts func() []string) {
	evaluateScript[bool](p, `(window.texts ??= {})[%[1]q] = new Set(),
		new MutationObserver(() => texts[%[1]q].add(document.querySelector(%[1]q).innerText))
			.observe(document.body, { subtree: true, childList: true, characterData: true }), true`, selector)
	return func() []string { return evaluateScript[[]string](p, `[...texts[%q]]`, selector) }
}

func TestUnpaidWithdrawalStaysCurrentOnASlowLink(t *testing.T) {
	for _, latencyMs := range []int64{200, 560} {
		t.Run(fmt.Sprint(latencyMs), func(t *testing.T) {
			t.Parallel()
			chain := nodetest.StartChain(t)
			chain.ResolveEpochs(t, 1)
			withdrawal := opstack.Withdrawal{Target: user, Value: protocol.NewAmount(5e17)}
			transactionHash := nodetest.GenerateHash()
			services := startFaultProxy(t, "")
			services.overrideResult("rollup_getWithdrawal", map[string]any{"transactionHash": transactionHash})
			services.overrideResult("eth_getTransactionReceipt", nil)
			services.overrideResult("bridge_getRelease", nil)
			services.overrideResult("bridge_getStatus", bridge.Status{HoldMs: 3_600_000})
			urls := []string{services.URL}
			p := openPage(t, chain.Replica, dashboard.Config{BridgeURLs: urls, RollupURLs: urls})
			p.proxy.overrideResult("/lookup/receipt/"+transactionHash.Hex(),
				map[string]any{"blockNumber": "0x7", "logs": []any{withdrawal.NewLog()}})
			p.proxy.latencyMs.Store(latencyMs)
			p.RunActions(chromedp.Navigate(p.proxy.URL))
			getTexts := p.recordTexts("body")
			p.submitSearch(withdrawal.Hash().Hex(), `Withdrawal`)

			for minutes := protocol.Uint64(30); minutes > 27; minutes-- {
				services.overrideResult("bridge_getRoot", bridge.HeldRoot{HoldLeftMs: minutes * 60_000})
				p.WaitForText("#results", fmt.Sprintf("Claimable in %dm", minutes))
			}

			for _, text := range getTexts() {
				require.NotRegexp(t, `Not current|Unreachable`, text)
			}
			p.proxy.isSilent.Store(true)
			p.WaitForText("#results", `^Not current`)
		})
	}
}

// suspendPage hides the page for a minute of its own wall clock, and shows it again.
func (p *page) suspendPage() {
	evaluateScript[bool](p, `(() => {
		const readTime = Date.now;
		for (const isHidden of [true, false]) {
			Object.defineProperty(document, "hidden", { value: isHidden, configurable: true });
			document.dispatchEvent(new Event("visibilitychange"));
			Date.now = () => readTime() + 60_000;
		}
		return true;
	})()`)
}

func TestHiddenTabIsUpdatedWithoutAnAlert(t *testing.T) {
	chain := nodetest.StartChain(t)
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.submitSearch("block 7", `Not sealed yet`)
	getTexts := p.recordTexts("body")
	p.proxy.latencyMs.Store(300)

	p.suspendPage()

	p.WaitForScript(`[...texts.body].some((text) => !text.includes("Live"))`, `true`)
	p.WaitForText("body:not(.stale) #connection", `^Live$`)
	p.WaitForText("#results", `^Block 7`)
	for _, text := range getTexts() {
		require.NotRegexp(t, `Not current|Unreachable`, text)
	}
	p.proxy.isSilent.Store(true)
	p.suspendPage()
	p.WaitForText(".stale #alert", `^Unreachable`)
	p.WaitForText("#results", `^Not current`)
}

func TestOutageOfTheRollupOrTheExecutorsHasANotice(t *testing.T) {
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{})
	p.WaitForText("#connection", `^Live$`)
	interval := timeline.Interval{StartUnixMs: 1000, EndUnixMs: 41_000, IsOpen: true}
	executor := timeline.Outage{Service: timeline.ServiceExecutor, Machine: "executor-2", Interval: interval}
	for pattern, outages := range map[string][]timeline.Outage{
		`^Rollup down .* 40s`:                 {{Service: timeline.ServiceRollup, Interval: interval}},
		`^Executors down .* 40s[^:]*$`:        {{Service: timeline.ServiceExecutors, Interval: interval}, executor},
		`^Executor unreachable .*executor-2$`: {executor},
	} {
		p.proxy.overrideResult(timeline.OutagesPath, outages)
		p.WaitForText("#notices", pattern)
		p.WaitForText("#connection", `^Degraded$`)
	}
	p.proxy.overrideResult(timeline.OutagesPath, []timeline.Outage{})
	p.WaitForText("#connection", `^Live$`)
}

func TestOverdueDisputeHasANotice(t *testing.T) {
	chain := nodetest.StartChain(t)
	proposeEpochs(t, chain, 1)
	proposeFaultyClaims(t, chain, chain.Head, 1)
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.WaitForText("#connection", `^Live$`)
	summary, err := chain.Client.GetSummary(t.Context())
	require.NoError(t, err)

	summary.NowMs += 3_600_000 + 600_000
	p.proxy.overrideResult("arbiter_getSummary", summary)

	p.WaitForText("#notices", `^Dispute overdue Epoch 1 .* 10m`)
	p.WaitForText("#connection", `^Degraded$`)
}

func TestCauseOfAMissingCertificateShowsNoAddress(t *testing.T) {
	chain := nodetest.StartChain(t)
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.proxy.overrideResult("arbiter_getStatus", protocol.Status{
		RootCheck: protocol.RootCheck{Problem: "https://rollup.internal:7403: connection refused"},
	})
	p.WaitForText("#replicas", `unknown`)
	p.proxy.overrideResult("arbiter_getRoot", protocol.Errorf(protocol.ReasonNoQuorum, "no certificate"))

	p.WaitForText("#notices", `^Root not certified .* rollup node`)
	require.NotContains(t, evaluateScript[string](p, `document.body.innerHTML`), "rollup.internal")
}
