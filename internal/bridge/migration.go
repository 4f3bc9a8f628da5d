package bridge

import (
	"cmp"
	"math"

	"arbiter/protocol"
)

// migrateRecord converts a record to formatVersion.
func (t *transaction) migrateRecord() error {
	storedVersion := t.header.FormatVersion
	if storedVersion == formatVersion {
		return nil
	}
	t.header.FormatVersion = formatVersion
	if storedVersion == 3 { // Format 4 only adds an encoding.
		return nil
	}
	// The earlier version has credited payouts against these deposits, so they count as verified.
	deposits, err := scanTable[protocol.DepositRecord](t.batch, tableDeposits.makeKey(), math.MaxInt)
	for _, deposit := range deposits {
		t.setValue(makeVerifiedDepositKey(deposit), deposit.Number)
	}
	t.header.VerifiedFunds = t.header.Deposited.Sub(t.header.Paid)
	if err != nil || storedVersion > 0 {
		return err
	}
	return t.migrateVersion1(deposits)
}

func (t *transaction) migrateVersion1(deposits []protocol.DepositRecord) error {
	roots, rootsError := scanTable[acceptedRoot](t.batch, tableRoots.makeKey(), math.MaxInt)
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
	return cmp.Or(rootsError, payoutsError, releasesError)
}
