package chaos

import (
	"os"
	"slices"
	"time"

	"arbiter/internal/harness/history"
)

const maxAgentDowntime = 2 * time.Second

// waitForAgents requires every agent to be ready, and lets them work until the next fault.
func (i *injector) waitForAgents() {
	i.waitUntilReady(slices.Concat(i.executors, i.proposers, i.provers)...)
	i.sleepBetween(time.Second, 2*time.Second)
}

func (i *injector) crashProposer() {
	i.restartAll(i.proposers, maxAgentDowntime, nil)
	i.waitForAgents()
}

func (i *injector) crashProvers() { i.restartProvers(nil) }
func (i *injector) wipeProvers()  { i.restartProvers(os.RemoveAll) }

func (i *injector) restartProvers(changeData func(directory string) error) {
	if i.random.IntN(2) == 0 {
		i.restartAll(shuffle(i.random, i.provers)[:1], maxAgentDowntime, changeData)
	} else {
		endNoProver := i.beginPeriod(history.PeriodNoProver)
		i.restartAll(i.provers, i.window+time.Second, changeData)
		endNoProver()
	}
	i.waitForAgents()
}

func (i *injector) crashExecutor() {
	i.restartAll(shuffle(i.random, i.executors)[:1], i.window, nil)
	i.waitForAgents()
}

func (i *injector) pauseExecutor() {
	i.pauseProcess(choose(i.random, i.executors), 2*i.window)
	i.waitForAgents()
}
