package chaos

import (
	"time"

	"arbiter/internal/harness/history"
)

// maxLinkDelay gives the largest round trip that the default timeouts support, 80 ms.
const maxLinkDelay = 40 * time.Millisecond

// setBlocked blocks or unblocks the connections that sources dial to destinations, which carry the sources' messages.
func setBlocked(sources, destinations []*host, blocked bool) {
	for _, source := range sources {
		for _, destination := range destinations {
			if source != destination {
				source.links[destination.Name].SetBlocked(blocked)
			}
		}
	}
}

func setPartitioned(side, otherSide []*host, partitioned bool) {
	setBlocked(side, otherSide, partitioned)
	setBlocked(otherSide, side, partitioned)
}

func (i *injector) disconnectReplica(target *host) { setPartitioned([]*host{target}, i.replicas, true) }
func (i *injector) reconnectReplica(target *host)  { setPartitioned([]*host{target}, i.replicas, false) }

func (i *injector) healPartitions() {
	setBlocked(i.hosts, i.hosts, false)
	i.waitForRecovery()
}

// partitionMinority leaves the minority's clients connected, so agents must notice that their replica is cut off.
func (i *injector) partitionMinority() { i.isolateReplicas(i.chooseMinority()) }

func (i *injector) isolateReplicas(targets, others []*host) {
	setPartitioned(targets, others, true)
	endIsolated := i.beginPeriod(history.PeriodIsolated, targets...)
	i.sleepBetween(time.Second, time.Second)
	i.holdFault()
	endIsolated()
	i.healPartitions()
}

func (i *injector) partitionOneWay() {
	sources, destinations := i.chooseMinority()
	if i.random.IntN(2) == 0 {
		sources, destinations = destinations, sources
	}
	setBlocked(sources, destinations, true)
	i.holdFault()
	i.healPartitions()
}

// partitionOnePair separates two replicas that both still reach the others.
func (i *injector) partitionOnePair() {
	pair, _ := i.splitReplicas(2)
	setPartitioned(pair[:1], pair[1:], true)
	i.sleepBetween(0, time.Second)
	i.holdFault()
	i.healPartitions()
}

// delayLinks gives each link a delay of its own, usually for long enough that the replicas' estimates follow.
func (i *injector) delayLinks() {
	for _, maximum := range []time.Duration{maxLinkDelay, 0} {
		for _, source := range i.replicas {
			for _, destination := range i.replicas {
				if source != destination {
					source.links[destination.Name].SetDelay(i.chooseDuration(0, maximum))
				}
			}
		}
		i.sleepBetween(time.Second, 8*time.Second)
	}
}

// stepClocks moves each replica's wall clock to a random time within a day of the true time.
func (i *injector) stepClocks() {
	for _, target := range i.replicas {
		offset := i.chooseDuration(-24*time.Hour, 24*time.Hour)
		i.abortOnError(target.updateConditions(func(conditions *hostConditions) { conditions.ClockOffset = offset }))
	}
	i.sleepBetween(time.Second, 2*time.Second)
}
