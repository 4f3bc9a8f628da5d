package recorder

import (
	"context"
	"maps"
	"strings"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/timeline"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	// replicaPollInterval bounds the error of a time that comes from the replica's own state. Polling makes the cost
	// independent of the rate of submissions.
	replicaPollInterval = 50 * time.Millisecond
	// maxQueriesPerPoll bounds the time for which a poll keeps the replica from applying entries.
	maxQueriesPerPoll = 64
)

// replicaState is one observation of a ready replica.
type replicaState struct {
	protocol.Summary
	windowMs protocol.Uint64
	// firstDeadlines has the deadline of the oldest claim of some epochs, and resolvedDeadlines that of the
	// claim which has resolved.
	firstDeadlines, resolvedDeadlines map[uint64]protocol.Uint64
	// lacksEndorsement is that of the first unresolved epoch, if it is past its deadline.
	lacksEndorsement bool
}

func (r *Recorder) pollReplica(ctx context.Context) {
	for service.Sleep(ctx, replicaPollInterval) {
		err := r.options.Replica.CheckReady()
		var state replicaState
		if err == nil {
			state, err = r.readReplica()
		}
		if err == nil { // A replica that has discarded its state meanwhile has reported an empty one.
			err = r.options.Replica.CheckReady()
		}
		if err == nil {
			r.discardLostEpochs(uint64(state.ResolvedEpoch))
		}
		lacksMajority, unreachable := protocol.GetReason(err) == protocol.ReasonNoQuorum, ""
		if lacksMajority {
			unreachable = listUnreachableVoters(r.options.Replica.GetStatus())
		}
		r.observe(func(h *history, nowUnixMs int64) {
			h.setDown(timeline.ServiceMajority, unreachable, lacksMajority, nowUnixMs)
			if err == nil {
				h.applyState(state, nowUnixMs)
				r.observeL1(h, nowUnixMs)
				h.setDown(timeline.ServiceRecorder, r.name, false, nowUnixMs)
			} else if !lacksMajority {
				h.setDown(timeline.ServiceRecorder, r.name, true, nowUnixMs)
			}
		})
	}
}

// discardLostEpochs deletes the records of the epochs that a rollback or a restore has made unresolved again.
func (r *Recorder) discardLostEpochs(resolvedEpoch uint64) {
	var isLost bool
	r.history.update(func() {
		h := r.history
		if isLost = resolvedEpoch < h.LastReady.ResolvedEpoch || resolvedEpoch+maxDistance < h.lastEpoch; isLost {
			maps.DeleteFunc(h.entries, func(epoch uint64, _ *epochEntry) bool { return epoch > resolvedEpoch })
			h.lastEpoch, h.LastReady = resolvedEpoch, clockReading{ResolvedEpoch: resolvedEpoch}
		}
	})
	if isLost {
		r.store.removeEpochsAfter(resolvedEpoch)
	}
}

func listUnreachableVoters(status protocol.Status) string {
	var names []string
	for _, member := range status.Members {
		if member.Voter && !member.Reachable {
			names = append(names, member.Name)
		}
	}
	return strings.Join(names, " and ")
}

// readReplica queries the state machine only while an epoch waits for a first claim or has passed its deadline.
func (r *Recorder) readReplica() (state replicaState, err error) {
	state.Summary, _ = r.options.Replica.Watch()
	var unproposed, resolved []uint64
	var isOverdue bool
	r.history.update(func() {
		first := uint64(state.ResolvedEpoch) + 1
		for epoch := first - 1; len(resolved) < maxQueriesPerPoll; epoch-- {
			if entry := r.history.entries[epoch]; entry == nil || entry.Times[timeline.Resolved] != 0 {
				break
			}
			resolved = append(resolved, epoch)
		}
		for epoch := first; epoch <= min(uint64(state.SealedEpoch), r.history.lastEpoch); epoch++ {
			if entry := r.history.entries[epoch]; entry != nil && entry.Times[timeline.Proposed] == 0 {
				unproposed = append(unproposed, epoch)
			}
		}
		isOverdue = r.history.entries[first] != nil && r.history.entries[first].Times[timeline.Deadline] != 0
	})
	if len(resolved) == 0 && !isOverdue && (len(unproposed) == 0 || state.PendingClaimCount == 0) {
		return state, nil
	}
	state.firstDeadlines, state.resolvedDeadlines = map[uint64]protocol.Uint64{}, map[uint64]protocol.Uint64{}
	roots, err := r.readRoots(state.ResolvedEpoch+1-protocol.Uint64(len(resolved)), len(resolved))
	if err != nil {
		return state, err
	}
	err = r.options.Replica.ViewMachine(func(machine *tournament.Machine) {
		state.windowMs = machine.GetRules().Parameters.WindowMs
		state.lacksEndorsement = isOverdue && machine.GetEpoch(state.ResolvedEpoch+1).AwaitsEndorsement
		for _, root := range roots {
			if claim := machine.GetClaim(root.ClaimID); claim != nil {
				state.resolvedDeadlines[uint64(root.Epoch)] = claim.DeadlineMs
			}
		}
		for _, epoch := range unproposed[:min(len(unproposed), maxQueriesPerPoll)] {
			description := machine.GetEpoch(protocol.Uint64(epoch))
			if len(description.Claims) == 0 {
				return // A claim needs a parent.
			}
			state.firstDeadlines[epoch] = description.Claims[0].DeadlineMs
		}
	})
	return state, err
}

func (r *Recorder) readRoots(firstEpoch protocol.Uint64, count int) (roots []protocol.Root, err error) {
	if count > 0 {
		err = r.options.Replica.ReadArchive(func(archive tournament.Archive) {
			roots = archive.GetRoots(firstEpoch, count).Items
		})
	}
	return roots, err
}

func (h *history) applyState(state replicaState, nowUnixMs int64) {
	reading := clockReading{nowUnixMs, uint64(state.NowMs), uint64(state.ResolvedEpoch), state.PendingClaimCount > 0}
	if h.lastEpoch == 0 { // The recording starts with the first unresolved epoch.
		h.lastEpoch = reading.ResolvedEpoch
	}
	h.markPartition(reading)
	h.inferLostMajority(reading)
	h.LastReady, h.isStarted = reading, true
	h.reachMilestone(timeline.Sealed, uint64(state.SealedEpoch), nowUnixMs)
	for epoch, entry := range h.entries {
		if entry.Times[timeline.Resolved] != 0 {
			continue
		}
		resolvedDeadline, isResolved := state.resolvedDeadlines[epoch]
		deadline := max(state.firstDeadlines[epoch], resolvedDeadline)
		if deadline != 0 && entry.ReachMilestone(timeline.Proposed, nowUnixMs) {
			entry.FirstDeadlineMs, entry.WindowMs, entry.isChanged = uint64(deadline), int64(state.windowMs), true
		}
		if entry.FirstDeadlineMs != 0 && entry.FirstDeadlineMs <= reading.ArbiterMs {
			entry.isChanged = entry.ReachMilestone(timeline.Deadline, nowUnixMs) || entry.isChanged
		}
		if isResolved {
			entry.IsProven = state.NowMs < resolvedDeadline
			entry.LateClaimMs = max(0, int64(resolvedDeadline)-int64(entry.FirstDeadlineMs))
		}
		if state.lacksEndorsement && epoch == reading.ResolvedEpoch+1 {
			entry.LacksEndorsement = true
		}
	}
	h.reachMilestone(timeline.Resolved, reading.ResolvedEpoch, nowUnixMs)
}

// inferLostMajority finds an outage that included this replica. Arbiter time runs while any claim is pending, unless no
// majority is ready.
func (h *history) inferLostMajority(reading clockReading) {
	last := h.LastReady
	lostMs := reading.UnixMs - last.UnixMs - (int64(reading.ArbiterMs) - int64(last.ArbiterMs))
	if lostMs < minGap.Milliseconds() || !last.HasClaims || !reading.HasClaims ||
		last.ResolvedEpoch != reading.ResolvedEpoch {
		return
	}
	interval := timeline.Interval{StartUnixMs: last.UnixMs, EndUnixMs: reading.UnixMs}
	for _, outage := range h.Outages {
		if outage.Service == timeline.ServiceMajority && outage.Overlaps(interval) {
			lostMs -= outage.GetDurationMs()
		}
	}
	if interval.EndUnixMs = interval.StartUnixMs + lostMs; lostMs >= minGap.Milliseconds() {
		h.addOutage(timeline.ServiceMajority, "", interval)
	}
}

// followCertificates waits for the certificate of the last resolved root, which the API requests anyway.
func (r *Recorder) followCertificates(ctx context.Context) {
	var certifiedEpoch uint64
	for service.Sleep(ctx, replicaPollInterval) {
		var epoch uint64
		r.history.update(func() { epoch = r.history.LastReady.ResolvedEpoch })
		if epoch == certifiedEpoch || r.options.Replica.CheckReady() != nil {
			continue
		}
		roots, err := r.readRoots(protocol.Uint64(epoch), 1)
		if err == nil && len(roots) == 1 && r.options.Replica.Certify(ctx, roots) == nil {
			certifiedEpoch = epoch
			r.observe(func(h *history, nowUnixMs int64) { h.reachMilestone(timeline.Certified, epoch, nowUnixMs) })
		}
	}
}
