package prover

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

const (
	formatVersion = 1
	// receiptFileFormat is the name of an epoch's file, which holds one JSON receipt per line.
	receiptFileFormat = "receipts-%d.jsonl"
)

// receiptStore keeps the receipts of unresolved epochs. A receipt's signature is its checksum, and a lost one is
// computed again, so nothing is synced. It is safe for concurrent use.
type receiptStore struct {
	io.Closer
	directory string

	mutex  sync.Mutex
	epochs map[protocol.Uint64]bool
}

// receiptFilter checks a receipt's signature and beneficiary.
type receiptFilter func(*protocol.Receipt) bool

// openReceiptStore locks the directory, and returns its receipts for which isUsable returns true.
func openReceiptStore(
	directory string, domain *protocol.Domain, isUsable receiptFilter,
) (*receiptStore, []protocol.Receipt, error) {
	pin := datadir.Pin{Service: "prover", FormatVersion: formatVersion, GenesisHash: domain.GenesisHash}
	lock, err := datadir.OpenRecomputable(directory, pin)
	if err != nil {
		return nil, nil, err
	}
	store := &receiptStore{Closer: lock, directory: directory, epochs: map[protocol.Uint64]bool{}}
	receipts, err := store.loadReceipts(isUsable)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("read the stored receipts: %w", err), lock.Close())
	}
	return store, receipts, nil
}

func (s *receiptStore) loadReceipts(isUsable receiptFilter) (receipts []protocol.Receipt, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		var epoch protocol.Uint64
		if _, err := fmt.Sscanf(entry.Name(), receiptFileFormat, &epoch); err != nil {
			continue
		}
		data, err := os.ReadFile(filepath.Join(s.directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		s.epochs[epoch] = true
		receipts = append(receipts, decodeReceipts(data, isUsable)...)
	}
	return receipts, err
}

// decodeReceipts skips each line that is not a usable receipt.
func decodeReceipts(data []byte, isUsable receiptFilter) (receipts []protocol.Receipt) {
	lines := slices.Collect(bytes.Lines(data))
	decoded := make([]*protocol.Receipt, len(lines))
	runInParallel(len(lines), func(index int) {
		if receipt := new(protocol.Receipt); json.Unmarshal(lines[index], receipt) == nil && isUsable(receipt) {
			decoded[index] = receipt
		}
	})
	for _, receipt := range decoded {
		if receipt != nil {
			receipts = append(receipts, *receipt)
		}
	}
	return receipts
}

func (s *receiptStore) getPath(epoch protocol.Uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf(receiptFileFormat, epoch))
}

func (s *receiptStore) saveReceipts(receipts ...*protocol.Receipt) (err error) {
	lines := map[protocol.Uint64][]byte{}
	for _, receipt := range receipts {
		line, err := json.Marshal(receipt)
		if err != nil {
			return err
		}
		// The leading line break separates the receipt from a torn write before it.
		lines[receipt.Epoch] = append(append(lines[receipt.Epoch], '\n'), line...)
	}
	for epoch, data := range lines {
		err = cmp.Or(s.appendToFile(epoch, data), err)
	}
	return err
}

func (s *receiptStore) appendToFile(epoch protocol.Uint64, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, err := os.OpenFile(s.getPath(epoch), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	s.epochs[epoch] = true
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// deleteReceipts deletes the receipts of all epochs up to resolvedEpoch.
func (s *receiptStore) deleteReceipts(resolvedEpoch protocol.Uint64) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for epoch := range s.epochs {
		if epoch <= resolvedEpoch {
			delete(s.epochs, epoch)
			err = errors.Join(err, os.RemoveAll(s.getPath(epoch)))
		}
	}
	return err
}
