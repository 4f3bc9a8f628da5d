package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"arbiter/internal/harness/history"
	"arbiter/internal/platform/service"
)

const (
	pollInterval  = 10 * time.Millisecond
	retryInterval = 100 * time.Millisecond
	// recoveryTimeout ends a run that cannot continue. The checker applies the stricter history.ResumeLimit.
	recoveryTimeout = 20 * time.Second
)

var (
	errNoProgress = errors.New("no new submission was acknowledged")
	errNoSnapshot = errors.New("no replica needed a snapshot after a downtime far beyond the log's retention")
)

// injector injects one fault at a time. A failed step ends the whole run, after which every wait returns at once,
// so a fault is written as a plain sequence of steps.
type injector struct {
	*workload
	ctx    context.Context //nolint:containedctx // An injector lasts for one call of runSchedule.
	abort  context.CancelCauseFunc
	random *rand.Rand
}

// runSchedule injects the faults in shuffled rounds. It completes the first round, and starts no later fault after end.
func (i *injector) runSchedule(faults []fault, end time.Time) {
	for round := 0; len(faults) > 0; round++ {
		for _, next := range shuffle(i.random, faults) {
			if i.ctx.Err() != nil || round > 0 && time.Now().After(end) {
				return
			}
			i.injectFault(next)
		}
	}
}

func (i *injector) injectFault(next fault) {
	lock := i.faultLock.RLocker()
	if next.isExclusive {
		lock = &i.faultLock
	}
	lock.Lock()
	defer lock.Unlock()
	i.logger.Info("injecting a fault", "at", i.recorder.Now(), "kind", next.kind)
	endFault := i.recorder.BeginPeriod(history.Period{Kind: history.PeriodFault, Fault: next.kind})
	next.inject(i)
	endFault()
}

func shuffle[T any](random *rand.Rand, items []T) []T {
	shuffled := slices.Clone(items)
	random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled
}

func choose[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (i *injector) abortOnError(err error) {
	if err != nil {
		i.abort(err)
	}
}

func (i *injector) chooseDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(i.random.Int64N(int64(maximum-minimum)+1))
}

func (i *injector) sleepBetween(minimum, maximum time.Duration) {
	service.Sleep(i.ctx, i.chooseDuration(minimum, maximum))
}

func (i *injector) beginPeriod(kind history.PeriodKind, targets ...*host) (end func()) {
	return i.recorder.BeginPeriod(history.Period{Kind: kind, Targets: listNames(targets)})
}

// getTimeout returns the limit of one wait, which another schedule's loss of the quorum can extend by a window.
func (i *injector) getTimeout() time.Duration { return max(recoveryTimeout, 4*i.window) }

// waitUntil polls check until it returns nil.
func (i *injector) waitUntil(check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(i.ctx, i.getTimeout())
	defer cancel()
	if err := service.WaitUntil(ctx, pollInterval, func() error { return check(ctx) }); err != nil {
		i.abort(fmt.Errorf("timeout after %s: %w", i.getTimeout(), err))
	}
}

// waitForResult polls get until it succeeds.
func waitForResult[T any](i *injector, get func(context.Context) (T, error)) (result T) {
	i.waitUntil(func(ctx context.Context) (err error) {
		result, err = get(ctx)
		return err
	})
	return result
}

// waitForProgress waits for the acknowledgement of a submission that is sent from now on. Calling it between any two
// changes keeps their delays from adding up.
func (i *injector) waitForProgress() {
	start := i.recorder.Now()
	i.waitUntil(func(context.Context) error {
		if time.Duration(i.acknowledgedSendTime.Load()) < start {
			return errNoProgress
		}
		return nil
	})
}

// waitForRecovery waits until every replica is intact again.
func (i *injector) waitForRecovery() {
	for _, target := range i.hosts {
		i.waitUntilReady(target.Process)
	}
	i.waitForProgress()
}

// orderReplicas shuffles the replicas, and moves the leader to the front in two calls of three.
func (i *injector) orderReplicas() []*host {
	ordered := shuffle(i.random, i.replicas)
	leaderIndex := slices.Index(ordered, i.findLeader(i.ctx))
	newIndex := choose(i.random, []int{0, 0, len(ordered) - 1})
	if leaderIndex >= 0 {
		ordered[newIndex], ordered[leaderIndex] = ordered[leaderIndex], ordered[newIndex]
	}
	return ordered
}

// splitReplicas chooses targetCount replicas.
func (i *injector) splitReplicas(targetCount int) (targets, others []*host) {
	ordered := i.orderReplicas()
	i.logger.Info("chose replicas", "at", i.recorder.Now(), "targets", listNames(ordered[:targetCount]))
	return ordered[:targetCount], ordered[targetCount:]
}

// chooseMinority chooses at least one replica, and fewer than half.
func (i *injector) chooseMinority() (targets, others []*host) {
	return i.splitReplicas(1 + i.random.IntN(len(i.replicas)/2))
}

func (i *injector) applyToEach(targets []*host, steps ...func(*injector, *host)) {
	for _, step := range steps {
		for _, target := range targets {
			step(i, target)
		}
	}
}
