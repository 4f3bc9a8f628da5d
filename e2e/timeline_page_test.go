package e2e

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/browsertest"
	"arbiter/internal/timeline"
)

var causeTitles = map[timeline.CauseKind]string{
	timeline.CauseSlowWorker: "Slow worker", timeline.CauseTooFewSlots: "Too few slots",
	timeline.CauseRollupOutage: "Rollup outage", timeline.CauseLostMajority: "Lost majority",
	timeline.CauseStuckRelayer: "Stuck relayer", timeline.CauseEarlierEpoch: "Earlier epoch",
	timeline.CauseSealer: "Late seal", timeline.CauseStuckFinalizer: "Stuck finalizer",
}

func (h *harness) getDashboardURL() string { return h.GetInstances(deployment.Node)[0].GetRPCURL() }

func requireNoAddress(page *browsertest.Page) {
	page.WaitForScript(fmt.Sprintf("document.body.innerHTML.includes(%q)", deployment.Loopback), `^false$`)
}

// requireCauseOnPage checks the dashboard's list of delays and its view of the epoch. It is a subtest, so that the
// browser ends with it, and a machine without one skips nothing else.
func (h *harness) requireCauseOnPage(expected timeline.Timeline, clause string) {
	h.t.Run("page", func(t *testing.T) {
		title := causeTitles[expected.Cause.Kind]
		page := browsertest.OpenPage(t, fmt.Sprint(h.getDashboardURL(), "/#epoch/", expected.Epoch))
		page.WaitForText("#cause", fmt.Sprintf(`late( so far)?: %s Epoch %d .*%s`,
			title, expected.Epoch, regexp.QuoteMeta(clause)))
		page.WaitForText("#details-body", `Phases .* Took .* \([^)]+ late\) .*Expected Delay Outage`)
		if len(expected.Proofs) > 0 {
			page.WaitForText("#details-body", `machines?, slowest first .*executor-1`)
		}
		requireNoAddress(page)
		page.SaveScreenshot("epoch")
		page.RunActions(chromedp.Navigate("about:blank"), chromedp.Navigate(h.getDashboardURL()+"/#delays"))
		page.WaitForScript(fmt.Sprintf(pageToEpochScript, expected.Epoch),
			fmt.Sprintf(`Epoch %d %s`, expected.Epoch, title))
	})
}

// pageToEpochScript returns the text of the list of delays, and opens its next page if this one lacks an epoch. Each
// new epoch moves the earlier ones toward the later pages.
const pageToEpochScript = `(() => {
	const list = document.querySelector("#details-body"), text = list.innerText.replace(/\s+/g, " ");
	if (!text.includes("Epoch %d ")) [...list.querySelectorAll("a")].find((link) => link.text === "Next")?.click();
	return text;
})()`

func TestDashboardReportsADeadRollupAndPausedExecutors(t *testing.T) {
	h := startHarness(t, newTimelineOptions(), timelineServices...)
	h.requireSettled(1)
	page := browsertest.OpenPage(t, h.getDashboardURL())
	page.WaitForText("#connection", `^Live$`)
	page.WaitForText("#fleet-summary", `of 1 slot in use .* 1 executor, 0 workers$`)

	executor := h.GetProcesses(deployment.Executor)[0]
	executor.Signal(syscall.SIGSTOP)
	page.WaitForText("#notices", `Executors down`)
	page.WaitForText("#connection", `^Degraded$`)
	executor.Signal(syscall.SIGCONT)
	page.WaitForText("#connection", `^Live$`)

	for _, process := range h.GetProcesses(deployment.Rollup) {
		process.Kill()
	}
	page.WaitForText("#notices", `Rollup down`)
	page.WaitForText("#connection", `^Degraded$`)
	page.WaitForText("#delay-chart", `Rollup outage Not finished`)
	requireNoAddress(page)
}
