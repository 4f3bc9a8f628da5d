package governance

import (
	"fmt"
	"reflect"
	"slices"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Row is one line of a description.
type Row struct{ Key, Value string }

func formatAddresses(addresses []protocol.Address) string {
	return config.NewAddressList(addresses...).String()
}

// DescribeParameters returns one row per parameter.
func DescribeParameters(parameters *protocol.Parameters) (rows []Row) {
	for key, value := range new(NewParameters(parameters)).scanFields() {
		content := reflect.Indirect(value).Interface()
		switch typed := content.(type) {
		case []protocol.Address:
			content = formatAddresses(typed)
		case protocol.Address:
			content = typed.Hex()
		}
		rows = append(rows, Row{key, fmt.Sprint(content)})
	}
	return rows
}

// DescribeAction returns what an action does. If current is set, a change lists only what differs from it.
func DescribeAction(action *protocol.Governance, current *protocol.Parameters) []Row {
	switch {
	case action.Revoke != nil && action.Revoke.Compromised:
		return []Row{
			{"revoke as compromised", formatAddresses(action.Revoke.Keys)},
			{"appoint executors", formatAddresses(action.Revoke.Executors)},
			{"appoint vanguards", formatAddresses(action.Revoke.Vanguards)},
		}
	case action.Revoke != nil:
		return []Row{{"revoke", formatAddresses(action.Revoke.Keys)}}
	case action.Change == nil:
		return []Row{{"cancel change", fmt.Sprint(uint64(action.Cancel))}}
	case current == nil:
		return DescribeParameters(action.Change)
	}
	var rows []Row
	before := DescribeParameters(current)
	for index, after := range DescribeParameters(action.Change) {
		if after != before[index] {
			rows = append(rows, Row{after.Key, before[index].Value + " -> " + after.Value})
		}
	}
	return rows
}

// ListWarnings returns the consequences of an action that its author may not expect.
func ListWarnings(action *protocol.Governance, rules *protocol.Rules) (warnings []string) {
	current := &rules.Parameters
	result := action.Change
	if action.Revoke != nil {
		result = new(action.Revoke.ApplyTo(current))
		warnings = listRevocationWarnings(action.Revoke, current)
	}
	if result == nil {
		return listCancellationWarnings(action.Cancel, rules.PendingChanges)
	}
	if len(current.Vanguards) > 0 && len(result.Vanguards) == 0 {
		warnings = append(warnings, "no vanguard remains, so a lone wrong claim will resolve after one window")
	}
	if len(result.Executors) == 0 {
		warnings = append(warnings, "no executor remains, so no dispute can end until a change appoints one")
	}
	if result.Sequencer == (protocol.Address{}) {
		warnings = append(warnings, "no sequencer remains, so no epoch can be sealed until a change appoints one")
	}
	if result.Bond.Cmp(current.Bond) > 0 {
		warnings = append(warnings, fmt.Sprintf("every proposer and prover needs a balance of %s by then", result.Bond))
	}
	return warnings
}

func listRevocationWarnings(revocation *protocol.Revocation, current *protocol.Parameters) (warnings []string) {
	for _, key := range revocation.Keys {
		switch {
		case !current.HasAddress(key):
			warnings = append(warnings, fmt.Sprintf("%s has no role now", key))
		case key == current.Treasury:
			warnings = append(warnings, fmt.Sprintf("%s stays the treasury until a change replaces it", key))
		case slices.Contains(current.Executors, key) && !revocation.Compromised:
			warnings = append(warnings, fmt.Sprintf("proofs by %s stand; if it was stolen, add --compromised", key))
		}
	}
	return warnings
}

func listCancellationWarnings(number protocol.Uint64, pending []protocol.GovernanceRecord) (warnings []string) {
	for _, change := range pending {
		if change.Number > number {
			warnings = append(warnings,
				fmt.Sprintf("the later change %d stays pending, and may repeat this one", change.Number))
		}
	}
	return warnings
}
