package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

const (
	formatVersion      = 1
	storeDirectoryName = "record"
)

// withStore calls action while it holds the lock of a data directory with this format version and genesis.
func withStore(dataDir string, genesisHash protocol.Hash, options *pebble.Options, action func(*store) error) error {
	lock, err := datadir.Open(dataDir, datadir.Pin{Service: "bridge", FormatVersion: formatVersion, GenesisHash: genesisHash})
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := openStore(filepath.Join(dataDir, storeDirectoryName), options)
	if err != nil {
		return err
	}
	return errors.Join(action(s), s.Close())
}

// ReadRecord returns the roots, deposits and payouts in the data directory of a stopped bridge.
func ReadRecord(dataDir string, genesisHash protocol.Hash) (protocol.BridgeRecord, error) {
	record := protocol.BridgeRecord{GenesisHash: genesisHash}
	if _, err := os.Stat(filepath.Join(dataDir, storeDirectoryName)); err != nil {
		return record, fmt.Errorf("%s is not the data directory of a bridge: %w", dataDir, err)
	}
	err := withStore(dataDir, genesisHash, &pebble.Options{ReadOnly: true}, func(s *store) error {
		var rootsError, depositsError, payoutsError error
		totals := s.getTotals()
		record.Roots, rootsError = readRange[protocol.Root](s, tableRoots, 1, totals.Epoch)
		record.Deposits, depositsError = readRange[protocol.DepositRecord](s, tableDeposits, 1, totals.DepositCount)
		record.Payouts, payoutsError = readRange[protocol.Payout](s, tablePayouts, 1, totals.PayoutCount)
		return cmp.Or(rootsError, depositsError, payoutsError)
	})
	return record, err
}
