package dashboard_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/timeline"
	"arbiter/protocol"
)

const (
	startUnixMs = 1_800_000_000_000
	workerCount = 1000
	// hostileName has markup, a right-to-left override, and no space at which a line could break.
	hostileName = "<img/src=x><b>\u202eWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWW</b>"
)

var hostileNamePattern = regexp.QuoteMeta(strings.ReplaceAll(hostileName, "\u202e", "\ufffd"))

func newInterval(startMs, endMs int64) timeline.Interval {
	return timeline.Interval{StartUnixMs: startUnixMs + startMs, EndUnixMs: startUnixMs + endMs}
}

func getWorkerName(index int) string {
	if index == workerCount-1 {
		return hostileName
	}
	return fmt.Sprintf("worker-%03d", index)
}

// newLateTimeline returns an epoch with 50 proofs. The last task runs on hostileName at a tenth of a core.
func newLateTimeline(epoch uint64, taskCount int) timeline.Timeline {
	cause := timeline.Cause{Kind: timeline.CauseSlowWorker, Machine: hostileName, DurationMs: 18_000}
	late := timeline.Timeline{
		Summary: timeline.Summary{
			Epoch: epoch, DelayMs: 22_000, Cause: cause, IsComplete: true,
			CriticalPath: "Its tasks ran slowly on " + hostileName + ".",
		},
		Replica: "node-1",
		Phases: []timeline.Phase{
			{Name: timeline.PhaseSeal, Interval: newInterval(0, 4200), DelayMs: 4000},
			{Name: timeline.PhaseWindow, Interval: newInterval(4200, 30_000)},
			{Name: timeline.PhaseResolution, Interval: newInterval(30_000, 48_000), DelayMs: 18_000},
		},
		Causes:  []timeline.Cause{cause, {Kind: timeline.CauseRollupOutage, DurationMs: 4000}},
		Outages: []timeline.Outage{{Service: timeline.ServiceRollup, Interval: newInterval(-9000, 4000)}},
		Proofs:  make([]timeline.Proof, 50),
	}
	for index := range taskCount {
		startMs := startUnixMs + 8000 + int64(index*18_000/taskCount)
		task := timeline.Task{
			Segment: uint32(index * len(late.Proofs) / taskCount), Kind: "leaf", Outcome: "done", CPUTimeMs: 2000,
			Machine:     getWorkerName(index % (workerCount - 1)),
			ReadyUnixMs: startMs - 1000, StartUnixMs: startMs, DataUnixMs: startMs + 200, EndUnixMs: startMs + 2200,
		}
		if index == taskCount-1 {
			task.Machine, task.IsCritical, task.EndUnixMs = hostileName, true, task.DataUnixMs+20_000
		}
		proof := &late.Proofs[task.Segment]
		if proof.TaskCount == 0 {
			proof.Segment, proof.StartUnixMs = task.Segment, task.ReadyUnixMs
		}
		proof.TaskCount++
		proof.EndUnixMs = task.EndUnixMs
		late.Tasks = append(late.Tasks, task)
	}
	return late
}

func (p *page) serveTimeline(served timeline.Timeline) {
	path := fmt.Sprintf("%s/%d", timeline.TimelinesPath, served.Epoch)
	encoded, err := json.Marshal(served)
	require.NoError(p.T, err)
	p.proxy.overrideResult(path, json.RawMessage(encoded))
	served.Tasks = slices.DeleteFunc(slices.Clone(served.Tasks), func(task timeline.Task) bool {
		return !task.IsCritical
	})
	p.proxy.overrideResult(path+"?tasks=critical", served)
}

func (p *page) serveFleet(fleet timeline.Fleet) {
	p.proxy.overrideResult(timeline.FleetPath, fleet)
	fleet.Machines = []timeline.Machine{}
	p.proxy.overrideResult(timeline.FleetPath+"?machines=none", fleet)
}

// requireUsableAtEveryWidth also fails if a name was interpreted as markup.
func (p *page) requireUsableAtEveryWidth(screenshotName string) {
	p.T.Helper()
	for _, width := range []int64{320, 390, 700, 1280} {
		p.RunActions(chromedp.EmulateViewport(width, 1500))
		p.WaitForScript(`document.documentElement.scrollWidth <= innerWidth`, `true`) // The tree is laid out again.
		p.SaveScreenshot(fmt.Sprint(screenshotName, "-", width))
		p.requireNoOverflow()
	}
	require.Zero(p.T, p.countElements("b, main img, dialog img"))
	require.Less(p.T, p.countElements("*"), 1000)
}

func TestLateEpochShowsItsPhasesCauseProofsAndMachines(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 2)
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.serveTimeline(newLateTimeline(2, 10_000))
	name := hostileNamePattern

	p.clickElement(`#roots a[href="#epoch/2"]`)

	p.WaitForText("#cause", `^22s late: Slow worker Its tasks ran slowly on `+name+`\. .* 4.0s: Rollup outage$`)
	p.WaitForText("#details-body",
		`Seal \S+ 4.2s \(4.0s late\) Challenge window \S+ 26s Resolution \S+ 18s \(18s late\) Rollup down`)
	p.WaitForText("#details-body", `50 proofs, latest first .* Took Segment 49, 200 tasks .* leaf on `+name)
	// 10,000 tasks start within 18 s, and each waits or computes for 3.2 s.
	p.WaitForText("#details-body", `10,000 tasks 1,77\d at a time .* 1,000 machines, .* Speed `+name+` 1 2.0s 10% `)
	p.WaitForScript(`[...document.querySelectorAll('.track [data-style="delay"], .track [data-style="outage"]')]
		.map(({ style }) => style.left + " " + style.width)`, `^0.42% 8.33%,62.5% 37.5%,0% 8.33%$`)
	p.requireUsableAtEveryWidth("epoch")

	p.clickElement(`#details a[href="#tasks/2/49"]`)
	p.WaitForText("#details-body", `^Epoch 2 Segment 49 .* Page 1 of 8 Next Last`)
	p.clickElement(`#details a[href="#tasks/2/49/8"]`)
	p.WaitForText("#details-body", name+` \S+ 21s .* Page 8 of 8 Previous Whole timeline$`)
	p.requireUsableAtEveryWidth("tasks")
	p.openRoute("machines/2/999", `Page 40 of 40`)
	p.openRoute("proofs/2/2", `Segment 24, .* Segment 0, `)
	p.openRoute("timeline/3", `no record of epoch 3`)
	p.openRoute("timeline/x", `"x" is not an epoch number`)
}

func TestOpenTimelineIsUpdatedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{})
	p.proxy.overrideResult("arbiter_getSummary", protocol.Errorf(protocol.ReasonNoQuorum, "partitioned"))
	p.WaitForText("#alert", `^No quorum`)
	open := newLateTimeline(1, 100)
	open.IsComplete, open.Phases[2].IsOpen = false, true
	p.serveTimeline(open)

	p.openRoute("timeline/1", `^Epoch 1 22s late so far: .* Resolution ongoing .* 100 tasks`)

	p.serveTimeline(newLateTimeline(1, 200))
	p.WaitForText("#details-body", `^Epoch 1 22s late: .* 200 tasks`)
}

func TestChartOfDelaysLeadsToTheTimelineByKeyboard(t *testing.T) {
	t.Parallel()
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{})
	p.WaitForText("#delay-chart", `no record yet`)
	late := newLateTimeline(95, 100)
	var summaries []timeline.Summary
	for epoch := range uint64(100) {
		summaries = append(summaries,
			timeline.Summary{Epoch: epoch + 1, DelayMs: 1100, Cause: timeline.Cause{Kind: timeline.CauseNone}})
	}
	summaries[94] = late.Summary
	p.serveTimeline(late)
	p.proxy.overrideResult(timeline.TimelinesPath, summaries)

	p.WaitForText("#delay-chart", `^22s 1 of \d+ epochs late .* Epoch 100 .* Epoch 95 Slow worker`)
	p.WaitForScript(`[94, 95].map((epoch) => document.querySelector('.columns [href="#timeline/' + epoch + '"] div'))
		.map(({ dataset, style }) => dataset.style + " " + style.height)`, `^unfinished 5%,delay 100%$`)
	p.requireUsableAtEveryWidth("delays")

	evaluateScript[bool](p, `document.querySelector('a[href="#delays"]').focus(), true`)
	p.RunActions(chromedp.KeyEvent(kb.Tab), chromedp.KeyEvent(kb.Enter))
	p.WaitForText("#details-body", `^Epoch 95 22s late`)
	p.openRoute("delays/4", `Epoch 25 On time .* Epoch 1 On time`)
}

func TestFleetOfAThousandWorkers(t *testing.T) {
	t.Parallel()
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{})
	p.WaitForText("#fleet-summary", `knows no executor`)
	fleet := timeline.Fleet{
		TimeUnixMs: startUnixMs, BacklogCPUMs: 7_200_000, BacklogEndUnixMs: startUnixMs + 90_000,
		SlotCounts:    timeline.SlotCounts{SlotCount: 8008, ComputingCount: 5000, WaitingCount: 1000, IdleCount: 2008},
		ExecutorCount: 1, WorkerCount: workerCount, InactiveCount: 1,
		Machines: []timeline.Machine{{Name: "executor-1", IsExecutor: true, Speed: 1, State: timeline.StateActive}},
	}
	for index := range workerCount {
		fleet.Machines = append(fleet.Machines, timeline.Machine{
			Name: getWorkerName(index), Speed: 0.5, State: timeline.StateActive,
			SlotCounts: timeline.SlotCounts{SlotCount: 8, ComputingCount: 5, WaitingCount: 1, IdleCount: 2},
		})
	}
	fleet.Machines[workerCount].State = timeline.StatePenalized
	p.serveFleet(fleet)

	p.WaitForText("#fleet-summary", `^6,000 of 8,008 slots in use 5,000 computing 1,000 waiting .* 2,008 idle `+
		`Backlog 2h of CPU time Expected end in 1m 30s, at \S+ Machines 1 executor, 1,000 workers, 1 not active$`)
	p.clickElement(`a[href="#fleet"]`)
	p.WaitForText("#details-body", hostileNamePattern+
		` 5 / 1 / 2 Worker penalized executor-1 .* Executor 100% worker-000 .* Page 1 of 41 Next Last$`)
	p.requireUsableAtEveryWidth("fleet")

	fleet.BacklogEndUnixMs = 0
	p.serveFleet(fleet)
	p.WaitForText("#fleet-summary", `Expected end Unknown: no slot is active`)
}

// BenchmarkLoadTimeline measures the time from the start of a navigation to the frame that shows all tasks. It includes
// the page's files, but not the analysis in the replica.
func BenchmarkLoadTimeline(b *testing.B) {
	for _, taskCount := range []int{10_000, 50_000} {
		b.Run(fmt.Sprint("tasks=", taskCount), func(b *testing.B) {
			p := openPage(b, nodetest.StartChain(b).Replica, dashboard.Config{})
			p.serveTimeline(newLateTimeline(1, taskCount))
			var durationsMs []float64
			for b.Loop() {
				p.RunActions(chromedp.Navigate("about:blank"), chromedp.Navigate(p.proxy.URL+"/#timeline/1"))
				durationsMs = append(durationsMs, evaluateScript[float64](p, `(async () => {
					do await new Promise(requestAnimationFrame); while (!document.querySelector(".load"));
					await new Promise(requestAnimationFrame);
					return performance.now();
				})()`))
			}
			slices.Sort(durationsMs)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(durationsMs[len(durationsMs)/2], "median-ms")
			b.ReportMetric(slices.Max(durationsMs), "max-ms")
		})
	}
}
