package bridge

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// A table is the first byte of a key. Values are JSON.
type table byte

const (
	tableTotals   table = 't' // one Totals
	tableRoots    table = 'r' // epoch: acceptedRoot
	tableDeposits table = 'd' // number: protocol.DepositRecord
	tablePayouts  table = 'p' // number: protocol.Payout
	tableReleases table = 'w' // withdrawal hash: Release
	tableBalances table = 'b' // address: protocol.Amount
)

func (t table) makeKey(suffix ...byte) []byte { return append([]byte{byte(t)}, suffix...) }

func (t table) makeNumberKey(number protocol.Uint64) []byte {
	return binary.BigEndian.AppendUint64(t.makeKey(), uint64(number))
}

// transaction reads its own writes and keeps its first error, which prevents the commit.
type transaction struct {
	batch  *pebble.Batch
	totals Totals
	err    error
}

func (t *transaction) recordError(err error) { t.err = cmp.Or(t.err, err) }

// getValue decodes the value of key into target, and reports whether the key exists.
func (t *transaction) getValue(key []byte, target any) bool {
	value, closer, err := t.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	if err == nil {
		err = errors.Join(json.Unmarshal(value, target), closer.Close())
	}
	if err != nil {
		t.recordError(fmt.Errorf("read key %x: %w", key, err))
	}
	return err == nil
}

func (t *transaction) setValue(key []byte, value any) {
	encoded, err := json.Marshal(value)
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
	key := tableBalances.makeKey(recipient[:]...)
	var balance protocol.Amount
	t.getValue(key, &balance)
	t.setValue(key, t.addAmounts(balance, amount))
}
