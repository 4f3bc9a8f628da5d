package tournament

import (
	"fmt"

	"arbiter/protocol"
)

// ReplayGovernance returns the rules that history yields at arbiter time nowMs, starting from the genesis. It fails
// unless the governors in force signed each action, so history may come from a source that lies. Such a source can only
// omit the newest actions, and misstate whether a change's notice period has ended.
//
// If the genesis has no governors, nobody has signed action 1, which appoints the first ones. The caller must check
// HasTrustedFirstGovernors.
func ReplayGovernance(
	domain *protocol.Domain, history []protocol.GovernanceRecord, nowMs protocol.Uint64,
) (protocol.Rules, error) {
	m := Open(domain, NewMemoryStore())
	// The latest version accepts every action that an earlier one accepted, and derives the same parameters.
	m.Apply(0, []Command{NewInternalCommand(domain, protocol.Internal{RuleVersion: protocol.LatestRuleVersion})})
	replay := governanceReplay{machine: m}
	for index := range history {
		record := &history[index]
		if expected := protocol.Uint64(index + 1); record.Number != expected {
			return protocol.Rules{}, fmt.Errorf("governance action has number %d, expected %d", record.Number, expected)
		}
		if err := replay.replayAction(record); err != nil {
			return protocol.Rules{}, fmt.Errorf("governance action %d: %w", record.Number, err)
		}
	}
	if len(domain.Governors) == 0 && len(history) > 0 && history[0].IsCombined() {
		return protocol.Rules{}, protocol.Errorf(protocol.ReasonUnauthorized,
			"governance action 1 is unsigned, and does more than appoint the first governors")
	}
	replay.advanceTime(nowMs)
	return m.rules, nil
}

// HasTrustedFirstGovernors reports whether history, which ReplayGovernance has accepted, starts from the governors of
// the genesis or from trusted. Anyone can write a history that starts from other governors.
func HasTrustedFirstGovernors(
	domain *protocol.Domain, history []protocol.GovernanceRecord, trusted protocol.FirstGovernors,
) bool {
	if len(domain.Governors) > 0 || len(history) == 0 {
		return true
	}
	first := history[0].Change
	return first.GovernorThreshold == trusted.Threshold && protocol.AreSignersEqual(first.Governors, trusted.Governors)
}
