package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	// timeEntryInterval leaves slack for late timers below the protocol's 100 ms.
	timeEntryInterval = 80 * time.Millisecond
	// garbageEntryInterval paces the entries that let the state machine delete dead claims.
	garbageEntryInterval = 10 * time.Millisecond
)

// tournamentState is an immutable description of the tournament after one log entry. It is consensus.Summary.Details.
type tournamentState struct {
	summary protocol.Summary
	rules   *protocol.Rules
	// nextDeadlineMs is when time alone changes the state, if hasDeadline is set.
	nextDeadlineMs uint64
	hasDeadline    bool
	hasGarbage     bool
	isRestored     bool
	// Before earliestResolutionMs, only the commands that protocol.CanResolveAtAnyTime accepts resolve an epoch.
	earliestResolutionMs uint64
}

func getTournament(applied *consensus.AppliedState) *tournamentState {
	if state, ok := applied.Details.(*tournamentState); ok {
		return state
	}
	return &tournamentState{rules: new(protocol.Rules)}
}

// getTimeEntryDue returns the arbiter time by which the log needs another entry.
func (s *tournamentState) getTimeEntryDue(stamped time.Duration) time.Duration {
	due := stamped + timeEntryInterval
	if s.hasGarbage && fromMilliseconds(s.summary.NowMs) >= stamped {
		due = stamped + garbageEntryInterval
	}
	if deadline := fromMilliseconds(s.nextDeadlineMs); s.hasDeadline && deadline > stamped {
		due = min(due, deadline)
	}
	return due
}

func fromMilliseconds[T ~uint64](ms T) time.Duration { return time.Duration(ms) * time.Millisecond }

// machine implements consensus.Machine. Log time is arbiter time.
type machine struct {
	options        *Options
	rejectionCount *atomic.Uint64
	tournament     *tournament.Machine
	// rules is shared by the summaries of one config version.
	rules *protocol.Rules
	lookahead
}

func (r *Replica) openMachine(state *storage.State, members *membership.Record) (consensus.Machine, error) {
	options := &r.options
	if self := members.FindMember(r.host.GetID()); self != nil && self.Signer != options.Signer.Address() {
		return nil, fmt.Errorf("%w: key has address %s, but member %q has signer %s",
			consensus.ErrMisconfigured, options.Signer.Address(), self.Name, self.Signer)
	}
	if err := tournament.NewArchive(options.Domain, state).CheckFormat(); err != nil {
		return nil, fmt.Errorf("%w: %w", consensus.ErrMisconfigured, err)
	}
	if err := updateFence(options, members.ClusterID); err != nil {
		return nil, err
	}
	m := &machine{options: options, rejectionCount: &r.logRejectionCount}
	m.tournament = tournament.Open(options.Domain, state)
	m.rules = new(m.tournament.GetRules())
	return m, m.checkRuleVersion(m.rules.RuleVersion)
}

func (m *machine) checkRuleVersion(required protocol.Uint64) error {
	return consensus.CheckRuleVersion(m.options.Name, m.options.MaxRuleVersion, required)
}

func (m *machine) ApplyEntry(data []byte) (any, error) {
	if m.options.BeforeApply != nil {
		m.options.BeforeApply()
	}
	decoded, err := decodeEntry(data)
	if err != nil {
		return nil, err
	}
	for index := range decoded.commands {
		if internal := decoded.commands[index].Internal; internal != nil {
			if err := m.checkRuleVersion(internal.RuleVersion); err != nil {
				return nil, err
			}
		}
	}
	if decoded.IsTimeCredit() {
		m.tournament.RecordTimeCredit(decoded.NowMs)
	}
	outcomes := m.tournament.Apply(decoded.NowMs, decoded.commands)
	for index := range outcomes {
		if outcomes[index].Err != nil {
			m.rejectionCount.Add(1)
		}
	}
	return outcomes, nil
}

func (m *machine) ApplyMemberChange(before, after *membership.Record, change membership.Change) error {
	if m.tournament.GetRules().RuleVersion < protocol.RuleVersion3 {
		return nil
	}
	if refusal := before.CheckCertified(m.options.Domain, change, after); refusal != nil {
		return refusal
	}
	if change.Certificate != (protocol.Hash{}) {
		revocation := protocol.Internal{RevokeCertificate: change.Certificate}
		// Arbiter time never decreases, so it stays unchanged.
		m.tournament.Apply(0, []tournament.Command{tournament.NewInternalCommand(m.options.Domain, revocation)})
	}
	return nil
}

func (m *machine) SummarizeState() consensus.Summary {
	state := &tournamentState{
		summary: m.tournament.Summary(), hasGarbage: m.tournament.HasGarbage(),
		earliestResolutionMs: m.tournament.EarliestResolutionMs(), isRestored: m.tournament.IsRestored(),
	}
	state.nextDeadlineMs, state.hasDeadline = m.tournament.NextDeadlineMs()
	if m.rules.ConfigVersion != state.summary.ConfigVersion {
		m.rules = new(m.tournament.GetRules())
	}
	state.rules = m.rules
	summary := consensus.Summary{
		RuleVersion: m.rules.RuleVersion, Time: fromMilliseconds(state.summary.NowMs), Details: state,
		AvailableTimeCredit: fromMilliseconds(m.tournament.GetAvailableTimeCreditMs()),
	}
	if state.hasGarbage || state.summary.IsWaitingForTime() {
		summary.GetTimeEntryDue = state.getTimeEntryDue
	}
	return summary
}
