package rollup

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/pebbledb"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// formatVersion covers the store's layout, the state transition function and the traffic generator.
// Version 3 keeps the input log in a directory of its own: see migrateDirectory.
// Version 4 has a record for each signed transaction, and indexes by address: see convertInclusions.
const formatVersion = 4

// databaseName is the subdirectory of data_dir that holds the store.
const databaseName = "chain"

// The first byte of a key. Only keys under prefixEpoch are ever deleted.
// The epochs in keys count from block 0, whatever the deployment's anchor block.
const (
	prefixRevoked      = 'v' // the serial numbers of the revoked TLS certificates
	prefixUnconfirmed  = 'u' // those that no majority of the replicas has confirmed
	prefixSealMismatch = 'a' // the sealMismatch
	prefixLogMismatch  = 'd' // whether the chain differs from that of the group
	prefixShape        = 's' // the fields of the genesis on which the content depends
	prefixCopied       = 'p' // the last block that a snapshot has covered
	prefixSnapshotRoot = 'q' // the opstack.SnapshotRoot of that block
	prefixConfig       = 'c' // the ChainConfig
	prefixHead         = 'h' // the last block
	prefixLastBlock    = 'l' // epoch: its last block
	prefixInputsRoot   = 'i' // epoch: its inputs root
	prefixCheckpoints  = 'o' // epoch: a copy of kindCheckpoints that is never pruned
	prefixRebuilt      = 'b' // epoch: an empty value, once epochRebuilder has executed it
	prefixInclusion    = 'x' // position: the inclusion
	prefixTransaction  = 't' // transaction hash or withdrawal hash: the position
	prefixSender       = 'f' // address and position of a withdrawal: an empty value
	prefixTarget       = 'g' // likewise
	prefixNode         = 'n' // hash: a trie node
	prefixEpoch        = 'z' // epoch, then one of the following
)

// prefixMessages has a block's legacyInclusions under its number. Only format versions 1 to 3 wrote it.
const prefixMessages = 'm'

// Only format version 2 wrote these keys.
const (
	prefixRecord = 'r' // the acceptorState
	prefixInputs = 'e' // block number: its committed transactions, until it was executed
	prefixMarker = 'k' // the directory's datadir.Marker
)

const (
	kindLedger        = iota // block number and byte offset: a chunk of the ledger before that block
	kindBlock                // block number: a block other than the last
	kindCheckpoints          // the output root after each segment
	kindSegmentHashes        // the leaves of the inputs tree
)

var (
	// errNotFound means that the store does not hold the requested data.
	errNotFound    = errors.New("not found")
	errNotProduced = fmt.Errorf("%w: not produced yet", errNotFound)
	errPruned      = fmt.Errorf("%w: pruned", errNotFound)
)

// markPruned classifies the error of a read of data that the store once held.
func markPruned(err error) error {
	if errors.Is(err, errNotFound) {
		return errPruned
	}
	return err
}

// store is the durable chain. One goroutine writes blocks, and any goroutine may read.
type store struct {
	db      *pebble.DB
	genesis *protocol.Genesis
	// layout is genesis with anchor block 0. It numbers the epochs in keys.
	layout protocol.Genesis
	config *ChainConfig
	// head is the last block that is on disk. Pebble shows a batch to readers before its sync completes,
	// so every read is also bounded by head.
	head atomic.Pointer[chain.Block]
	// headChanged is closed and replaced after each change of head.
	headChanged atomic.Pointer[chan struct{}]
	// resolved is nil until the arbiter has answered. No later block is pruned.
	resolved atomic.Pointer[resolvedOutput]
	// matchedBlock is the last block whose resolved root is known to be the node's own.
	matchedBlock atomic.Uint64
	// skippedBlockCount is the number of blocks that snapshots have covered since the start.
	skippedBlockCount atomic.Uint64
	// intact ends with an unusableStoreError once a read has found a damaged table.
	intact context.Context
	// closeMutex keeps a request that outlives the HTTP server's shutdown from reading a closed database.
	closeMutex sync.RWMutex
	isClosed   bool
}

func openStore(fs vfs.FS, directory string, genesis *protocol.Genesis, config *ChainConfig) (*store, error) {
	s := &store{genesis: genesis, layout: *genesis, config: config}
	var reportDamage context.CancelCauseFunc
	s.intact, reportDamage = context.WithCancelCause(context.Background())
	// Pebble charges its memtables to the cache, so the cache must be several times as large.
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatTableFormatV6, CacheSize: 96 << 20, MemTableSize: 16 << 20,
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			reportDamage(unusableStoreError{fmt.Errorf("%s: %w", info.Path, info.Details)})
		}},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebbledb.Open(filepath.Join(directory, databaseName), options)
	if err != nil {
		return nil, fmt.Errorf("open data_dir %s: %w", directory, err)
	}
	s.db = db
	s.layout.AnchorBlock = 0
	s.headChanged.Store(new(make(chan struct{})))
	return s, nil
}

func (s *store) setHead(head *chain.Block) {
	s.head.Store(head)
	close(*s.headChanged.Swap(new(make(chan struct{}))))
}

// waitForBlock returns nil once the store serves the block.
func (s *store) waitForBlock(ctx context.Context, number protocol.Uint64) error {
	for {
		changed := *s.headChanged.Load()
		head := s.head.Load().Number
		if head >= number {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("the node has executed %d of %d blocks: %w", head, number, ctx.Err())
		}
	}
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
	epoch := s.layout.EpochOfBlock(number)
	if number == s.layout.EpochEndBlock(epoch) {
		return makeKey(prefixLastBlock, epoch)
	}
	return makeEpochKey(epoch, kindBlock, number)
}

// makeLedgerKey returns the key of a chunk of the ledger after block.
func (s *store) makeLedgerKey(block protocol.Uint64, offset int) []byte {
	key := makeEpochKey(s.layout.EpochOfBlock(block+1), kindLedger, block+1)
	return binary.BigEndian.AppendUint32(key, uint32(offset))
}

// useDatabase calls use unless the store is closed, and keeps it open meanwhile.
func (s *store) useDatabase(use func() error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		return pebble.ErrClosed
	}
	return use()
}

// readValue passes the value at key to decode, which must not retain it.
func (s *store) readValue(key []byte, decode func([]byte) error) error {
	return s.useDatabase(func() error {
		value, closer, err := s.db.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return errNotFound
		}
		if err != nil {
			return err
		}
		return errors.Join(decode(value), closer.Close())
	})
}

// readJSON leaves target unchanged if key is absent.
func (s *store) readJSON(key []byte, target any) error {
	decode := func(value []byte) error { return json.Unmarshal(value, target) }
	if err := s.readValue(key, decode); !errors.Is(err, errNotFound) {
		return err
	}
	return nil
}

// useIterator passes use an unpositioned iterator over the keys from lowerBound to before upperBound.
func (s *store) useIterator(lowerBound, upperBound []byte, use func(*pebble.Iterator) error) error {
	return s.useDatabase(func() error {
		iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
		if err != nil {
			return err
		}
		return errors.Join(use(iterator), iterator.Close())
	})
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
	return max(s.genesis.EpochOfBlock(s.head.Load().Number+1), 1) - 1
}

// getKeyEpoch converts an epoch of the deployment to the epoch in keys.
func (s *store) getKeyEpoch(epoch protocol.Uint64) protocol.Uint64 {
	return s.layout.EpochOfBlock(s.genesis.EpochEndBlock(epoch))
}

func (s *store) getBlock(number protocol.Uint64) (*chain.Block, error) {
	if head := s.head.Load(); number > head.Number {
		return nil, fmt.Errorf("block %d is after block %d: %w", number, head.Number, errNotProduced)
	}
	block, err := s.readBlock(s.makeBlockKey(number))
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", number, markPruned(err))
	}
	return block, nil
}

// readEpochValue returns a value that is written with the last block of epoch.
func (s *store) readEpochValue(epoch protocol.Uint64, key []byte) ([]byte, error) {
	if epoch == 0 || epoch > s.getCompletedEpoch() {
		return nil, fmt.Errorf("epoch %d: %w", epoch, errNotProduced)
	}
	value, err := s.readBytes(key)
	if err != nil {
		return nil, fmt.Errorf("epoch %d: %w", epoch, markPruned(err))
	}
	return value, nil
}

func (s *store) getSeal(epoch protocol.Uint64) (protocol.Seal, error) {
	seal := protocol.Seal{Epoch: epoch}
	inputsRoot, err := s.readEpochValue(epoch, makeKey(prefixInputsRoot, s.getKeyEpoch(epoch)))
	seal.InputsRoot.SetBytes(inputsRoot)
	return seal, err
}

func (s *store) getEpoch(epoch protocol.Uint64) (opstack.Epoch, error) {
	seal, err := s.getSeal(epoch)
	if err != nil {
		return opstack.Epoch{}, err
	}
	checkpoints, err := s.readEpochValue(epoch, makeEpochKey(s.getKeyEpoch(epoch), kindCheckpoints, 0))
	// A restore of the arbiter can reopen a pruned epoch, which agents must then propose again. A resolved one stays
	// pruned, which bounds the history that each agent compares at its start.
	resolved := s.resolved.Load()
	if errors.Is(err, errPruned) && resolved != nil && resolved.block < s.genesis.EpochEndBlock(epoch) {
		checkpoints, err = s.readEpochValue(epoch, makeKey(prefixCheckpoints, s.getKeyEpoch(epoch)))
	}
	return opstack.Epoch{Seal: seal, Checkpoints: checkpoints}, err
}

// getSegmentHashes returns the concatenated leaves of an epoch's inputs tree.
func (s *store) getSegmentHashes(epoch protocol.Uint64) ([]byte, error) {
	return s.readEpochValue(epoch, makeEpochKey(s.getKeyEpoch(epoch), kindSegmentHashes, 0))
}
