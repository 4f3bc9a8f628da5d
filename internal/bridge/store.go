package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"arbiter/internal/platform/pebbledb"
	"arbiter/protocol"
)

// header is the part of the record that every transaction rewrites.
type header struct {
	Totals
	// FormatVersion is absent in version 1.
	FormatVersion int `json:"formatVersion"`
	// The hash chains over the recorded prefix of each of the arbiter's lists.
	DepositHash protocol.Hash `json:"depositHash"`
	PayoutHash  protocol.Hash `json:"payoutHash"`
	ReleaseHash protocol.Hash `json:"releaseHash"`
	// VerifiedFunds is the sum of the verified deposits, less the credited payouts.
	VerifiedFunds protocol.Amount `json:"verifiedFunds"`
	// HoldTime is a past reading of the HoldClock, not before the start of any hold.
	HoldTime time.Duration `json:"holdTime"`
	// RequiresProofs is set once the record has every release from before rule version 3.
	RequiresProofs bool `json:"requiresProofs"`
	// ConfigVersion is the highest of any recorded rules, or 0 if only an earlier version has recorded them.
	ConfigVersion protocol.Uint64 `json:"configVersion,omitzero"`
	// Signer and EndedFreezeMs are those of protocol.BridgeRecord.
	Signer        protocol.Address `json:"signer,omitzero"`
	EndedFreezeMs protocol.Uint64  `json:"endedFreezeMs,omitzero"`
	// RequiresSigner means that the record counts for no bridge while Signer is zero. Earlier versions set neither.
	RequiresSigner bool `json:"requiresSigner,omitzero"`
	// IsDenialUnconfirmed means that no majority of the replicas has reported Control.DeniedEpoch.
	// ConfirmedDeniedEpoch is then the last value that one has reported.
	IsDenialUnconfirmed  bool            `json:"isDenialUnconfirmed,omitzero"`
	ConfirmedDeniedEpoch protocol.Uint64 `json:"confirmedDeniedEpoch,omitzero"`
	// ArePayoutsPaused comes from a summary that is not older than any recorded payout, unlike Control.Paused.
	ArePayoutsPaused bool `json:"arePayoutsPaused,omitzero"`
	// Observations advance only while the bridge has peers and pays withdrawals.
	Observations observations `json:"observations,omitzero"`
	// PaidUntil is a position before which the record has a spent release for every withdrawal.
	PaidUntil paymentCursor `json:"paidUntil,omitzero"`
	// No key of tableHeld is below HeldFrom, so that a scan skips the deleted ones. The releases in tableUnpaid below
	// UncheckedFrom have failed against their roots.
	HeldFrom      releasePosition `json:"heldFrom,omitzero"`
	UncheckedFrom releasePosition `json:"uncheckedFrom,omitzero"`
	// Replaced is the watermark at the last start. It exceeds the record only after damage.
	Replaced watermark `json:"replaced,omitzero"`
}

// getReplicatedCount returns the length of the recorded prefix of the arbiter's list of releases.
func (h header) getReplicatedCount() protocol.Uint64 {
	if h.FormatVersion == 0 {
		return 0
	}
	return h.ReleaseCount - h.UnreplicatedCount
}

// store is the bridge's durable record.
type store struct {
	// mutex also covers reads, because Pebble makes a batch visible before it is synced.
	mutex     sync.RWMutex
	db        *pebble.DB
	committed atomic.Pointer[commit]
	// watermark is nil unless the store is writable and has a data directory.
	watermark *watermarkFile
}

// commit is a synced header. epochChanged closes when a later commit has another epoch.
type commit struct {
	header       header
	epochChanged chan struct{}
}

var errDamaged = errors.New("the record is damaged")

func openStore(directory string, options *pebble.Options) (*store, error) {
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	// A mass exit reads and writes several keys for each withdrawal, and all of them are hashes.
	options.CacheSize, options.MemTableSize, options.MemTableStopWritesThreshold = 64<<20, 16<<20, 4
	if options.ReadOnly { // A restore scans several records at once.
		options.CacheSize = 4 << 20
	}
	options.L0CompactionThreshold, options.L0StopWritesThreshold, options.LBaseMaxBytes = 8, 1000, 256<<20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebbledb.Open(directory, options)
	if err != nil {
		// An error of the operating system, other than a missing file, says nothing about the content.
		if !errors.As(err, new(syscall.Errno)) || errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: %w", errDamaged, err)
		}
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	var stored header
	exists, err := decodeValue(db, tableHeader.makeKey(), &stored)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	if !exists {
		stored.FormatVersion = formatVersion
	}
	s := &store{db: db}
	s.committed.Store(&commit{header: stored, epochChanged: make(chan struct{})})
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

// getHeader returns the committed header without blocking.
func (s *store) getHeader() header { return s.committed.Load().header }

// updateState calls body exclusively. Unless it fails, its writes and its header are committed atomically and synced.
func (s *store) updateState(body func(*transaction) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.db == nil {
		return pebble.ErrClosed
	}
	t := &transaction{batch: s.db.NewIndexedBatch(), header: s.getHeader()}
	defer t.batch.Close()
	bodyError := body(t)
	t.writeCredits()
	if t.header != s.getHeader() {
		t.setValue(tableHeader.makeKey(), t.header)
	}
	if err := cmp.Or(t.err, bodyError); err != nil || t.batch.Empty() {
		return err
	}
	if err := t.batch.Commit(pebble.Sync); err != nil {
		return err
	}
	previous := s.committed.Load()
	next := &commit{header: t.header, epochChanged: previous.epochChanged}
	if next.header.Epoch != previous.header.Epoch {
		next.epochChanged = make(chan struct{})
		defer close(previous.epochChanged)
	}
	s.committed.Store(next)
	if s.watermark != nil {
		s.watermark.raiseTo(previous.header, next.header)
	}
	return nil
}

// viewState calls body with the committed record.
func (s *store) viewState(body func(pebble.Reader) error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.db == nil {
		return pebble.ErrClosed
	}
	return body(s.db)
}

// readValue returns the value of key, or nil if there is none.
func readValue[T any](s *store, key []byte) (value *T, err error) {
	err = s.viewState(func(reader pebble.Reader) error {
		decoded := new(T)
		exists, err := decodeValue(reader, key, decoded)
		if exists {
			value = decoded
		}
		return err
	})
	return value, err
}

// readRange returns the items of a numbered table from first to last, inclusive.
func readRange[T any](s *store, source table, first, last protocol.Uint64) (items []T, err error) {
	count := int(last + 1 - first)
	err = s.viewState(func(reader pebble.Reader) error {
		items, err = scanTable[T](reader, source.makeNumberKey(first), count)
		return err
	})
	if err == nil && len(items) != count {
		return nil, fmt.Errorf("table %q has %d items from number %d, expected %d", source, len(items), first, count)
	}
	return items, err
}

// decodeValue decodes the value of key into target, and reports whether the key exists.
func decodeValue(reader pebble.Reader, key []byte, target any) (bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = errors.Join(unmarshalValue(value, target), closer.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read key %x: %w", key, err)
	}
	return true, nil
}

// decodeValues returns the value of each key, or nil for one that does not exist.
func decodeValues[T any](reader pebble.Reader, keys [][]byte) ([]*T, error) {
	values := make([]*T, len(keys))
	return values, pebbledb.GetAll(reader, keys, func(index int, data []byte) error {
		values[index] = new(T)
		if err := unmarshalValue(data, values[index]); err != nil {
			return fmt.Errorf("read key %x: %w", keys[index], err)
		}
		return nil
	})
}

// scanTable returns at most limit values in key order, from firstKey to the end of its table.
func scanTable[T any](reader pebble.Reader, firstKey []byte, limit int) ([]T, error) {
	bounds := &pebble.IterOptions{LowerBound: firstKey, UpperBound: []byte{firstKey[0] + 1}}
	return scanValues(reader, bounds, limit, func(T) bool { return true })
}

// scanValues returns the first limit values within bounds for which isSelected is true.
func scanValues[T any](
	reader pebble.Reader, bounds *pebble.IterOptions, limit int, isSelected func(T) bool,
) ([]T, error) {
	iterator, err := reader.NewIter(bounds)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	items := []T{}
	for iterator.First(); iterator.Valid() && len(items) < limit; iterator.Next() {
		var item T
		if err := unmarshalValue(iterator.Value(), &item); err != nil {
			return nil, fmt.Errorf("read key %x: %w", iterator.Key(), err)
		}
		if isSelected(item) {
			items = append(items, item)
		}
	}
	return items, iterator.Error()
}
