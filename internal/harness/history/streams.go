package history

import (
	"slices"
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
		c.reportViolation(
			PromiseMonotonicReads,
			"%s read epoch %d at %s, after epoch %d",
			delivery.Session,
			number,
			delivery.Time,
			last,
		)
	case delivery.Cursor != nil && hasLast && number != last+1:
		c.reportViolation(
			PromiseStreams,
			"%s delivered number %d at %s, expected %d",
			delivery.Session,
			number,
			delivery.Time,
			last+1,
		)
	case delivery.Cursor != nil && !hasLast && number != *delivery.Cursor:
		c.reportViolation(
			PromiseStreams,
			"%s started at number %d, expected its cursor %d",
			delivery.Session,
			number,
			*delivery.Cursor,
		)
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

func (c *checker) listEvents(first, last protocol.Uint64) []protocol.Event {
	return slices.DeleteFunc(c.events.listValues(), func(event protocol.Event) bool {
		return event.Number < first || event.Number > last
	})
}

// checkEvents requires one event for each change that the model made. isTruncated permits the absence of some.
func (c *checker) checkEvents(events []protocol.Event, isTruncated bool) {
	for _, event := range events {
		if event.Kind == protocol.EventResolved && event.Epoch <= c.model.getResolvedEpoch() {
			if earliestMs := c.model.resolved[event.Epoch].resolvedMs; event.TimeMs < earliestMs {
				c.reportViolation(PromiseWindow, "epoch %d resolved at %d ms, expected at least %d ms",
					event.Epoch, event.TimeMs, earliestMs)
			}
		}
		payout := c.payouts.items[event.PayoutNumber].value
		if event.Kind == protocol.EventPaid && (event.Account != payout.Recipient || event.Amount != payout.Amount) {
			c.reportViolation(PromiseStreams, "%s differs from %s", formatJSON(event), formatJSON(payout))
		}
	}
	actual, expected := normalizeEvents(events), c.model.events
	if isTruncated {
		deliveredCounts := map[string]int{}
		for _, event := range actual {
			deliveredCounts[formatJSON(event)]++
		}
		expected = slices.DeleteFunc(expected, func(event protocol.Event) bool {
			deliveredCounts[formatJSON(event)]--
			return deliveredCounts[formatJSON(event)] < 0
		})
	}
	compareMultisets(c, PromiseStreams, actual, expected)
}

// normalizeEvents removes what the rules do not determine: numbers, times, and how claims are grouped into events.
func normalizeEvents(events []protocol.Event) (normalized []protocol.Event) {
	for _, event := range events {
		claimIDs := event.ClaimIDs
		if len(claimIDs) == 0 {
			claimIDs = []protocol.Hash{event.ClaimID}
		}
		if event.Kind == protocol.EventEliminated {
			claimIDs = []protocol.Hash{{}} // It may name any faulty claim of the identity.
		}
		event.Number, event.TimeMs, event.PayoutNumber, event.ConfigVersion = 0, 0, 0, 0
		event.Status = normalizeStatus(event.Status)
		event.ClaimIDs = nil
		for _, id := range claimIDs {
			event.ClaimID = id
			normalized = append(normalized, event)
		}
	}
	return normalized
}

// normalizeStatus merges the two statuses of which one entry may give a claim either.
func normalizeStatus(status protocol.ClaimStatus) protocol.ClaimStatus {
	if status == protocol.StatusCancelled {
		return protocol.StatusOrphaned
	}
	return status
}
