package prover

import (
	"context"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/mirror"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// runSchedule feeds the schedule and starts a goroutine for each of its actions, until ctx ends.
func (p *prover) runSchedule(ctx context.Context) error {
	defer p.workers.Wait()
	tree := p.loadTree(ctx)
	if tree == nil {
		return nil
	}
	p.schedule = schedule.New(p.options, tree)
	eventCount := tree.EventCount
	p.workers.Go(func() { p.followEvents(ctx, eventCount) })
	for ctx.Err() == nil {
		view, chainChanged := p.Tracker.Watch()
		p.schedule.SetChain(view.Chain)
		p.schedule.SetCapacity(p.pool.getCapacity())
		p.startActions(ctx, p.schedule.Plan())
		p.status.Store(new(p.schedule.GetStatus()))
		select {
		case input := <-p.inputs:
			input()
			for range len(p.inputs) {
				(<-p.inputs)()
			}
		case <-chainChanged:
		case <-p.pool.capacityChanged:
		case <-ctx.Done():
		}
	}
	return nil
}

func (p *prover) sendInput(ctx context.Context, input func()) {
	select {
	case p.inputs <- input:
	case <-ctx.Done():
	}
}

// loadTree returns nil only when ctx ends.
func (p *prover) loadTree(ctx context.Context) *mirror.Tree {
	for backoff := new(agent.Backoff); ; backoff.Wait(ctx) {
		tree, err := mirror.Load(ctx, p.Arbiter)
		if err == nil || ctx.Err() != nil {
			return tree
		}
		p.Logger.Warn("loading the pending claims failed and will be retried", "error", err)
	}
}

// followEvents streams the events after eventCount, and loads the tree again whenever the stream has a gap.
func (p *prover) followEvents(ctx context.Context, eventCount protocol.Uint64) {
	for {
		for update, err := range p.Arbiter.StreamEvents(ctx, eventCount+1) {
			if err == nil {
				p.sendInput(ctx, func() { p.schedule.ApplyUpdate(update) })
			} else if ctx.Err() == nil {
				p.Logger.Warn("the event stream ended", "error", err)
			}
		}
		tree := p.loadTree(ctx)
		if tree == nil {
			return
		}
		eventCount = tree.EventCount
		p.sendInput(ctx, func() { p.schedule.ReplaceTree(tree) })
	}
}
