package chaos

import (
	"os"
	"syscall"
	"time"

	"arbiter/internal/harness/history"
	"arbiter/internal/ops/devnet"
)

// The proposer and the provers never fail together, because safety assumes that one honest agent runs.

// maxRollupDowntime leaves the agents most of a challenge window in which to judge a claim.
const maxRollupDowntime = window / 4

// restartAgents kills processes at a random instant, and calls changeData, if set, before it starts each again.
func (i *injector) restartAgents(processes []*devnet.Process, maxDowntime time.Duration, changeData func(directory string) error) {
	for _, process := range processes {
		i.killProcess(process)
	}
	i.sleepBetween(0, maxDowntime)
	for _, process := range processes {
		if changeData != nil {
			i.abortOnError(changeData(process.GetDataDirectory()))
		}
		i.abortOnError(process.Start())
	}
	for _, process := range processes {
		i.waitUntilReady(process)
	}
}

func (i *injector) pauseAgent(process *devnet.Process, duration time.Duration) {
	process.Signal(syscall.SIGSTOP)
	i.sleepBetween(duration/2, duration)
	process.Signal(syscall.SIGCONT)
}

// waitForAgents requires every agent to be ready, and lets them work until the next fault.
func (i *injector) waitForAgents() {
	for _, process := range i.listAgents() {
		i.waitUntilReady(process)
	}
	i.sleepBetween(epochInterval, 2*epochInterval)
}

func (i *injector) crashProposer() {
	i.restartAgents(i.proposers, 2*epochInterval, nil)
	i.waitForAgents()
}

func (i *injector) crashProvers() { i.restartProvers(nil) }
func (i *injector) wipeProvers()  { i.restartProvers(os.RemoveAll) }

func (i *injector) restartProvers(changeData func(directory string) error) {
	if i.random.IntN(2) == 0 {
		i.restartAgents(shuffle(i.random, i.provers)[:1], 2*epochInterval, changeData)
	} else {
		endNoProver := i.beginPeriod(history.PeriodNoProver)
		i.restartAgents(i.provers, window+epochInterval, changeData)
		endNoProver()
	}
	i.waitForAgents()
}

func (i *injector) crashExecutor() {
	i.restartAgents(shuffle(i.random, i.executors)[:1], window, nil)
	i.waitForAgents()
}

func (i *injector) pauseExecutor() {
	i.pauseAgent(choose(i.random, i.executors), 2*window)
	i.waitForAgents()
}

func (i *injector) crashRollup() {
	endNoProver := i.beginPeriod(history.PeriodNoProver)
	i.restartAgents([]*devnet.Process{i.rollup}, maxRollupDowntime, nil)
	endNoProver()
	i.waitForAgents()
}

func (i *injector) pauseRollup() {
	endNoProver := i.beginPeriod(history.PeriodNoProver)
	i.pauseAgent(i.rollup, maxRollupDowntime)
	endNoProver()
	i.waitForAgents()
}
