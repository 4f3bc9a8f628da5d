package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/internal/timeline"
	"arbiter/protocol"
)

const (
	// injectedOutage is far above the other delays of an epoch, also on a busy machine.
	injectedOutage = 8 * time.Second
	// attackedSegmentCount proofs take that many seconds in one slot.
	attackedSegmentCount = 12
)

func newTimelineOptions() deployment.Options {
	options := newQuickOptions()
	options.Genesis.BlocksPerEpoch, options.Genesis.BlocksPerSegment = 10*attackedSegmentCount, 10
	options.Rollup.EpochInterval = config.Duration(2 * time.Second)
	options.Executor.Slots, options.Executor.ProofCost = 1, config.Duration(time.Second)
	return options
}

// newProvingOptions has one replica, so that the executor's slot gets a whole core.
func newProvingOptions() deployment.Options {
	options := newTimelineOptions()
	options.Counts[deployment.Node] = 1
	return options
}

var timelineServices = []deployment.Service{
	deployment.Node, deployment.Rollup, deployment.Executor, deployment.Prover, deployment.Bridge,
}

func readRoute[T any](h *harness, url string) (result T, err error) {
	err = fetchJSON(h.ctx, http.DefaultClient, http.MethodGet, url, http.NoBody, &result)
	return result, err
}

// waitForRoute waits until each running replica gives an expected answer, and returns that of the first.
func waitForRoute[T any](h *harness, path string, isExpected func(T) bool) (result T) {
	h.t.Helper()
	for _, node := range slices.Backward(h.GetProcesses(deployment.Node)) {
		if !node.IsRunning() {
			continue
		}
		url := node.GetRPCURL() + path
		require.NoError(h.t, service.WaitUntil(h.ctx, 100*time.Millisecond, func() (err error) {
			if result, err = readRoute[T](h, url); err == nil && !isExpected(result) {
				err = fmt.Errorf("%s is %.2000s", url, fmt.Sprintf("%+v", result))
			}
			return err
		}))
	}
	return result
}

func getTimelinePath(epoch protocol.Uint64) string {
	return fmt.Sprint(timeline.TimelinesPath, "/", uint64(epoch))
}

// waitForOutage returns once each running replica has observed an outage for injectedOutage.
func (h *harness) waitForOutage(expected timeline.Service) {
	h.t.Helper()
	waitForRoute(h, timeline.OutagesPath, func(outages []timeline.Outage) bool {
		return slices.ContainsFunc(outages, func(o timeline.Outage) bool {
			return o.Service == expected && o.GetDurationMs() >= injectedOutage.Milliseconds()
		})
	})
}

// waitForPhase returns the first replica's timeline once each has seen the end of the phase.
func (h *harness) waitForPhase(epoch protocol.Uint64, name timeline.PhaseName) timeline.Timeline {
	h.t.Helper()
	return waitForRoute(h, getTimelinePath(epoch), func(t timeline.Timeline) bool {
		return slices.ContainsFunc(t.Phases, func(p timeline.Phase) bool { return p.Name == name && !p.IsOpen })
	})
}

// requireCause checks what the command and the dashboard say about an epoch whose phases have ended.
func (h *harness) requireCause(epoch protocol.Uint64, kind timeline.CauseKind, clause string) timeline.Timeline {
	h.t.Helper()
	argument := fmt.Sprint(uint64(epoch))
	text := runArbiter(h.t, "timeline", argument, "--network", h.Directory)
	h.t.Log(text)
	result := runClientCommand[timeline.Timeline](h, "timeline", argument)
	require.Equal(h.t, kind, result.Cause.Kind)
	require.Contains(h.t, result.CriticalPath, clause)
	require.Contains(h.t, text, clause)
	require.NotContains(h.t, text, deployment.Loopback)
	url := h.GetInstances(deployment.Node)[0].GetRPCURL() + timeline.TimelinesPath
	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		summaries, err := readRoute[[]timeline.Summary](h, url)
		require.NoError(t, err)
		index := slices.IndexFunc(summaries, func(s timeline.Summary) bool { return s.Epoch == uint64(epoch) })
		require.GreaterOrEqual(t, index, 0)
		require.Equal(t, kind, summaries[index].Cause.Kind)
	}, hangTimeout, 100*time.Millisecond)
	h.requireCauseOnPage(result, clause)
	return result
}

// attackNextEpoch posts a wrong claim for each segment of one epoch, and returns once that epoch has been paid.
func (h *harness) attackNextEpoch(genesis protocol.Summary) protocol.Uint64 {
	h.requireSettled(2)
	prover := h.GetProcesses(deployment.Prover)[0]
	prover.Signal(syscall.SIGSTOP) // So the epoch cannot resolve before the attack.
	epoch := h.getSummary().SealedEpoch + 1
	h.waitForEvent(protocol.EventSealed, epoch)
	epochs, err := h.rollup.GetCheckpoints(h.ctx, 1, int(epoch))
	require.NoError(h.t, err)
	chain := agent.NewChain(genesis)
	for _, checkpoints := range epochs {
		chain.AppendEpoch(checkpoints)
	}
	plan := adversary.Plan{
		Seed: adversary.NewSeed(1), Correct: chain.FindClaim(epoch),
		ChooseSegment: func(index int) int { return index },
		RootCounts:    slices.Repeat([]int{1}, attackedSegmentCount),
	}
	attackers := plan.SignAttackers(h.Domain)
	require.NoError(h.t, adversary.BondIdentities(h.ctx, h.Client, h.Custodian, adversary.ListIdentities(attackers)...))
	adversary.SendFlood(h.ctx, []adversary.Arbiter{h.Client}, attackers)
	prover.Signal(syscall.SIGCONT)
	h.waitForPhase(epoch, timeline.PhasePayment)
	waitForRoute(h, getTimelinePath(epoch), func(t timeline.Timeline) bool {
		return len(t.Proofs) == attackedSegmentCount
	})
	return epoch
}

// isStarved reports whether other processes have taken so much of the slot's core that it was truly a slow worker.
func isStarved(t timeline.Timeline) bool {
	var elapsedMs, cpuTimeMs int64
	for _, task := range t.Tasks {
		elapsedMs, cpuTimeMs = elapsedMs+task.EndUnixMs-task.DataUnixMs, cpuTimeMs+task.CPUTimeMs
	}
	return 3*cpuTimeMs < 2*elapsedMs
}

func TestTimelineBlamesTooFewSlots(t *testing.T) {
	h := startHarness(t, newProvingOptions(), deployment.Node)
	genesis := h.getSummary()
	require.NoError(t, h.Start(h.ctx, timelineServices...))
	epoch := h.attackNextEpoch(genesis)
	kind, clause := timeline.CauseTooFewSlots, "too few slots"
	if t := h.waitForPhase(epoch, timeline.PhasePayment); isStarved(t) && t.Cause.Kind == timeline.CauseSlowWorker {
		kind, clause = timeline.CauseSlowWorker, "executor-1"
	}
	result := h.requireCause(epoch, kind, clause)
	var names []timeline.PhaseName
	for _, phase := range result.Phases {
		names = append(names, phase.Name)
	}
	assert.Equal(t, []timeline.PhaseName{
		"blocks", "finalization", "seal", "proposal", "window", "proofs", "resolution", "certificate", "bridge", "hold",
		"payment",
	}, names)
	h.waitForPhase(epoch+1, timeline.PhasePayment)
	h.requireCause(epoch+1, timeline.CauseEarlierEpoch, fmt.Sprint("waited for epoch ", uint64(epoch)))
}

// throttleProcess lets a process run for a twentieth of the time, until the test ends.
func throttleProcess(t *testing.T, process *devnet.Process) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for service.Sleep(ctx, 10*time.Millisecond) {
			process.Signal(syscall.SIGSTOP)
			service.Sleep(ctx, 190*time.Millisecond)
			process.Signal(syscall.SIGCONT)
		}
	}()
	t.Cleanup(func() {
		cancel()
		<-done
	})
}

func TestTimelineBlamesASlowWorker(t *testing.T) {
	const slotCount = 12
	h := startHarness(t, newProvingOptions(), deployment.Node)
	genesis := h.getSummary()
	require.NoError(t, h.Start(h.ctx, timelineServices...))
	require.NoError(t, h.StartWorkers(h.ctx, 1, slotCount))
	fleet := waitForRoute(h, timeline.FleetPath, func(f timeline.Fleet) bool { return f.SlotCount == slotCount+1 })
	assert.Equal(t, []string{"executor-1", "worker-1"}, []string{fleet.Machines[0].Name, fleet.Machines[1].Name})
	throttleProcess(t, h.Workers[0])
	result := h.requireCause(h.attackNextEpoch(genesis), timeline.CauseSlowWorker, "worker-1")
	assert.Equal(t, "worker-1", result.Cause.Machine)
}

func TestTimelineBlamesARollupOutage(t *testing.T) {
	h := startHarness(t, newTimelineOptions(), timelineServices...)
	h.requireSettled(1)
	for _, process := range h.GetProcesses(deployment.Rollup) {
		process.Kill()
	}
	h.waitForOutage(timeline.ServiceRollup)
	epoch := h.getSummary().SealedEpoch + 1
	require.NoError(t, h.Start(h.ctx, deployment.Rollup))
	h.waitForPhase(epoch, timeline.PhasePayment)
	h.requireCause(epoch, timeline.CauseRollupOutage, "the rollup was down")
}

func TestTimelineBlamesALostMajority(t *testing.T) {
	h := startHarness(t, newTimelineOptions(), timelineServices...)
	h.requireSettled(1)
	nodes := h.GetProcesses(deployment.Node)
	nodes[1].Kill()
	nodes[2].Kill()
	h.waitForOutage(timeline.ServiceMajority)
	status, err := h.Client.SingleAttempt(0).GetStatus(h.ctx)
	require.NoError(t, err)
	epoch := status.SealedEpoch + 1
	require.NoError(t, h.Start(h.ctx, deployment.Node))
	h.waitForPhase(epoch, timeline.PhasePayment)
	before := h.requireCause(epoch, timeline.CauseLostMajority, "no majority without node-2 and node-3")
	assert.Equal(t, "node-1", before.Replica)

	// A replica that was down marks the gap.
	output := runArbiter(t, "timeline", fmt.Sprint(uint64(epoch)), "--rpc-url", nodes[1].GetRPCURL())
	assert.Contains(t, output, "node-2 was down or catching up")

	// The records outlast a restart.
	require.NoError(t, nodes[0].Stop())
	require.NoError(t, h.Start(h.ctx, deployment.Node))
	after := h.waitForPhase(epoch, timeline.PhasePayment)
	assert.Equal(t, before.Phases, after.Phases)
	assert.Equal(t, before.Cause, after.Cause)
}

func TestTimelineBlamesAStuckRelayer(t *testing.T) {
	h := startL1Harness(t, newTimelineOptions(), deployment.Node, deployment.Rollup, deployment.Proposer,
		deployment.Relayer)
	h.waitForPhase(1, timeline.PhaseL1)
	relayers := h.GetProcesses(deployment.Relayer)
	for _, process := range relayers {
		process.Signal(syscall.SIGSTOP)
	}
	h.waitForOutage(timeline.ServiceRelayer)
	progress, err := h.contracts.GetProgress(h.ctx, nil)
	require.NoError(t, err)
	for _, process := range relayers {
		process.Signal(syscall.SIGCONT)
	}
	epoch := protocol.Uint64(progress.NextEpoch)
	h.waitForPhase(epoch, timeline.PhaseL1)
	h.requireCause(epoch, timeline.CauseStuckRelayer, "no relayer")
}
