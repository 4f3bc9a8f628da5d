package bridge

import "arbiter/protocol"

// The reasons for which the bridge refuses a withdrawal, besides those of protocol.BridgeState. JSON-RPC carries them
// in error.data.reason.
const (
	// ReasonEpochUnresolved means that the bridge has no certified root for the epoch. Retry later.
	ReasonEpochUnresolved = protocol.ReasonEpochUnresolved
	// ReasonInvalidProof means that the epoch's root does not commit to the withdrawal.
	ReasonInvalidProof = protocol.ReasonInvalidProof
	// ReasonHoldActive means that the proof is valid and the root's hold has not ended. Retry later.
	ReasonHoldActive protocol.Reason = "hold_active"
	// ReasonAlreadyReleased means that the withdrawal has been paid.
	ReasonAlreadyReleased = protocol.ReasonAlreadyReleased
	// ReasonPaidOnL1 means that the deployment has L1 contracts, so its portal pays and no bridge does.
	ReasonPaidOnL1 protocol.Reason = "paid_on_l1"
	// ReasonHalted means that the arbiter has contradicted the bridge's record.
	ReasonHalted protocol.Reason = "bridge_halted"
)

// Totals summarizes the bridge's record.
type Totals struct {
	// Epoch is the last accepted epoch. The bridge has every root from epoch 1 to it.
	Epoch        protocol.Uint64 `json:"epoch"`
	DepositCount protocol.Uint64 `json:"depositCount"`
	PayoutCount  protocol.Uint64 `json:"payoutCount"`
	ReleaseCount protocol.Uint64 `json:"releaseCount"`
	// UnreplicatedCount is the part of ReleaseCount that the arbiter's list lacks.
	UnreplicatedCount protocol.Uint64 `json:"unreplicatedCount"`
	// UnpaidCount is the part of ReleaseCount that no certified root proves so far.
	UnpaidCount protocol.Uint64 `json:"unpaidCount"`
	// UncreditedCount is the part of ReleaseCount that is spent, but has no proof and no local evidence.
	UncreditedCount protocol.Uint64 `json:"uncreditedCount"`
	// HeldCount is the part of ReleaseCount that is proven, and waits for the end of a hold or of a pause.
	HeldCount protocol.Uint64 `json:"heldCount"`
	// ClearedEpoch is the last epoch whose hold has ended before any denial of it.
	ClearedEpoch protocol.Uint64 `json:"clearedEpoch"`
	// UncreditedPayoutCount is the number of last payouts that a pause delays or the verified deposits do not cover.
	UncreditedPayoutCount protocol.Uint64 `json:"uncreditedPayoutCount"`
	// Deposited and Paid are the sums of the bond deposits and payouts. Paid never exceeds Deposited.
	Deposited protocol.Amount `json:"deposited"`
	Paid      protocol.Amount `json:"paid"`
	// HaltCause describes the contradiction that halted the bridge. It is empty otherwise.
	HaltCause string `json:"haltCause,omitzero"`
	// PaidOnL1 is set once a deployment without a vault has a portal. The bridge then pays no withdrawal.
	PaidOnL1 bool `json:"paidOnL1,omitzero"`
	// SuccessorEpoch is the first epoch whose releases a successor deployment pays, or 0.
	SuccessorEpoch protocol.Uint64 `json:"successorEpoch,omitzero"`
	// Control is the arbiter's bridge state as last read, except that a confirmed denial is never forgotten.
	Control protocol.BridgeState `json:"control"`
}

// CheckNotHalted returns an error with ReasonHalted if the bridge has halted.
func (t Totals) CheckNotHalted() error {
	if t.HaltCause != "" {
		return protocol.Errorf(ReasonHalted, "%s", t.HaltCause)
	}
	return nil
}

// CheckNotSuspended returns an error if an operator has denied the root of epoch or paused the bridge.
func (t Totals) CheckNotSuspended(epoch protocol.Uint64) error {
	control := t.Control
	control.Open = true
	return control.CheckRelease(epoch)
}

// Status is the result of bridge_getStatus.
type Status struct {
	Genesis protocol.Genesis   `json:"genesis"`
	Signers []protocol.Address `json:"signers"`
	HoldMs  protocol.Uint64    `json:"holdMs"`
	// Address is that of the bridge's own key. It is zero until the bridge has first had every listed release.
	Address protocol.Address `json:"address,omitzero"`
	// NotReadyCause is empty while /readyz succeeds.
	NotReadyCause string `json:"notReadyCause,omitzero"`
	// LacksLaterRoot is set if the only cause is a resolved root after Epoch, so that claims up to Epoch succeed.
	LacksLaterRoot bool `json:"lacksLaterRoot,omitzero"`
	// PaysAutomatically is set if the bridge releases withdrawals without a claim. It has then released all of those up
	// to PaidEpoch.
	PaysAutomatically bool            `json:"paysAutomatically,omitzero"`
	PaidEpoch         protocol.Uint64 `json:"paidEpoch,omitzero"`
	Totals
}

// HeldRoot is an accepted root and the remainder of its hold.
type HeldRoot struct {
	protocol.Root
	HoldLeftMs protocol.Uint64 `json:"holdLeftMs"`
}

// Release records the payment of a withdrawal. Releases are numbered from 1.
type Release = protocol.ReleaseRecord
