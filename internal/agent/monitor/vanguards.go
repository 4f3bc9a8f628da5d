package monitor

import (
	"context"
	"fmt"
	"time"

	"arbiter/client"
	"arbiter/protocol"
)

// endorsementCheck finds a vanguard that backs a wrong claim, or that has been eliminated for one and not yet revoked.
// It reads each claim or event once, so a flood of claims is not read again at every run.
type endorsementCheck struct {
	monitor *monitor
	// endorsed maps the claims that were endorsed at some time to their epochs. It is nil before the first read.
	endorsed map[protocol.Hash]protocol.Uint64
	// eventCount is the number of the last event that endorsed reflects.
	eventCount protocol.Uint64
}

func (c *endorsementCheck) findProblem(ctx context.Context) (string, error) {
	problem, err := c.monitor.findVanguardProblem(ctx, func(account protocol.Account) string {
		if !account.Eliminated {
			return ""
		}
		return fmt.Sprintf("vanguard %s has been eliminated and is not revoked", account.Address)
	})
	if problem != "" || err != nil || len(c.monitor.GetParameters().Vanguards) == 0 {
		return problem, err
	}
	if err := c.loadEndorsedClaims(ctx); err != nil {
		return "", err
	}
	view, _ := c.monitor.Tracker.Watch()
	for id, epoch := range c.endorsed {
		// A resolved epoch has no pending claim. With a read for each, the check could fall behind the chain for good.
		if epoch <= view.ResolvedEpoch {
			delete(c.endorsed, id)
			continue
		}
		if correct := view.Chain.FindClaim(epoch); correct == nil || correct.ID == id {
			continue
		}
		claim, err := c.monitor.Arbiter.GetClaim(ctx, id)
		if err != nil {
			return "", err
		}
		if claim != nil && claim.Status == protocol.StatusPending && claim.Endorsed {
			return fmt.Sprintf(
				"claim %s of epoch %d is wrong, endorsed and backed by %s", id, epoch, claim.Backers), nil
		}
		delete(c.endorsed, id)
	}
	return "", checkAllJudged(view)
}

func (c *endorsementCheck) loadEndorsedClaims(ctx context.Context) error {
	summary, err := c.monitor.Arbiter.GetSummary(ctx)
	if err != nil || (c.endorsed != nil && summary.EventCount == c.eventCount) {
		return err
	}
	if c.endorsed != nil && summary.EventCount > c.eventCount {
		isComplete, err := c.applyEvents(ctx)
		if isComplete || (err != nil && protocol.GetReason(err) != protocol.ReasonCursorExpired) {
			return err
		}
	}
	endorsed := map[protocol.Hash]protocol.Uint64{}
	for claim, err := range client.IterateItems(ctx, c.monitor.Arbiter.GetClaims, 0) {
		if err != nil {
			return err
		}
		if claim.Endorsed {
			endorsed[claim.ID] = claim.Epoch
		}
	}
	c.endorsed = endorsed
	c.eventCount = summary.EventCount
	return nil
}

// applyEvents returns false if the claims must be read again.
func (c *endorsementCheck) applyEvents(ctx context.Context) (isComplete bool, err error) {
	for event, err := range client.IterateItems(ctx, c.monitor.Arbiter.GetEvents, c.eventCount+1) {
		if err != nil || event.Kind == protocol.EventEndorsementChanged {
			return false, err
		}
		if event.Kind == protocol.EventProposed && event.Endorsed {
			c.endorsed[event.ClaimID] = event.Epoch
		}
		c.eventCount = event.Number
	}
	return true, nil
}

// findVanguardProblem returns the first description that is not empty.
func (m *monitor) findVanguardProblem(ctx context.Context, describe func(protocol.Account) string) (string, error) {
	for _, vanguard := range m.GetParameters().Vanguards {
		account, err := m.Arbiter.GetAccount(ctx, vanguard)
		if err != nil {
			return "", err
		}
		if problem := describe(account); problem != "" {
			return problem, nil
		}
	}
	return "", nil
}

// findUnderfundedVanguard ignores a vanguard without any balance, which is not in service.
func (m *monitor) findUnderfundedVanguard(ctx context.Context) (string, error) {
	view, _ := m.Tracker.Watch()
	bond := view.Rules.Parameters.Bond
	for _, pending := range view.Rules.PendingChanges {
		if pending.Change.Bond.Cmp(bond) > 0 {
			bond = pending.Change.Bond
		}
	}
	return m.findVanguardProblem(ctx, func(account protocol.Account) string {
		if account.Balance.IsZero() || account.Balance.Cmp(bond) >= 0 {
			return ""
		}
		return fmt.Sprintf("vanguard %s has %s, but the bond is or will be %s", account.Address, account.Balance, bond)
	})
}

func (m *monitor) findMissingEndorsement(ctx context.Context) (string, error) {
	view, _ := m.Tracker.Watch()
	epoch, err := m.Arbiter.GetEpoch(ctx, view.ResolvedEpoch+1)
	if err != nil || !epoch.AwaitsEndorsement || epoch.TimeLeftMs == nil {
		return "", err
	}
	return fmt.Sprintf("epoch %d waits for an endorsement or a validity proof, and otherwise resolves in %s",
		epoch.Epoch, time.Duration(*epoch.TimeLeftMs)*time.Millisecond), nil
}
