package bridge

import (
	"cmp"
	"math"

	"arbiter/protocol"
)

// migrateRecord converts a record to formatVersion. Version 3 only adds fields and tables, which start empty.
func (t *transaction) migrateRecord() error {
	isVersion1 := t.header.FormatVersion == 0
	t.header.FormatVersion = formatVersion
	if !isVersion1 {
		return nil
	}
	roots, rootsError := scanTable[acceptedRoot](t.batch, tableRoots.makeKey(), math.MaxInt)
	deposits, depositsError := scanTable[protocol.DepositRecord](t.batch, tableDeposits.makeKey(), math.MaxInt)
	payouts, payoutsError := scanTable[protocol.Payout](t.batch, tablePayouts.makeKey(), math.MaxInt)
	releases, releasesError := scanTable[Release](t.batch, tableReleases.makeKey(), math.MaxInt)
	// The bridge is known to have run until it accepted its last root, so the holds continue from that moment.
	for _, root := range roots {
		t.header.HoldTime = max(t.header.HoldTime, root.AcceptedAt.Sub(roots[0].AcceptedAt))
		root.HoldStart = t.header.HoldTime
		t.setValue(tableRoots.makeNumberKey(root.Epoch), root)
	}
	for _, deposit := range deposits {
		t.header.DepositHash = chainDeposit(t.header.DepositHash, deposit)
	}
	for _, payout := range payouts {
		t.header.PayoutHash = protocol.ChainPayout(t.header.PayoutHash, payout)
	}
	for _, release := range releases {
		t.markUnreplicated(release)
	}
	return cmp.Or(rootsError, depositsError, payoutsError, releasesError)
}
