package tournament

import "arbiter/protocol"

// GetRules returns the replicated configuration. The caller may retain it but not modify it.
func (m *Machine) GetRules() protocol.Rules { return m.domain.GetInitialRules() }
