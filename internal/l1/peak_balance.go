package l1

import (
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// peakBalanceDivisor converts the portal's peak balance to the default minimum.
const peakBalanceDivisor = 10

// peakBalance is the stored record of the highest balance that a replica has read for a portal.
type peakBalance struct {
	Portal  protocol.Address `json:"portal"`
	Balance protocol.Amount  `json:"balance"`
}

// peakTracker derives a minimum balance from the portal's own scale, because no single read of L1 or of the rollup
// yields what the portal owes. It stores the peak, so that a restart clears no alert.
type peakTracker struct {
	file statefile.File[peakBalance]
	peak peakBalance
}

// computeMinBalance records the current balance, and returns the one at which the portal counts as underfunded.
func (t *peakTracker) computeMinBalance(portal protocol.Address, balance protocol.Amount) protocol.Amount {
	if t.peak.Portal != portal {
		t.loadPeak(portal)
	}
	if balance.Cmp(t.peak.Balance) > 0 {
		t.peak.Balance = balance
		if err := t.file.SaveValue(t.peak); err != nil {
			t.file.Logger.Warn("cannot save the portal's peak balance", "error", err)
		}
	}
	return ToAmount(scaleWei(ToWei(t.peak.Balance), 1, peakBalanceDivisor))
}

func (t *peakTracker) loadPeak(portal protocol.Address) {
	t.peak = peakBalance{Portal: portal}
	if saved, _ := t.file.LoadValue(); saved.Portal == portal { // The file has logged any damage.
		t.peak = saved
	}
}
