package agent

import (
	"context"
	"time"

	"arbiter/client"
	"arbiter/protocol"
)

// The delay before each further attempt of Hedge is a multiple of the last poll's latency, within these bounds.
// So a healthy cluster gets one attempt at any distance.
const (
	hedgeLatencyFactor = 4
	minHedgeDelay      = 100 * time.Millisecond
	maxHedgeDelay      = time.Second
)

// Hedge makes an idempotent call through Agent.Arbiter, which retries it and decides a failure. While that has not
// returned, it also makes one attempt on each replica in turn, because a replica can pass the client's liveness checks
// and still delay the call. The first success wins. workTime is how much longer than a poll the call should take.
func Hedge[T any](
	ctx context.Context, a *Agent, workTime time.Duration, call func(context.Context, *client.Client) (T, error),
) (T, error) {
	if len(a.replicas) == 1 {
		return call(ctx, a.Arbiter)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		result T
		err    error
	}
	outcomes := make(chan outcome, 1+len(a.replicas))
	go func() {
		result, err := call(ctx, a.Arbiter)
		outcomes <- outcome{result: result, err: err}
	}()
	delay := workTime + min(max(hedgeLatencyFactor*time.Duration(a.pollLatency.Load()), minHedgeDelay), maxHedgeDelay)
	var timers []*time.Timer
	for attempt := 1; attempt <= len(a.replicas); attempt++ {
		// Agent.Arbiter most likely uses the first replica, so that one comes last.
		replica := a.replicas[attempt%len(a.replicas)]
		timers = append(timers, time.AfterFunc(time.Duration(attempt)*delay, func() {
			result, err := call(ctx, replica)
			if err == nil {
				outcomes <- outcome{result: result}
			}
		}))
	}
	first := <-outcomes
	for _, timer := range timers {
		timer.Stop()
	}
	return first.result, first.err
}

// GetSummary is the hedged form of the client's method.
func (a *Agent) GetSummary(ctx context.Context) (protocol.Summary, error) {
	return Hedge(ctx, a, 0, func(ctx context.Context, arbiter *client.Client) (protocol.Summary, error) {
		return arbiter.GetSummary(ctx)
	})
}

func (a *Agent) getEpochs(ctx context.Context, firstEpoch protocol.Uint64, limit int) ([]protocol.Epoch, error) {
	return Hedge(ctx, a, 0, func(ctx context.Context, arbiter *client.Client) ([]protocol.Epoch, error) {
		page, err := arbiter.GetEpochs(ctx, firstEpoch, limit)
		return page.Items, err
	})
}

func (a *Agent) getClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error) {
	return Hedge(ctx, a, 0, func(ctx context.Context, arbiter *client.Client) (*protocol.Claim, error) {
		return arbiter.GetClaim(ctx, id)
	})
}

func (a *Agent) getRules(ctx context.Context) (protocol.Rules, error) {
	return Hedge(ctx, a, 0, func(ctx context.Context, arbiter *client.Client) (protocol.Rules, error) {
		config, err := arbiter.GetConfig(ctx)
		return config.Rules, err
	})
}
