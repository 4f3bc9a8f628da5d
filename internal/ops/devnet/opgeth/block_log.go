package opgeth

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"sync"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/statefile"
)

// l1Position relates an L2 block to L1.
type l1Position struct {
	// Origin is the last L1 block whose deposits the chain includes.
	Origin opstack.BlockID `json:"origin"`
	// SequenceNumber counts the earlier blocks with the same Origin.
	SequenceNumber uint64 `json:"sequenceNumber"`
	// BatchBlock was L1's head when the block was built. The block is final once that L1 block is.
	BatchBlock uint64 `json:"batchBlock"`
}

type blockRecord struct {
	l1Position
	Payload json.RawMessage `json:"payload"`
}

// blockLog takes the place of the batches on L1. A block is in it before any node imports the block, so a node that
// has lost blocks can always replay them. It is safe for one writer and concurrent readers.
type blockLog struct {
	directory string
	mutex     sync.Mutex
	// positions is indexed by block number. That of the genesis block is zero.
	positions []l1Position
}

func openBlockLog(directory string) (*blockLog, error) {
	log := &blockLog{directory: directory, positions: make([]l1Position, 1)}
	for {
		record, err := log.getFile(log.getHeadNumber() + 1).LoadValue()
		if err != nil {
			return nil, err
		}
		if record.Payload == nil {
			return log, os.MkdirAll(directory, 0o700)
		}
		log.positions = append(log.positions, record.l1Position)
	}
}

func (l *blockLog) getFile(number uint64) statefile.File[blockRecord] {
	return statefile.File[blockRecord]{Path: filepath.Join(l.directory, fmt.Sprintf("%d.json", number))}
}

func (l *blockLog) appendBlock(record blockRecord) error {
	if err := l.getFile(l.getHeadNumber() + 1).SaveValue(record); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.positions = append(l.positions, record.l1Position)
	return nil
}

// getPositions returns a slice whose elements never change.
func (l *blockLog) getPositions() []l1Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.positions
}

func (l *blockLog) getHeadNumber() uint64 { return uint64(len(l.getPositions()) - 1) }

// findFinalizedNumber returns the last block that is final once L1 has finalized l1Number.
func (l *blockLog) findFinalizedNumber(l1Number uint64) uint64 {
	positions := l.getPositions()
	count := sort.Search(len(positions), func(number int) bool { return positions[number].BatchBlock > l1Number })
	return uint64(count - 1)
}
