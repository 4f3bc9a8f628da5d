package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// store is the bridge's durable state.
type store struct {
	db *pebble.DB
	// mutex also covers reads, because Pebble makes a batch visible before it is synced.
	mutex  sync.Mutex
	totals atomic.Pointer[Totals]
}

// quietLogger drops Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openStore(directory string, options *pebble.Options) (*store, error) {
	options.FormatMajorVersion, options.Logger = pebble.FormatTableFormatV6, quietLogger{pebble.DefaultLogger}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	s := &store{db: db}
	s.totals.Store(&Totals{})
	err = s.runTransaction(func(t *transaction) error {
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
