package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"arbiter/internal/harness/history"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// The faults in this file leave every agent running, and impair what it reads from: the replicas or the rollup nodes.

var errNoReadyAgent = errors.New("no proposer or prover is ready")

// getSafeDowntime returns a time for which all agents can fail, and still have most of a window to judge a claim.
func (c *cluster) getSafeDowntime() time.Duration { return c.window / 4 }

// requiresEndorsement reports whether a claim that no vanguard backs outlasts any fault.
func (i *injector) requiresEndorsement() bool {
	parameters := i.Domain.GetInitialParameters()
	return len(parameters.Vanguards) > 0 && int64(parameters.FallbackWindowMs) >= i.getTimeout().Milliseconds()
}

// waitForAnyAgent lets the agents work until the next fault. Another schedule may have stopped some of them.
func (i *injector) waitForAnyAgent() {
	i.waitUntil(func(ctx context.Context) error {
		isReady := func(agent *devnet.Process) bool { return agent.CheckReadiness(ctx) == nil }
		if !slices.ContainsFunc(i.listBondedAgents(), isReady) {
			return errNoReadyAgent
		}
		return nil
	})
	i.sleepBetween(time.Second, 2*time.Second)
}

// waitPastUnopposedClaimDeadline gives each new epoch one wrong claim and no other attacker, and waits until the window
// of such a claim has passed in arbiter time.
func (i *injector) waitPastUnopposedClaimDeadline() {
	i.isLoneAttack.Store(true)
	defer i.isLoneAttack.Store(false)
	duration := attackInterval + i.window + i.chooseDuration(maxWindowIncrease, time.Second)
	i.waitForArbiterTime(i.getSummary().NowMs + protocol.Uint64(duration.Milliseconds()))
}

// disableAgents makes every honest agent useless. If only an endorsement can resolve a claim soon, that lasts for
// longer than the window. Otherwise safety assumes that an agent acts within the window, so it lasts for a part of it.
func (i *injector) disableAgents(inject, heal func()) {
	i.sourceLock.Lock()
	endNoProver := i.beginPeriod(history.PeriodNoProver)
	inject()
	if i.requiresEndorsement() {
		i.waitPastUnopposedClaimDeadline()
	} else {
		i.sleepBetween(i.getSafeDowntime()/2, i.getSafeDowntime())
	}
	heal()
	endNoProver()
	i.sourceLock.Unlock()
	i.waitForAnyAgent()
}

func (i *injector) disconnectAgents() {
	blockLinks := func(isBlocked bool) {
		for _, voter := range i.replicas {
			for _, link := range voter.agentLinks {
				link.SetBlocked(isBlocked)
			}
		}
	}
	i.disableAgents(func() { blockLinks(true) }, func() { blockLinks(false) })
}

func (c *cluster) setRollupFaults(faults rollupproxy.Faults) {
	for _, node := range c.rollups {
		node.agentProxy.SetFaults(faults)
	}
}

func (c *cluster) clearRollupFaults() { c.setRollupFaults(rollupproxy.Faults{}) }

func (i *injector) refuseAllRollupCalls() {
	faults := choose(i.random, []rollupproxy.Faults{{IsSilent: true}, {CloseInterval: 1}})
	i.disableAgents(func() { i.setRollupFaults(faults) }, i.clearRollupFaults)
}

// reorganizeRollup shows the agents a safe fork that is never finalized, while the real chain is sealed.
func (i *injector) reorganizeRollup() {
	i.disableAgents(func() {
		// The fork must start after every block that an agent has seen as finalized.
		i.setRollupFaults(rollupproxy.Faults{IsSilent: true})
		forkBlock := i.getRollupHead() + i.Domain.BlocksPerEpoch*protocol.Uint64(attackInterval/i.epochInterval)/4
		i.setRollupFaults(rollupproxy.Faults{HidesEpochs: true, ForkBlock: forkBlock})
	}, i.clearRollupFaults)
}

// lieAboutRoots makes one node report wrong roots for the sealed inputs of new epochs. Every promise applies meanwhile.
func (i *injector) lieAboutRoots() {
	choose(i.random, i.rollups).agentProxy.SetFaults(rollupproxy.NewLie(i.getRollupHead()))
	i.waitPastUnopposedClaimDeadline()
	i.clearRollupFaults()
}

// degradeRollup applies faults that the agents must work around, for longer than the window even without vanguards.
// It calls getFaults repeatedly. If mayDelayAgents is set, only the promises of safety apply meanwhile.
func (i *injector) degradeRollup(mayDelayAgents bool, getFaults func() rollupproxy.Faults) {
	i.sourceLock.Lock()
	if mayDelayAgents {
		endNoProver := i.beginPeriod(history.PeriodNoProver)
		defer i.waitForAnyAgent()
		defer endNoProver()
	}
	ctx, cancel := context.WithCancel(i.ctx)
	var updater sync.WaitGroup
	updater.Go(func() {
		for ctx.Err() == nil {
			i.setRollupFaults(getFaults())
			service.Sleep(ctx, retryInterval)
		}
	})
	i.waitPastUnopposedClaimDeadline()
	cancel()
	updater.Wait()
	i.clearRollupFaults()
	i.sourceLock.Unlock()
}

// slowDownRollupCalls makes the outputs of one epoch take most of the epoch interval, so the agents lag.
func (i *injector) slowDownRollupCalls() {
	delay := i.chooseDuration(i.epochInterval/2, i.epochInterval) / segmentCount
	faults := rollupproxy.Faults{HidesEpochs: true, OutputDelay: delay}
	i.degradeRollup(true, func() rollupproxy.Faults { return faults })
}

func (i *injector) refuseRollupMethod() {
	i.degradeRollup(false, func() rollupproxy.Faults { return rollupproxy.Faults{ForbidsEpochs: true} })
}

func (i *injector) limitRollupBatches() {
	faults := rollupproxy.Faults{HidesEpochs: true, MaxBatchSize: 1 + i.random.IntN(segmentCount-1)}
	i.degradeRollup(false, func() rollupproxy.Faults { return faults })
}

// pruneRollupState retains fewer epochs than are pending. A prover that restarts meanwhile can't judge the older ones.
func (i *injector) pruneRollupState() {
	retainedCount := protocol.Uint64(i.window * 2 / 3 / i.epochInterval)
	i.degradeRollup(true, func() rollupproxy.Faults {
		lastPruned := max(i.getLastEvent(protocol.EventSealed).Epoch, retainedCount) - retainedCount
		return rollupproxy.Faults{HidesEpochs: true, FirstRetainedBlock: i.Domain.EpochEndBlock(lastPruned)}
	})
}
