package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/protocol"
)

const formatVersion = 1

// ErrIncompatibleStore means that a data directory has another format version or belongs to another deployment.
var ErrIncompatibleStore = errors.New("incompatible bridge data directory")

type identity struct {
	Version     int           `json:"version"`
	GenesisHash protocol.Hash `json:"genesisHash"`
}

// store is the bridge's durable state. Pebble locks its directory.
type store struct {
	db       *pebble.DB
	identity identity
	// mutex also covers reads, because Pebble makes a batch visible before it is synced.
	mutex  sync.Mutex
	totals atomic.Pointer[Totals]
}

// quietLogger drops Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// openStore opens or creates the store of a deployment.
func openStore(fs vfs.FS, directory string, genesisHash protocol.Hash) (*store, error) {
	s, err := loadStore(directory, &pebble.Options{FS: fs})
	if err != nil {
		return nil, err
	}
	if s.identity == (identity{}) {
		s.identity = identity{Version: formatVersion, GenesisHash: genesisHash}
		err = s.runTransaction(func(t *transaction) error {
			t.setValue(tableIdentity.makeKey(), s.identity)
			return nil
		})
	} else if s.identity.GenesisHash != genesisHash {
		err = fmt.Errorf("%w: %s belongs to genesis %s, expected %s", ErrIncompatibleStore, directory, s.identity.GenesisHash, genesisHash)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func loadStore(directory string, options *pebble.Options) (*store, error) {
	options.FormatMajorVersion, options.Logger = pebble.FormatTableFormatV6, quietLogger{pebble.DefaultLogger}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open %s, which no running bridge may be using: %w", directory, err)
	}
	s := &store{db: db}
	s.totals.Store(&Totals{})
	err = s.runTransaction(func(t *transaction) error {
		if t.getValue(tableIdentity.makeKey(), &s.identity) && s.identity.Version != formatVersion {
			return fmt.Errorf("%w: %s has format version %d, expected %d", ErrIncompatibleStore, directory, s.identity.Version, formatVersion)
		}
		t.getValue(tableTotals.makeKey(), &t.totals)
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close waits for the running transaction. Later ones fail.
func (s *store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	db := s.db
	s.db = nil
	return db.Close()
}

// getTotals returns the committed totals without blocking.
func (s *store) getTotals() Totals { return *s.totals.Load() }

// runTransaction calls body exclusively. Unless it fails, its writes are committed atomically and synced.
func (s *store) runTransaction(body func(*transaction) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.db == nil {
		return pebble.ErrClosed
	}
	t := &transaction{batch: s.db.NewIndexedBatch(), totals: s.getTotals()}
	defer t.batch.Close()
	bodyError := body(t)
	if err := cmp.Or(t.err, bodyError); err != nil {
		return err
	}
	if !t.batch.Empty() {
		if err := t.batch.Commit(pebble.Sync); err != nil {
			return err
		}
	}
	s.totals.Store(new(t.totals))
	return nil
}

// updateState is runTransaction for a body that changes the totals.
func (s *store) updateState(body func(*transaction) error) error {
	return s.runTransaction(func(t *transaction) error {
		err := body(t)
		t.setValue(tableTotals.makeKey(), t.totals)
		return err
	})
}

// readValue returns the value of key, or nil if there is none.
func readValue[T any](s *store, key []byte) (value *T, err error) {
	err = s.runTransaction(func(t *transaction) error {
		t.getValue(key, &value)
		return nil
	})
	return value, err
}

// readRange returns the items of a numbered table from first to last, inclusive.
func readRange[T any](s *store, source table, first, last protocol.Uint64) ([]T, error) {
	items := make([]T, last+1-first)
	return items, s.runTransaction(func(t *transaction) error {
		for index := range items {
			if number := first + protocol.Uint64(index); !t.getValue(source.makeNumberKey(number), &items[index]) {
				return fmt.Errorf("table %q has no item %d", source, number)
			}
		}
		return nil
	})
}

// ReadRecord returns the roots, deposits and payouts in the data directory of a stopped bridge.
func ReadRecord(dataDir string) (protocol.BridgeRecord, error) {
	s, err := loadStore(dataDir, &pebble.Options{ReadOnly: true})
	if err != nil {
		return protocol.BridgeRecord{}, err
	}
	defer s.Close()
	if s.identity == (identity{}) {
		return protocol.BridgeRecord{}, fmt.Errorf("%w: no bridge has written to %s", ErrIncompatibleStore, dataDir)
	}
	totals := s.getTotals()
	roots, rootsError := readRange[protocol.Root](s, tableRoots, 1, totals.Epoch)
	deposits, depositsError := readRange[protocol.DepositRecord](s, tableDeposits, 1, totals.DepositCount)
	payouts, payoutsError := readRange[protocol.Payout](s, tablePayouts, 1, totals.PayoutCount)
	record := protocol.BridgeRecord{GenesisHash: s.identity.GenesisHash, Roots: roots, Deposits: deposits, Payouts: payouts}
	return record, cmp.Or(rootsError, depositsError, payoutsError)
}
