package withdrawal

import (
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// State is the step that a withdrawal is waiting for.
type State string

// The states of an undisturbed withdrawal, in order.
const (
	StateUnsealed   State = "unsealed"
	StateUnproposed State = "unproposed"
	StatePending    State = "pending"
	StateResolved   State = "resolved"
	StateHeld       State = "held"
	StateClaimable  State = "claimable"
	StateReleased   State = "released"
)

// The states that only a withdrawal through an L1 portal has. There, StateHeld and StateClaimable follow its proof.
const (
	StateRelayed     State = "relayed"
	StateFinalized   State = "finalized"
	StateUnderfunded State = "underfunded"
	// StateFailed is final: the portal has finalized the withdrawal, but its call to the target failed.
	StateFailed State = "failed"
)

// The states that delay a withdrawal for an unknown time.
const (
	StateDisputed State = "disputed"
	StateOutage   State = "outage"
	StateHalted   State = "halted"
	StatePaused   State = "paused"
	StateDenied   State = "denied"
	// StateUnendorsed has the time until the fallback deadline. An endorsement or a validity proof shortens it.
	StateUnendorsed State = "unendorsed"
)

// Progress tells a user what a withdrawal is waiting for.
type Progress struct {
	State State `json:"state"`
	// TimeLeftMs is the expected time until the withdrawal is claimable if no dispute starts, or nil if it is unknown.
	// It includes the bridge's hold or the portal's delay.
	TimeLeftMs *protocol.Uint64 `json:"timeLeftMs"`
	Detail     string           `json:"detail"`
}

// Status describes a withdrawal.
type Status struct {
	Hash            protocol.Hash    `json:"withdrawalHash"`
	TransactionHash protocol.Hash    `json:"transactionHash"`
	Target          protocol.Address `json:"target"`
	Value           protocol.Amount  `json:"value"`
	BlockNumber     protocol.Uint64  `json:"l2BlockNumber"`
	Epoch           protocol.Uint64  `json:"epoch"`
	// Transfer is set for a withdrawal through the messenger.
	Transfer *opstack.Transfer `json:"transfer,omitempty"`
	Progress
}
