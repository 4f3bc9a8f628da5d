package rollup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// formatVersion covers the store's layout, the state transition function and the traffic generator.
const formatVersion = 1

// The first byte of a key. Only keys under prefixEpoch are ever deleted.
const (
	prefixConfig      = 'c' // the ChainConfig
	prefixHead        = 'h' // the last block
	prefixLastBlock   = 'l' // epoch: its last block
	prefixInputsRoot  = 'i' // epoch: its inputs root
	prefixMessages    = 'm' // block number: its inclusions, if it has any
	prefixTransaction = 't' // transaction hash or withdrawal hash: the inclusion
	prefixNode        = 'n' // hash: a trie node
	prefixEpoch       = 'z' // epoch, then one of the following
)

const (
	kindLedger        = iota // block number and byte offset: a chunk of the ledger before that block
	kindBlock                // block number: a block other than the last
	kindCheckpoints          // the output root after each segment
	kindSegmentHashes        // the leaves of the inputs tree
)

// errNotFound means that the store does not hold the requested data.
var errNotFound = errors.New("not produced yet or no longer retained")

// store is the durable chain. One goroutine writes, and any may read.
type store struct {
	db      *pebble.DB
	genesis *protocol.Genesis
	config  *ChainConfig
	// head is the last block that is on disk. Pebble shows a batch to readers before its sync completes,
	// so every read is also bounded by head.
	head atomic.Pointer[chain.Block]
	// closeMutex keeps a request that outlives the HTTP server's shutdown from reading a closed database.
	closeMutex sync.RWMutex
	isClosed   bool
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openStore(fs vfs.FS, directory string, genesis *protocol.Genesis, config *ChainConfig) (*store, error) {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatTableFormatV6, Logger: quietLogger{pebble.DefaultLogger},
		CacheSize: 32 << 20, MemTableSize: 8 << 20,
	}
	db, err := pebble.Open(filepath.Join(directory, "chain"), options)
	if err != nil {
		return nil, fmt.Errorf("open data_dir %s: %w", directory, err)
	}
	return &store{db: db, genesis: genesis, config: config}, nil
}

func (s *store) close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	s.isClosed = true
	return s.db.Close()
}

func makeKey(prefix byte, number protocol.Uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(number))
}

func makeHashKey(prefix byte, hash protocol.Hash) []byte { return append([]byte{prefix}, hash[:]...) }

func makeEpochKey(epoch protocol.Uint64, kind byte, number protocol.Uint64) []byte {
	return append(makeKey(prefixEpoch, epoch), makeKey(kind, number)...)
}

func (s *store) makeBlockKey(number protocol.Uint64) []byte {
	epoch := s.genesis.EpochOfBlock(number)
	if number == s.genesis.EpochEndBlock(epoch) {
		return makeKey(prefixLastBlock, epoch)
	}
	return makeEpochKey(epoch, kindBlock, number)
}

// makeLedgerKey returns the key of a chunk of the ledger after block.
func (s *store) makeLedgerKey(block protocol.Uint64, offset int) []byte {
	return binary.BigEndian.AppendUint32(makeEpochKey(s.genesis.EpochOfBlock(block+1), kindLedger, block+1), uint32(offset))
}

// readValue passes the value at key to decode, which must not retain it.
func (s *store) readValue(key []byte, decode func([]byte) error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		return pebble.ErrClosed
	}
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return errNotFound
	}
	if err != nil {
		return err
	}
	return errors.Join(decode(value), closer.Close())
}

func (s *store) readBytes(key []byte) (value []byte, err error) {
	err = s.readValue(key, func(stored []byte) error {
		value = bytes.Clone(stored)
		return nil
	})
	return value, err
}

func (s *store) readBlock(key []byte) (*chain.Block, error) {
	block := new(chain.Block)
	return block, s.readValue(key, func(value []byte) error { return rlp.DecodeBytes(value, block) })
}

func (s *store) getNode(hash protocol.Hash) ([]byte, error) {
	return s.readBytes(makeHashKey(prefixNode, hash))
}

// getCompletedEpoch returns the last epoch whose blocks are all on disk.
func (s *store) getCompletedEpoch() protocol.Uint64 {
	return s.head.Load().Number / s.genesis.BlocksPerEpoch
}

func (s *store) getBlock(number protocol.Uint64) (*chain.Block, error) {
	if head := s.head.Load(); number > head.Number {
		return nil, fmt.Errorf("block %d is after block %d: %w", number, head.Number, errNotFound)
	}
	block, err := s.readBlock(s.makeBlockKey(number))
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", number, err)
	}
	return block, nil
}

// readEpochValue returns a value that is written with the last block of epoch.
func (s *store) readEpochValue(epoch protocol.Uint64, key []byte) (value []byte, err error) {
	if err = errNotFound; epoch <= s.getCompletedEpoch() {
		value, err = s.readBytes(key)
	}
	if err != nil {
		return nil, fmt.Errorf("epoch %d: %w", epoch, err)
	}
	return value, nil
}

func (s *store) getSeal(epoch protocol.Uint64) (protocol.Seal, error) {
	seal := protocol.Seal{Epoch: epoch}
	inputsRoot, err := s.readEpochValue(epoch, makeKey(prefixInputsRoot, epoch))
	seal.InputsRoot.SetBytes(inputsRoot)
	return seal, err
}

func (s *store) getEpoch(epoch protocol.Uint64) (result opstack.Epoch, err error) {
	if result.Seal, err = s.getSeal(epoch); err == nil {
		result.Checkpoints, err = s.readEpochValue(epoch, makeEpochKey(epoch, kindCheckpoints, 0))
	}
	return result, err
}
