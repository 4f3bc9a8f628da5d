package history

import (
	"encoding/json"
	"slices"
	"time"

	"arbiter/protocol"
)

// MaxArchiveLag is the time before the loss of every voter from which a restore may lack entries.
const MaxArchiveLag = time.Second

// Restore is the loss of every voter's disk, and the report of `arbiter restore` from the archive and the bridges.
type Restore struct {
	// DestroyedAt is when the voters began to be killed. No restored voter runs before RestoredAt, and all run from
	// StartedAt.
	DestroyedAt time.Duration `json:"destroyedAt"`
	RestoredAt  time.Duration `json:"restoredAt"`
	StartedAt   time.Duration `json:"startedAt"`
	// CommandTime is the duration of `arbiter restore`.
	CommandTime      time.Duration    `json:"commandTime"`
	FirstEventNumber protocol.Uint64  `json:"firstEventNumber"`
	Archived         protocol.Summary `json:"archived"`
	Restored         protocol.Summary `json:"restored"`
}

// getNumberOffset returns the number from which the restored cluster's events and versions continue.
func (r *Restore) getNumberOffset() protocol.Uint64 { return r.FirstEventNumber - 1 }

// isInLossWindow reports whether a response at this time can show an entry that the archive lacks.
func (r *Restore) isInLossWindow(instant time.Duration) bool {
	return r.DestroyedAt-MaxArchiveLag <= instant && instant < r.RestoredAt
}

// RestoreOutcome is what one restore has cost.
type RestoreOutcome struct {
	DestroyedAtMs int64 `json:"destroyedAtMs"`
	// UnarchivedWrites counts the acknowledged submissions that the archive lacked. The first was acknowledged
	// ArchiveLagMs before the last acknowledgement of the lost cluster.
	UnarchivedWrites int   `json:"unarchivedWrites"`
	ArchiveLagMs     int64 `json:"archiveLagMs"`
	// LostWrites counts those of them, by kind, that the bridges' records did not bring back as submissions.
	LostWrites map[protocol.Kind]int `json:"lostWrites"`
	// RecordedRoots and RecordedPayouts came from the bridges' records.
	RecordedRoots   int   `json:"recordedRoots"`
	RecordedPayouts int   `json:"recordedPayouts"`
	CommandMs       int64 `json:"commandMs"`
	// FirstWriteMs and FirstRootMs run from the start of the restored voters.
	FirstWriteMs int64 `json:"firstWriteMs"`
	FirstRootMs  int64 `json:"firstRootMs"`
}

// restoreState is a restore, with what clients saw in its loss window.
type restoreState struct {
	*Restore
	// unarchived holds the first acknowledgement of each submission that the archive lacks.
	unarchived          map[protocol.Hash]observation[protocol.Result]
	lastAcknowledgement time.Duration
}

func (c *checker) findLossWindow(instant time.Duration) *restoreState {
	for _, restore := range c.restores {
		if restore.isInLossWindow(instant) {
			return restore
		}
	}
	return nil
}

// countRestoresBefore returns the generation of the cluster that runs at instant.
func (c *checker) countRestoresBefore(instant time.Duration) (count int) {
	for _, restore := range c.restores {
		if restore.RestoredAt <= instant {
			count++
		}
	}
	return count
}

// indexRestores also makes the lists skip the numbers that a restore leaves unused or deletes.
func (c *checker) indexRestores(records []Record) {
	for _, record := range records {
		if r := record.Restore; r != nil {
			c.restores = append(c.restores, &restoreState{
				Restore: r, unarchived: map[protocol.Hash]observation[protocol.Result]{},
			})
			// The bridges' records have no submission but the deposits.
			c.results.gaps = append(c.results.gaps, gap{r.Archived.SubmissionCount + 1, r.Restored.SubmissionCount})
			// The lost cluster may not have delivered its last events.
			delivered := protocol.Uint64(0)
			for _, other := range records {
				if d := other.Delivery; d != nil && d.Event != nil && d.Time < r.RestoredAt {
					delivered = max(delivered, d.Event.Number)
				}
			}
			c.events.gaps = append(c.events.gaps, gap{min(delivered, r.Archived.EventCount) + 1, r.getNumberOffset()})
			window := Period{Start: r.DestroyedAt - MaxArchiveLag, End: r.StartedAt}
			c.periods[PeriodDegraded] = append(c.periods[PeriodDegraded], window)
			c.periods[PeriodNoProver] = append(c.periods[PeriodNoProver], window)
		}
	}
}

// indexCallInLossWindow keeps of a response only what must survive even if the archive lacks it: each root, each payout
// that a bridge has recorded, and the fact that a submission was sent. Every earlier response is checked in full
// against the restored history, so a longer lag of the archive is a violation.
func (c *checker) indexCallInLossWindow(call *Call, restore *restoreState) error {
	if call.Result == nil && (call.Method != methodSubmit || call.Reason.IsRetryable() || call.Reason == "") {
		return c.indexCall(call)
	}
	switch call.Method {
	case methodSubmit:
		if call.Result == nil {
			return nil
		}
		var result protocol.Result
		if err := json.Unmarshal(call.Result, &result); err != nil {
			return err
		}
		restore.lastAcknowledgement = call.End
		if result.Sequence <= restore.Archived.SubmissionCount {
			return c.indexCall(call)
		}
		if _, isKnown := restore.unarchived[result.ID]; !isKnown {
			restore.unarchived[result.ID] = observation[protocol.Result]{result, call.Replica, call.End}
		}
		unanswered := *call
		unanswered.Result = nil
		return c.indexCall(&unanswered)
	case methodGetRoot:
		var root *protocol.Root
		err := json.Unmarshal(call.Result, &root)
		if root != nil {
			c.observeRoot(*root, call.Replica, call.End)
		}
		return err
	case "arbiter_getRoots":
		return c.indexCall(call)
	case "arbiter_getPayouts":
		var page protocol.Page[protocol.Payout]
		err := json.Unmarshal(call.Result, &page)
		for _, payout := range page.Items {
			if payout.Number <= restore.Restored.PayoutCount {
				c.payouts.observeItem(c, payout.Number, payout, call.Replica, call.End)
			}
		}
		return err
	}
	return nil
}

// isLostEvent reports whether a delivery is that of an event which a restore was permitted to lose.
func (c *checker) isLostEvent(delivery *Delivery) bool {
	restore := c.findLossWindow(delivery.Time)
	return restore != nil && delivery.Event != nil && delivery.Event.Number > restore.Archived.EventCount
}

// replayRestore applies a restore to the model, whose state must be the archive's. It takes the recorded items from
// the final lists, and returns false if the result differs from the restore's report.
func (c *checker) replayRestore(restore *restoreState) bool {
	m := c.model
	c.failOperationsBefore(restore.RestoredAt)
	if expected := m.describeSummary(restore.Archived); expected != restore.Archived {
		c.reportViolation(PromiseDurability, "the archive ends with %s, expected %s",
			formatJSON(restore.Archived), formatJSON(expected))
		return false
	}
	c.checkEvents(c.listEvents(c.firstEventNumber, restore.Archived.EventCount),
		c.events.isMissing(restore.Archived.EventCount))
	m.nowMs = restore.Archived.NowMs
	for epoch := m.getResolvedEpoch() + 1; epoch <= restore.Restored.ResolvedEpoch; epoch++ {
		if root := c.roots.items[epoch]; root.firstSeen < restore.RestoredAt {
			m.restoreRoot(root.value.ClaimID, c.references[epoch])
		}
	}
	for number := restore.Archived.ReleaseCount + 1; number <= restore.Restored.ReleaseCount; number++ {
		m.applyRelease(c.releases.items[number].value.Release, new(protocol.Result))
	}
	for sequence := restore.Archived.SubmissionCount + 1; sequence <= restore.Restored.SubmissionCount; sequence++ {
		m.sequence = sequence
		if result, isListed := c.results.items[sequence]; isListed && !c.replayRecordedDeposit(result.value) {
			return false
		}
		for next := protocol.Uint64(len(m.payouts)) + 1; c.payouts.items[next].value.Sequence == sequence; next++ {
			if next > protocol.Uint64(len(m.payouts)) {
				m.restorePayout(c.payouts.items[next].value)
			}
		}
	}
	m.restartAfterRestore(restore.getNumberOffset())
	c.firstEventNumber = restore.Restored.EventCount + 1
	if expected := m.describeSummary(restore.Restored); expected != restore.Restored {
		c.reportViolation(PromiseDurability, "the restore yields %s, expected %s",
			formatJSON(restore.Restored), formatJSON(expected))
		return false
	}
	return true
}

func (c *checker) replayRecordedDeposit(result protocol.Result) bool {
	w := c.writes[result.ID]
	if w == nil || w.Deposit == nil || c.model.findRejection(w.Identified, result.TimeMs) != "" {
		c.reportViolation(PromiseRules, "a restore added %s, which is no new deposit of a client", formatJSON(result))
		return false
	}
	c.model.applyDeposit(*w.Deposit)
	c.model.results[w.ID] = result
	return true
}

func (c *checker) reportRestores() {
	for _, restore := range c.restores {
		outcome := RestoreOutcome{
			DestroyedAtMs: restore.DestroyedAt.Milliseconds(), CommandMs: restore.CommandTime.Milliseconds(),
			UnarchivedWrites: len(restore.unarchived), LostWrites: map[protocol.Kind]int{},
			RecordedRoots:   int(restore.Restored.ResolvedEpoch - restore.Archived.ResolvedEpoch),
			RecordedPayouts: int(restore.Restored.PayoutCount - restore.Archived.PayoutCount),
		}
		for id, seen := range restore.unarchived {
			lag := restore.lastAcknowledgement - seen.firstSeen
			outcome.ArchiveLagMs = max(outcome.ArchiveLagMs, lag.Milliseconds())
			sequence := seen.value.Sequence
			if sequence > restore.Restored.SubmissionCount || c.results.items[sequence].value.ID != id {
				outcome.LostWrites[seen.value.Kind]++
			}
		}
		isAfter := func(w *write) bool { return w.acknowledgement.End >= restore.RestoredAt }
		if index := slices.IndexFunc(c.acknowledged, isAfter); index >= 0 {
			outcome.FirstWriteMs = max(0, c.acknowledged[index].acknowledgement.End-restore.StartedAt).Milliseconds()
		}
		for epoch := restore.Restored.ResolvedEpoch + 1; epoch <= c.lastSummary.ResolvedEpoch; epoch++ {
			if seen := c.roots.items[epoch].firstSeen; seen >= restore.RestoredAt {
				outcome.FirstRootMs = (seen - restore.StartedAt).Milliseconds()
				break
			}
		}
		c.report.Restores = append(c.report.Restores, outcome)
	}
}
