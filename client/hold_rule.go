package client

import (
	"time"

	"arbiter/protocol"
)

// HoldRule decides against which accepted roots a payer may pay. StreamPayments and the reference bridge both use it,
// and each supplies only its storage.
type HoldRule struct {
	Hold time.Duration
	// HoldTime is a reading of the payer's HoldClock.
	HoldTime time.Duration
	// GetHoldStart returns the reading at which the payer accepted the root of epoch, or false if it has not yet.
	GetHoldStart func(epoch protocol.Uint64) (holdStart time.Duration, isAccepted bool)
	// IsExemptFromDenial, unless it is nil, reports whether another payer can have paid against a denied root.
	IsExemptFromDenial func(epoch protocol.Uint64) bool
}

// HasHoldEnded reports whether the payer has accepted the root of epoch, and has held it for Hold.
func (r HoldRule) HasHoldEnded(epoch protocol.Uint64) bool {
	holdStart, isAccepted := r.GetHoldStart(epoch)
	return isAccepted && r.HoldTime >= holdStart+r.Hold
}

// EndHolds returns the new last epoch whose root has passed the hold before any denial of it. Roots are cleared in
// order, and stay cleared after a denial. During a pause it clears none, and canPay is false.
// control comes from PayerReader.ReadPaymentControl.
func (r HoldRule) EndHolds(
	clearedEpoch protocol.Uint64, control protocol.BridgeState,
) (_ protocol.Uint64, canPay bool) {
	for !control.Paused && r.canClear(clearedEpoch+1, control) {
		clearedEpoch++
	}
	return clearedEpoch, !control.Paused
}

func (r HoldRule) canClear(epoch protocol.Uint64, control protocol.BridgeState) bool {
	return r.HasHoldEnded(epoch) &&
		(!control.IsDenied(epoch) || (r.IsExemptFromDenial != nil && r.IsExemptFromDenial(epoch)))
}
