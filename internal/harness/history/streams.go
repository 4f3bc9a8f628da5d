package history

import (
	"time"

	"arbiter/protocol"
)

func (c *checker) indexDelivery(delivery *Delivery) {
	var number protocol.Uint64
	switch {
	case delivery.Root != nil:
		number = delivery.Root.Epoch
		c.observeRoot(*delivery.Root, delivery.Session, delivery.Time)
	case delivery.Event != nil:
		number = delivery.Event.Number
		c.events.observeItem(c, number, *delivery.Event, delivery.Session, delivery.Time)
	}
	last, hasLast := c.sessions[delivery.Session]
	c.sessions[delivery.Session] = number
	c.report.Deliveries++
	switch {
	case delivery.Cursor == nil && number < last:
		c.reportViolation(PromiseMonotonicReads, "%s read epoch %d at %s, after epoch %d", delivery.Session, number, delivery.Time, last)
	case delivery.Cursor != nil && hasLast && number != last+1:
		c.reportViolation(PromiseStreams, "%s delivered number %d at %s, expected %d", delivery.Session, number, delivery.Time, last+1)
	case delivery.Cursor != nil && !hasLast && number != *delivery.Cursor:
		c.reportViolation(PromiseStreams, "%s started at number %d, expected its cursor %d", delivery.Session, number, *delivery.Cursor)
	}
}

// observeRoot verifies the root's certificate once, and records the root without it.
func (c *checker) observeRoot(root protocol.Root, source string, seen time.Duration) {
	if key := formatJSON(root); !c.certified[key] {
		c.certified[key] = true
		if err := c.domain.VerifyCertificate(root, c.header.Signers); err != nil {
			c.reportViolation(PromiseCertificate, "from %s at %s: %v", source, seen, err)
		}
	}
	root.Signatures = nil
	c.roots.observeItem(c, root.Epoch, root, source, seen)
}

// checkEvents requires one event for each change that the model made. Removals may be grouped in any way.
func (c *checker) checkEvents() {
	var actual []protocol.Event
	var removedIDs []protocol.Hash
	for _, event := range c.events.listValues() {
		if event.Kind == protocol.EventRemoved {
			removedIDs = append(removedIDs, event.ClaimIDs...)
			continue
		}
		if event.Kind == protocol.EventResolved && event.Epoch <= c.model.getResolvedEpoch() {
			if earliestMs := c.model.resolved[event.Epoch].resolvedMs; event.TimeMs < earliestMs {
				c.reportViolation(PromiseWindow, "epoch %d resolved at %d ms, expected at least %d ms", event.Epoch, event.TimeMs, earliestMs)
			}
		}
		if event.Kind == protocol.EventEliminated {
			event.ClaimID = protocol.Hash{}
		}
		event.Number, event.TimeMs = 0, 0
		actual = append(actual, event)
	}
	compareMultisets(c, PromiseStreams, actual, c.listExpectedEvents())
	compareMultisets(c, PromiseStreams, removedIDs, c.model.removedIDs)
}

func (c *checker) listExpectedEvents() (events []protocol.Event) {
	for _, result := range c.results.listValues() {
		switch w := c.writes[result.ID]; {
		case w.Seal != nil:
			events = append(events, protocol.Event{Kind: protocol.EventSealed, Epoch: result.Epoch, InputsRoot: w.Seal.InputsRoot})
		case w.Deposit != nil:
			events = append(events, protocol.Event{Kind: protocol.EventDeposited, Account: w.Deposit.Account, Amount: result.Amount})
		case w.Propose != nil:
			events = append(events, protocol.Event{
				Kind: protocol.EventProposed, Account: w.Sender, Epoch: result.Epoch, ClaimID: result.ClaimID,
				Parent: w.Propose.Parent, Root: c.model.claims[w.ClaimID].getRoot(), DeadlineMs: result.DeadlineMs,
			})
		case w.ProveValidity != nil:
			events = append(events, protocol.Event{Kind: protocol.EventProven, Epoch: result.Epoch, ClaimID: result.ClaimID})
		}
	}
	for _, entry := range c.model.eliminations {
		events = append(events, protocol.Event{Kind: protocol.EventEliminated, Account: entry.Account, Amount: entry.Forfeited, Epoch: entry.Epoch})
	}
	for _, payout := range c.payouts.listValues() {
		events = append(events, protocol.Event{Kind: protocol.EventPaid, PayoutNumber: payout.Number, Account: payout.Recipient, Amount: payout.Amount})
	}
	for _, resolved := range c.model.resolved[1:] {
		events = append(events, protocol.Event{
			Kind: protocol.EventResolved, Epoch: resolved.epoch, ClaimID: resolved.id, Root: resolved.getRoot(), DeadlineMs: resolved.deadlineMs,
		})
	}
	return events
}
