package prover

import (
	"context"
	"slices"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// runSchedule feeds the schedule and starts its actions, until ctx ends.
func (p *prover) runSchedule(ctx context.Context) error {
	defer p.workers.Wait()
	view, _ := p.Tracker.Watch()
	p.schedule = schedule.New(p.options, view)
	p.options.Receipts = nil
	rules := view.Rules
	for ctx.Err() == nil {
		view, viewChanged := p.Tracker.Watch()
		p.schedule.SetView(view)
		if view.Rules != rules {
			rules = view.Rules
			p.schedule.ReviewRules(p.pool.isReceiptUsable)
		}
		p.schedule.SetCapacity(p.pool.getCapacity())
		p.schedule.SetLeaderJobs(p.pool.getLeaderJobs())
		p.startActions(ctx, p.schedule.Plan())
		p.status.Store(new(p.schedule.GetStatus()))
		select {
		case input := <-p.inputs:
			input()
			for range len(p.inputs) {
				(<-p.inputs)()
			}
		case <-p.endedJobs.Ready():
			p.finishJobs()
		case <-viewChanged:
		case <-p.pool.changed:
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

// offerInput drops an observation if the schedule is behind. The schedule notices the gap and reads what it missed.
func (p *prover) offerInput(input func()) {
	select {
	case p.inputs <- input:
	default:
	}
}

// ObserveSummary implements agent.Observer.
func (p *prover) ObserveSummary(summary protocol.Summary) {
	p.offerInput(func() { p.schedule.ObserveSummary(summary) })
}

// ObserveEvents implements agent.Observer.
func (p *prover) ObserveEvents(events []protocol.Event) {
	isOwnElimination := func(event protocol.Event) bool {
		return event.Kind == protocol.EventEliminated && event.Account == p.Signer.Address()
	}
	if slices.ContainsFunc(events, isOwnElimination) {
		// The guard must not rely on claims that the prover no longer backs. The audit would notice that later.
		p.Tracker.Reset()
	}
	p.offerInput(func() { p.schedule.ObserveEvents(events) })
}
