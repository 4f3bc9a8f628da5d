package bridge

import (
	"context"
	"slices"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// depositVerifier adds a recorded deposit to header.VerifiedFunds if a custodian has signed it, or the trusted history
// has it. A forged log can list any other. One goroutine at a time may use it.
type depositVerifier struct {
	follower *follower
	trusted  map[protocol.Deposit]bool
	// The first checkedCount deposits have been checked against custodians, who follow from the rules of configVersion.
	checkedCount  protocol.Uint64
	custodians    []protocol.Address
	configVersion protocol.Uint64
}

func newDepositVerifier(f *follower) *depositVerifier {
	v := &depositVerifier{follower: f, trusted: map[protocol.Deposit]bool{}}
	for _, deposit := range f.trusted.Deposits {
		v.trusted[deposit] = true
	}
	return v
}

func makeVerifiedDepositKey(deposit protocol.DepositRecord) []byte {
	return tableVerifiedDeposits.makeKey(deposit.DepositID[:]...)
}

// verifyDeposits checks the deposits that have been recorded since the last call. Signatures are recovered outside the
// store's lock.
func (v *depositVerifier) verifyDeposits(ctx context.Context, configVersion protocol.Uint64) error {
	if err := v.updateCustodians(ctx, configVersion); err != nil {
		return err
	}
	s := v.follower.store
	for count := s.getHeader().DepositCount; v.checkedCount < count; {
		last := min(count, v.checkedCount+protocol.MaxPageSize)
		deposits, err := v.listNewlyVerified(v.checkedCount+1, last)
		if err != nil {
			return err
		}
		if err := saveItems(s, deposits, (*transaction).addVerifiedDeposit); err != nil {
			return err
		}
		v.checkedCount = last
	}
	return nil
}

func (v *depositVerifier) listNewlyVerified(first, last protocol.Uint64) ([]protocol.DepositRecord, error) {
	s := v.follower.store
	deposits, err := readRange[protocol.DepositRecord](s, tableDeposits, first, last)
	if err != nil {
		return nil, err
	}
	var verified []protocol.DepositRecord
	for _, deposit := range deposits {
		countedNumber, err := readValue[protocol.Uint64](s, makeVerifiedDepositKey(deposit))
		if err != nil {
			return nil, err
		}
		if countedNumber == nil && v.isGenuine(deposit) {
			verified = append(verified, deposit)
		}
	}
	return verified, nil
}

func (v *depositVerifier) isGenuine(deposit protocol.DepositRecord) bool {
	return v.trusted[deposit.Deposit] || slices.ContainsFunc(v.custodians, func(custodian protocol.Address) bool {
		return v.follower.domain.IsDepositSignedBy(deposit, custodian)
	})
}

// updateCustodians finds the custodian of the genesis and each one whom the governors have named. A former one counts,
// because its deposits remain.
func (v *depositVerifier) updateCustodians(ctx context.Context, configVersion protocol.Uint64) error {
	f := v.follower
	// While payouts wait, the history is read again, because the last replica may have omitted an action.
	if v.custodians != nil && configVersion == v.configVersion && f.store.getHeader().UncreditedPayoutCount == 0 {
		return nil
	}
	rules, err := f.fetchRules(ctx)
	if err != nil {
		return err
	}
	previousCount := len(v.custodians)
	v.configVersion = configVersion
	v.custodians = protocol.AppendMissing(v.custodians, f.domain.Custodian)
	v.custodians = protocol.AppendMissing(v.custodians, v.listAppointedCustodians(rules.Governance)...)
	if len(v.custodians) > previousCount {
		v.checkedCount = 0
	}
	return nil
}

// listAppointedCustodians returns nil unless the governors have signed all of history.
func (v *depositVerifier) listAppointedCustodians(history []protocol.GovernanceRecord) (custodians []protocol.Address) {
	f := v.follower
	first := protocol.FirstGovernors{Governors: f.trusted.Governors, Threshold: f.trusted.GovernorThreshold}
	_, err := tournament.ReplayGovernance(f.domain, history, 0)
	if err != nil || !tournament.HasTrustedFirstGovernors(f.domain, history, first) {
		return nil
	}
	for _, action := range history {
		isUnsigned := action.Number == 1 && len(f.domain.Governors) == 0
		isCancellation := func(other protocol.GovernanceRecord) bool { return other.Cancel == action.Number }
		if action.Change != nil && !isUnsigned && !slices.ContainsFunc(history, isCancellation) {
			custodians = append(custodians, action.Change.Custodian)
		}
	}
	return custodians
}

// addVerifiedDeposit counts each deposit ID once, however often the list repeats it.
func (t *transaction) addVerifiedDeposit(deposit protocol.DepositRecord) {
	key := makeVerifiedDepositKey(deposit)
	if t.getValue(key, new(protocol.Uint64)) {
		return
	}
	t.setValue(key, deposit.Number)
	t.header.VerifiedFunds = t.addAmounts(t.header.VerifiedFunds, deposit.Amount)
	t.creditPayouts()
}
