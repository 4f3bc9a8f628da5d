package governance

import (
	"cmp"
	"fmt"
	"reflect"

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
	rows := describeAction(action, current, nil)
	if action.Revoke != nil {
		rows = append(rows, Row{"cancel change", "each pending one that names a revoked key"})
	}
	return rows
}

func describeCancellation(number protocol.Uint64) Row {
	return Row{"cancel change", fmt.Sprint(uint64(number))}
}

func describeAction(action *protocol.Governance, current, previous *protocol.Parameters) (rows []Row) {
	if action.Cancel != 0 {
		return []Row{describeCancellation(action.Cancel)}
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
		rows = append(rows, describeChange(action.Change, current, previous)...)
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

// describeChange returns the parameters that differ from current or from previous, which are those that the change
// replaces when it takes effect. It returns all of them if current is nil.
func describeChange(changed, current, previous *protocol.Parameters) (rows []Row) {
	if current == nil {
		return DescribeParameters(changed)
	}
	currentRows, previousRows := DescribeParameters(current), DescribeParameters(cmp.Or(previous, current))
	for index, after := range DescribeParameters(changed) {
		if after != previousRows[index] {
			rows = append(rows, Row{after.Key, previousRows[index].Value + " -> " + after.Value})
		} else if after != currentRows[index] {
			text := currentRows[index].Value + " -> " + after.Value + " (as in the previous pending change)"
			rows = append(rows, Row{after.Key, text})
		}
	}
	return rows
}

// DescribeDraft returns what the next action does.
func (c *Cluster) DescribeDraft(action *protocol.Governance) (rows []Row) {
	var previous *protocol.Parameters
	for _, change := range c.Rules.PendingChanges {
		if !isCancelledBy(&change, action) {
			previous = change.Change
		} else if action.Revoke != nil {
			rows = append(rows, describeCancellation(change.Number))
		}
	}
	return append(rows, describeAction(action, &c.Rules.Parameters, previous)...)
}

// DescribeRecord returns what an action of History has done or will do.
func (c *Cluster) DescribeRecord(record *protocol.GovernanceRecord) []Row {
	var previous *protocol.Parameters
	for _, change := range c.Rules.PendingChanges {
		if change.Number == record.Number {
			return describeAction(&record.Governance, &c.Rules.Parameters, previous)
		}
		previous = change.Change
	}
	if record.Effect != nil {
		previous = c.findParametersBefore(record.Effect.ConfigVersion)
	}
	return describeAction(&record.Governance, new(c.Domain.FindParametersAt(c.History, record.Sequence)), previous)
}

func (c *Cluster) findParametersBefore(configVersion protocol.Uint64) *protocol.Parameters {
	latest := &protocol.GovernanceEffect{Parameters: c.Domain.GetInitialParameters()}
	for index := range c.History {
		record := &c.History[index]
		for _, effect := range []*protocol.GovernanceEffect{record.RevocationEffect, record.Effect} {
			if effect != nil && effect.ConfigVersion > latest.ConfigVersion && effect.ConfigVersion < configVersion {
				latest = effect
			}
		}
	}
	return &latest.Parameters
}
