package bridge

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// A table is the first byte of a key. encodeValue defines the values.
type table byte

const (
	tableHeader   table = 't' // one header
	tableRoots    table = 'r' // epoch: acceptedRoot
	tableDeposits table = 'd' // number: protocol.DepositRecord
	tablePayouts  table = 'p' // number: protocol.Payout
	tableBalances table = 'b' // address: protocol.Amount
	tableRules    table = 'g' // one recordedRules
	// A root lacks checkpoints if an earlier version accepted it, or the trusted history has it.
	tableCheckpoints      table = 'k' // epoch: rootLink
	tableVerifiedDeposits table = 'i' // deposit ID: the number of the deposit that VerifiedFunds has counted
	// Each release in tableReleases is also in exactly one of tableReplicated and tableUnreplicated. Unless it is
	// imported, or in tableUnpaid, tableUncredited or tableHeld, it has been credited. Only an unpaid one leaves
	// tableReleases.
	tableReleases     table = 'w' // withdrawal hash: Release, without its proof
	tableUnpaid       table = 'o' // epoch and withdrawal hash: Release
	tableReplicated   table = 'n' // number of its last release: releaseChunk
	tableUnreplicated table = 'u' // number and withdrawal hash: Release
	tableUncredited   table = 'c' // withdrawal hash: the same hash
	tableVerified     table = 'v' // withdrawal hash: protocol.Release that this bridge submits without its proof
	tableHeld         table = 'h' // epoch and withdrawal hash: Release, without its proof
	tableHeldTargets  table = 'a' // target and withdrawal hash of each release in tableHeld: the same target
	tableLastPayouts  table = 'l' // address: the number of its last payout
	tableDenials      table = 'x' // denied epoch: the unpaused time at which a majority first reported it
)

func (t table) makeKey(suffix ...byte) []byte { return append([]byte{byte(t)}, suffix...) }

func (t table) makeNumberKey(number protocol.Uint64) []byte {
	return binary.BigEndian.AppendUint64(t.makeKey(), uint64(number))
}

// releasePosition is the rest of a key of tableHeld or tableUnpaid.
type releasePosition struct {
	Epoch protocol.Uint64 `json:"epoch"`
	Hash  protocol.Hash   `json:"hash"`
}

func getPosition(release Release) releasePosition {
	return releasePosition{Epoch: release.Epoch, Hash: release.WithdrawalHash}
}

func (t table) makePositionKey(position releasePosition) []byte {
	return append(t.makeNumberKey(position.Epoch), position.Hash[:]...)
}

// transaction reads its own writes, except for credits, and keeps its first error, which prevents the commit.
type transaction struct {
	batch  *pebble.Batch
	header header
	err    error
	// payableEpoch is the last epoch whose releases this transaction may credit, or 0.
	payableEpoch protocol.Uint64
	// credits holds the amounts that writeCredits adds to the balances.
	credits map[protocol.Address]protocol.Amount
}

func (t *transaction) recordError(err error) { t.err = cmp.Or(t.err, err) }

// getValue decodes the value of key into target, and reports whether the key exists.
func (t *transaction) getValue(key []byte, target any) bool {
	exists, err := decodeValue(t.batch, key, target)
	t.recordError(err)
	return exists
}

func (t *transaction) deleteValue(key []byte) { t.recordError(t.batch.Delete(key, nil)) }

func (t *transaction) setValue(key []byte, value any) {
	encoded, err := encodeValue(value)
	t.recordError(err)
	t.recordError(t.batch.Set(key, encoded, nil))
}

func (t *transaction) addAmounts(first, second protocol.Amount) protocol.Amount {
	sum, overflow := first.Add(second)
	if overflow {
		t.recordError(fmt.Errorf("the sum of %s and %s overflows uint256", first, second))
	}
	return sum
}

// creditBalance stands in for a transfer on L1. It commits together with the record that prevents its repetition.
func (t *transaction) creditBalance(recipient protocol.Address, amount protocol.Amount) {
	if t.credits == nil {
		t.credits = map[protocol.Address]protocol.Amount{}
	}
	t.credits[recipient] = t.addAmounts(t.credits[recipient], amount)
}

func (t *transaction) writeCredits() {
	var keys [][]byte
	var amounts []protocol.Amount
	for recipient, amount := range t.credits {
		keys, amounts = append(keys, tableBalances.makeKey(recipient[:]...)), append(amounts, amount)
	}
	balances, err := decodeValues[protocol.Amount](t.batch, keys)
	t.recordError(err)
	for index, amount := range amounts {
		if balances[index] != nil {
			amount = t.addAmounts(*balances[index], amount)
		}
		t.setValue(keys[index], amount)
	}
}
