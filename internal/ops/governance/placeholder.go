package governance

import (
	"slices"

	"arbiter/protocol"
)

// placeholderAddress has no known key, so a role that it holds is vacant. A change must name a sequencer, an executor
// and, without a vault, a custodian, whereas a revocation can leave none.
var placeholderAddress = protocol.Address{18: 0xde, 19: 0xad}

// fillVacantRoles returns parameters with placeholderAddress in each mandatory role that has no key.
func fillVacantRoles(parameters protocol.Parameters, genesis *protocol.Genesis) *protocol.Parameters {
	if parameters.Sequencer == (protocol.Address{}) {
		parameters.Sequencer = placeholderAddress
	}
	if parameters.Custodian == (protocol.Address{}) && genesis.Vault == nil {
		parameters.Custodian = placeholderAddress
	}
	if len(parameters.Executors) == 0 {
		parameters.Executors = []protocol.Address{placeholderAddress}
	}
	return &parameters
}

// clearVacantRoles is the inverse of fillVacantRoles.
func clearVacantRoles(parameters protocol.Parameters) *protocol.Parameters {
	for _, role := range []*protocol.Address{&parameters.Sequencer, &parameters.Custodian} {
		if *role == placeholderAddress {
			*role = protocol.Address{}
		}
	}
	parameters.Executors = Subtract(parameters.Executors, []protocol.Address{placeholderAddress})
	return &parameters
}

// removePlaceholders makes a vacant role read the same after a change as after a revocation.
func removePlaceholders(rules *protocol.Rules) {
	rules.Parameters = *clearVacantRoles(rules.Parameters)
	rules.PendingChanges = slices.Clone(rules.PendingChanges)
	for index := range rules.PendingChanges {
		pending := &rules.PendingChanges[index]
		pending.Change = clearVacantRoles(*pending.Change)
	}
}
