package protocol

import "arbiter/internal/wire/codec"

// Kind names the body of a submission.
type Kind string

// The submission kinds. Each equals the JSON name of its body.
const (
	KindSeal          Kind = "seal"
	KindDeposit       Kind = "deposit"
	KindPropose       Kind = "propose"
	KindProveFault    Kind = "proveFault"
	KindProveValidity Kind = "proveValidity"
	KindWithdraw      Kind = "withdraw"
	KindGovernance    Kind = "governance"
	KindRelease       Kind = "release"
	KindBridgeControl Kind = "bridgeControl"
	KindReleaseBatch  Kind = "releaseBatch"
	// KindInternal appears in results only. Replicas propose such commands, and clients can't.
	KindInternal Kind = "internal"
)

// body is implemented by the content of each kind of submission.
type body interface {
	// visitFields defines the binary encoding.
	visitFields(c *codec.Codec)
	// checkShape returns a malformed error for content that no state accepts.
	checkShape(genesis *Genesis) error
	// hashStruct returns the EIP-712 struct hash. claimID is Identified.ClaimID.
	hashStruct(sender, claimID Hash) Hash
}

type kindDefinition struct {
	kind Kind
	// ruleVersion is the first rule version that has the kind.
	ruleVersion Uint64
	isSet       func(*Submission) bool
	// ensureBody returns the submission's body of this kind, and allocates it if it is nil.
	ensureBody func(*Submission) body
}

// kinds is indexed by the tag of the binary encoding, so a new kind goes last.
var kinds = [...]kindDefinition{
	defineKind(KindSeal, RuleVersion1, func(s *Submission) **Seal { return &s.Seal }),
	defineKind(KindDeposit, RuleVersion1, func(s *Submission) **Deposit { return &s.Deposit }),
	defineKind(KindPropose, RuleVersion1, func(s *Submission) **Propose { return &s.Propose }),
	defineKind(KindProveFault, RuleVersion1, func(s *Submission) **ProveFault { return &s.ProveFault }),
	defineKind(KindProveValidity, RuleVersion1, func(s *Submission) **ProveValidity { return &s.ProveValidity }),
	defineKind(KindWithdraw, RuleVersion1, func(s *Submission) **Withdraw { return &s.Withdraw }),
	defineKind(KindGovernance, RuleVersion2, func(s *Submission) **Governance { return &s.Governance }),
	defineKind(KindRelease, RuleVersion2, func(s *Submission) **Release { return &s.Release }),
	defineKind(KindBridgeControl, RuleVersion2, func(s *Submission) **BridgeControl { return &s.BridgeControl }),
	defineKind(KindInternal, RuleVersion1, func(s *Submission) **Internal { return &s.Internal }),
	defineKind(KindReleaseBatch, RuleVersion5, func(s *Submission) **ReleaseBatch { return &s.ReleaseBatch }),
}

func defineKind[T any, P interface {
	*T
	body
}](kind Kind, ruleVersion Uint64, getField func(*Submission) **T) kindDefinition {
	return kindDefinition{
		kind:        kind,
		ruleVersion: ruleVersion,
		isSet:       func(s *Submission) bool { return *getField(s) != nil },
		ensureBody:  func(s *Submission) body { return P(ensureAllocated(getField(s))) },
	}
}

// findTag returns the index in kinds of the submission's body, or -1 unless exactly one body is set.
func (s *Submission) findTag() int {
	found := -1
	for tag := range kinds {
		if !kinds[tag].isSet(s) {
			continue
		}
		if found >= 0 {
			return -1
		}
		found = tag
	}
	return found
}

// Kind returns the kind of the body, or "" unless exactly one body is set.
func (s *Submission) Kind() Kind {
	if tag := s.findTag(); tag >= 0 {
		return kinds[tag].kind
	}
	return ""
}

// GetRuleVersion returns the first rule version that has the kind, or 0 for an unknown kind.
func (k Kind) GetRuleVersion() Uint64 {
	for tag := range kinds {
		if kinds[tag].kind == k {
			return kinds[tag].ruleVersion
		}
	}
	return 0
}

// ListKinds returns the kinds that clients can submit.
func ListKinds() []Kind {
	var public []Kind
	for tag := range kinds {
		if kinds[tag].kind != KindInternal {
			public = append(public, kinds[tag].kind)
		}
	}
	return public
}

func newBodyCountError() error {
	return Errorf(ReasonMalformed, "a submission must have exactly one of %v", ListKinds())
}
