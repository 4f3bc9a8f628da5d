package governance

import (
	"cmp"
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
func DescribeAction(action *protocol.Governance, current *protocol.Parameters) (rows []Row) {
	if action.Cancel != 0 {
		return []Row{{"cancel change", fmt.Sprint(uint64(action.Cancel))}}
	}
	for _, set := range action.SignerSets {
		rows = append(rows, Row{fmt.Sprintf("signers, version %d", set.Version), formatAddresses(set.Signers)})
	}
	if action.Revoke != nil {
		rows = append(rows, describeRevocation(action.Revoke)...)
	}
	for _, serial := range action.RevokeCertificates {
		rows = append(rows, Row{"revoke certificate", serial.Hex()})
	}
	for _, hash := range action.SpentWithdrawals {
		rows = append(rows, Row{"mark withdrawal as spent", hash.Hex()})
	}
	if action.Change != nil {
		rows = append(rows, describeChange(action.Change, current)...)
	}
	if action.WithoutVanguards {
		rows = append(rows, Row{"without_vanguards", "true"})
	}
	return rows
}

func describeRevocation(revocation *protocol.Revocation) []Row {
	if !revocation.Compromised {
		return []Row{{"revoke", formatAddresses(revocation.Keys)}}
	}
	return []Row{
		{"revoke as compromised", formatAddresses(revocation.Keys)},
		{"appoint executors", formatAddresses(revocation.Executors)},
		{"appoint vanguards", formatAddresses(revocation.Vanguards)},
	}
}

// describeChange returns the parameters that differ from current, or all of them if current is nil.
func describeChange(changed, current *protocol.Parameters) (rows []Row) {
	if current == nil {
		return DescribeParameters(changed)
	}
	before := DescribeParameters(current)
	for index, after := range DescribeParameters(changed) {
		if after != before[index] {
			rows = append(rows, Row{after.Key, before[index].Value + " -> " + after.Value})
		}
	}
	return rows
}

// ListWarnings returns the consequences of an action that its author may not expect.
func ListWarnings(action *protocol.Governance, rules *protocol.Rules) (warnings []string) {
	if action.Cancel != 0 {
		return listCancellationWarnings(action.Cancel, rules.PendingChanges)
	}
	current := &rules.Parameters
	result := current
	if action.Revoke != nil {
		result = new(action.Revoke.ApplyTo(current))
		warnings = listRevocationWarnings(action.Revoke, current)
	}
	result = cmp.Or(action.Change, result)
	switch {
	case len(result.Vanguards) > 0 || !rules.RequiresEndorsement():
	case action.WithoutVanguards || rules.RuleVersion < protocol.RuleVersion3:
		warnings = append(warnings, "no vanguard remains, so a lone wrong claim will resolve after one window")
	default:
		warnings = append(warnings, "no vanguard remains, so each epoch needs a validity proof or the fallback window")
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
		case key == current.Sequencer && !revocation.Compromised:
			warnings = append(warnings, fmt.Sprintf("seals by %s stand; if it was stolen, add --compromised", key))
		case slices.Contains(current.Executors, key) && !revocation.Compromised:
			warnings = append(warnings, fmt.Sprintf("proofs by %s stand; if it was stolen, add --compromised", key))
		}
	}
	return warnings
}

func listCancellationWarnings(number protocol.Uint64, pending []protocol.GovernanceRecord) (warnings []string) {
	for _, change := range pending {
		if change.Number == number && len(change.SignerSets) > 0 {
			warnings = append(warnings,
				"this also withdraws the action's approval of signers, but not a set that the voters have signed")
		}
		if change.Number > number {
			warnings = append(warnings,
				fmt.Sprintf("the later change %d stays pending, and may repeat this one", change.Number))
		}
	}
	return warnings
}
