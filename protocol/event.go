package protocol

// EventKind names a state change.
type EventKind string

// The event kinds, each with the Event fields that it sets.
const (
	// EventSealed sets Epoch and InputsRoot.
	EventSealed EventKind = "sealed"
	// EventDeposited sets Account and Amount.
	EventDeposited EventKind = "deposited"
	// EventProposed sets Account, Epoch, ClaimID, Parent, Root and DeadlineMs, for the first and each further backer.
	// From rule version 2 it also sets FallbackDeadlineMs and Endorsed, as the claim has them after the proposal.
	EventProposed EventKind = "proposed"
	// EventProven sets Epoch and ClaimID.
	EventProven EventKind = "proven"
	// EventEliminated sets Account, Amount, Epoch and ClaimID. The account no longer backs any claim.
	EventEliminated EventKind = "eliminated"
	// EventRemoved sets Status (faulty, cancelled or orphaned) and at most MaxTargets ClaimIDs.
	EventRemoved EventKind = "removed"
	// EventResolved sets Epoch, ClaimID, Root and DeadlineMs.
	EventResolved EventKind = "resolved"
	// EventPaid sets PayoutNumber, Account (the recipient) and Amount.
	EventPaid EventKind = "paid"
	// EventEndorsementChanged sets Endorsed and at most MaxTargets ClaimIDs. A vanguard was appointed or revoked.
	EventEndorsementChanged EventKind = "endorsementChanged"
	// EventConfigChanged sets ConfigVersion, RuleVersion and FromSequence. The Rules have changed.
	EventConfigChanged EventKind = "configChanged"
	// EventBridgeControlled sets Account (the sender). Summary.Bridge has changed.
	EventBridgeControlled EventKind = "bridgeControlled"
	// EventSealsVoided sets Epoch, the first unresolved one. It and all later epochs are unsealed again, and their next
	// seals may differ. The sequencer was revoked as compromised.
	EventSealsVoided EventKind = "sealsVoided"
)

// Event is one state change. Events are numbered from 1 without gaps, identically on every replica.
type Event struct {
	Number       Uint64      `json:"number"`
	Kind         EventKind   `json:"kind"`
	TimeMs       Uint64      `json:"timeMs"`
	Epoch        Uint64      `json:"epoch,omitzero"`
	InputsRoot   Hash        `json:"inputsRoot,omitzero"`
	Account      Address     `json:"account,omitzero"`
	Amount       Amount      `json:"amount,omitzero"`
	ClaimID      Hash        `json:"claimId,omitzero"`
	Parent       Hash        `json:"parent,omitzero"`
	Root         Hash        `json:"root,omitzero"`
	DeadlineMs   Uint64      `json:"deadlineMs,omitzero"`
	Status       ClaimStatus `json:"status,omitzero"`
	ClaimIDs     []Hash      `json:"claimIds,omitzero"`
	PayoutNumber Uint64      `json:"payoutNumber,omitzero"`

	FallbackDeadlineMs Uint64 `json:"fallbackDeadlineMs,omitzero"`
	Endorsed           bool   `json:"endorsed,omitzero"`
	ConfigVersion      Uint64 `json:"configVersion,omitzero"`
	RuleVersion        Uint64 `json:"ruleVersion,omitzero"`
	// FromSequence is the sequence of the first submission that follows the change.
	FromSequence Uint64 `json:"fromSequence,omitzero"`
}
