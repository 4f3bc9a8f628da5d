package agent

import (
	"context"
	"time"

	"arbiter/protocol"
)

// The client's hedge delay is a multiple of the last poll's latency, within these bounds. So a healthy cluster gets one
// attempt at any distance.
const (
	hedgeLatencyFactor = 4
	minHedgeDelay      = 100 * time.Millisecond
	maxHedgeDelay      = time.Second
)

func (a *Agent) getHedgeDelay() time.Duration {
	return min(max(hedgeLatencyFactor*time.Duration(a.pollLatency.Load()), minHedgeDelay), maxHedgeDelay)
}

func (a *Agent) getEpochs(ctx context.Context, firstEpoch protocol.Uint64, limit int) ([]protocol.Epoch, error) {
	page, err := a.Arbiter.GetEpochs(ctx, firstEpoch, limit)
	return page.Items, err
}

func (a *Agent) getClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error) {
	return a.Arbiter.GetClaim(ctx, id)
}

func (a *Agent) getRules(ctx context.Context) (protocol.Rules, error) {
	config, err := a.Arbiter.GetConfig(ctx)
	return config.Rules, err
}
