package protocol

import "slices"

// Rules is the replicated configuration. Holders share the slices and must not modify them.
type Rules struct {
	RuleVersion Uint64 `json:"ruleVersion"`
	// ConfigVersion changes whenever another field does.
	ConfigVersion Uint64 `json:"configVersion"`
	// Parameters are the values in force.
	Parameters Parameters `json:"parameters"`
	// GovernanceCount is the number of the last accepted governance action.
	GovernanceCount Uint64 `json:"governanceCount"`
	// PendingChanges are in the order in which they take effect.
	PendingChanges []GovernanceRecord `json:"pendingChanges"`
	// RevokedKeys can never have a role again.
	RevokedKeys []Address `json:"revokedKeys"`
	// RevokedCertificates are the serial numbers of revoked TLS certificates, as big-endian words.
	RevokedCertificates []Hash `json:"revokedCertificates"`
	// AwaitsVanguards is set from rule version 3, while the last vanguard has gone without WithoutVanguards.
	AwaitsVanguards bool `json:"awaitsVanguards,omitzero"`
}

// RequiresEndorsement reports whether a claim that no vanguard backs has the longer of the two windows.
func (r *Rules) RequiresEndorsement() bool {
	return len(r.Parameters.Vanguards) > 0 || r.AwaitsVanguards
}

// CheckGovernors returns an unauthorized error unless signers, which are distinct, include enough governors.
func (p *Parameters) CheckGovernors(signers []Address) error {
	if len(p.Governors) == 0 {
		return Errorf(ReasonUnauthorized, "the deployment has no governors")
	}
	var count Uint64
	for _, signer := range signers {
		if slices.Contains(p.Governors, signer) {
			count++
		}
	}
	if count < p.GovernorThreshold {
		return Errorf(ReasonUnauthorized, "%d governors have signed the action, expected at least %d",
			count, p.GovernorThreshold)
	}
	return nil
}

// CheckAction returns the rejection of a well-formed action under these rules, apart from its signatures.
func (r *Rules) CheckAction(action *Governance) error {
	if action.IsCombined() && r.RuleVersion < RuleVersion3 {
		return Errorf(ReasonRuleVersion, "the action requires rule version 3, but version %d is in force: "+
			"upgrade every replica first, or replace a lost voter with arbiter apply", r.RuleVersion)
	}
	if expected := r.GovernanceCount + 1; action.Number != expected {
		return Errorf(ReasonOutOfOrder, "governance action has number %d, expected %d", action.Number, expected)
	}
	if action.Change != nil {
		if err := r.checkNotRevoked(action.Change.HasAddress); err != nil {
			return err
		}
	}
	if action.Revoke != nil {
		return r.checkRevocation(action.Revoke)
	}
	isTarget := func(change GovernanceRecord) bool { return change.Number == action.Cancel }
	if action.Cancel != 0 && !slices.ContainsFunc(r.PendingChanges, isTarget) {
		return Errorf(ReasonChangeNotPending, "action %d is not a pending change", action.Cancel)
	}
	return nil
}

func (r *Rules) checkRevocation(revocation *Revocation) error {
	remaining := revocation.ApplyTo(&r.Parameters)
	if Uint64(len(remaining.Governors)) < remaining.GovernorThreshold {
		return Errorf(ReasonTooFewGovernors, "the revocation would leave %d governors, expected at least %d",
			len(remaining.Governors), remaining.GovernorThreshold)
	}
	appointed := slices.Concat(revocation.Executors, revocation.Vanguards)
	return r.checkNotRevoked(func(address Address) bool { return slices.Contains(appointed, address) })
}

func (r *Rules) checkNotRevoked(isNamed func(Address) bool) error {
	if index := slices.IndexFunc(r.RevokedKeys, isNamed); index >= 0 {
		return Errorf(ReasonKeyRevoked, "the action names the revoked key %s", r.RevokedKeys[index])
	}
	return nil
}
